package dev.tidelock.client;

/** Keeps a reader's takes topped up. */
final class Subscription implements Callback {
    private final Session session;
    private final Callback callback;
    private final TakeCredits credits;
    /** Belongs to the loop. */
    private boolean heardEnd;

    Subscription(Session session, Callback callback) {
        this.session = session;
        this.callback = callback;
        credits = new TakeCredits(session.options.window());
    }

    /** With a full window no take is out that could tell of the session's end. */
    void start() {
        session.watch(new Callback() {
            @Override
            public void onOutcome(Outcome outcome) {}

            @Override
            public void onError(long seq, TidelockException error) {
                if (!heardEnd) {
                    callback.onError(seq, error);
                }
            }
        });
        refill();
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
        heardEnd = !session.isOpen();
        callback.onError(seq, error);
    }
}
