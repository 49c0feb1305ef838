package dev.tidelock.client;

/** Keeps a reader's takes topped up. */
final class Subscription implements Callback {
    private final Session session;
    private final Callback callback;
    private final TakeCredits credits;

    Subscription(Session session, Callback callback) {
        this.session = session;
        this.callback = callback;
        credits = new TakeCredits(session.options.window());
    }

    void refill() {
        synchronized (session) {
            int count = Math.min(session.room(), credits.topUp(session.waitingTakers()));
            if (count > 0) {
                session.take(new Call(this, null, false), count);
            }
        }
    }

    @Override
    public void onOutcome(Outcome outcome) {
        try {
            callback.onOutcome(outcome);
        } finally {
            refill();
        }
    }

    @Override
    public void onError(long seq, TidelockException error) {
        callback.onError(seq, error);
    }
}
