package dev.tidelock.client;

import java.util.concurrent.TimeUnit;

/**
 * Grants takes in bulk: whenever half of them are used, it tops them up. A port without a buffer fires only while takes
 * are waiting, so the stock doubles until half of it lasts a fifth of a second, and shrinks when it lasts far longer.
 */
final class Subscription implements Callback {
    private static final int MIN_STOCK = 64;
    private static final long TOO_SOON_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long TOO_LATE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Session session;
    private final Callback callback;

    // Guarded by the session's lock.
    private int stock;
    private long refilledNanos = System.nanoTime() - TOO_SOON_NANOS;

    Subscription(Session session, Callback callback) {
        this.session = session;
        this.callback = callback;
        stock = Math.min(MIN_STOCK, session.options.window());
    }

    void refill() {
        synchronized (session) {
            int outstanding = session.unsettled();
            if (outstanding > stock / 2 || session.room() == 0) {
                return;
            }
            long nowNanos = System.nanoTime();
            int window = session.options.window();
            if (nowNanos - refilledNanos < TOO_SOON_NANOS) {
                stock = Math.min(window, stock * 2);
            } else if (nowNanos - refilledNanos > TOO_LATE_NANOS) {
                stock = Math.min(window, Math.max(MIN_STOCK, stock / 2));
            }
            refilledNanos = nowNanos;
            int count = Math.min(stock - outstanding, session.room());
            if (count > 0) {
                session.submit(null, count, null, this);
            }
        }
    }

    @Override
    public void onOutcome(Outcome outcome) {
        callback.onOutcome(outcome);
        refill();
    }

    @Override
    public void onError(long seq, TidelockException error) {
        callback.onError(seq, error);
    }
}
