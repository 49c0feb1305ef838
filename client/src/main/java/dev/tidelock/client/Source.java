package dev.tidelock.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The takes that a {@link Gathering} has at one partition, and what they have shown. Guarded by the gathering's lock. */
final class Source {
    /** Hears the last word of each take. */
    interface Listener {
        /** The word is an {@link Outcome} or a {@link News.Failure}. */
        void onWord(Source source, Grant grant, Object word);
    }

    /** A time that does not come. All times here count from the gathering's start, in nanoseconds. */
    static final long NEVER = Long.MAX_VALUE / 2;

    final int index;

    private final Listener listener;
    private final Deque<Grant> grants = new ArrayDeque<>();

    /** Null until it has opened. */
    @Nullable
    Session session;

    int takes;

    /** It had nothing to give at this time. */
    long emptyAt = -1;

    long heardAt = -NEVER;

    /** How many more takes its recent items call for. */
    int promise;

    /** It may have no more takes than this. */
    IntSupplier limit = () -> Integer.MAX_VALUE;

    Source(int index, Listener listener) {
        this.index = index;
        this.listener = listener;
    }

    /** Takes that went out together. */
    final class Grant implements Callback {
        private final long startedAt;
        private int unanswered;
        private long endsAt;
        private boolean cancelled;

        private Grant(int count, long startedAt, long endsAt) {
            this.startedAt = startedAt;
            unanswered = count;
            this.endsAt = endsAt;
        }

        @Override
        public void onOutcome(Outcome outcome) {
            if (!(outcome instanceof Outcome.Unknown)) {
                listener.onWord(Source.this, this, outcome);
            }
        }

        @Override
        public void onError(long seq, TidelockException error) {
            listener.onWord(Source.this, this, new News.Failure(seq, error));
        }
    }

    /** How many takes it can start. */
    int room(long now) {
        return session == null || isSilent(now) ? 0 : Math.max(0, Math.min(session.room(), limit.getAsInt() - takes));
    }

    boolean savesRequests() {
        return session != null && session.savesRequests();
    }

    /** For the loop. A take that waits on gets no verdict, but one that a live leader has left unanswered has found nothing. */
    void judgeBySilence(long now) {
        long since = now - Answers.GRACE_NANOS;
        if (waitsPast(now) && Math.max(grants.getFirst().startedAt, heardAt) <= since && isAnswering()) {
            emptyAt = Math.max(emptyAt, since);
        }
    }

    /** For the loop. Whether no verdict can be expected of it. */
    boolean isStuck(long now) {
        return isSilent(now) || (takes == 0 ? room(now) == 0 : waitsPast(now) && !isAnswering());
    }

    private boolean isAnswering() {
        return session != null && session.isAnswering();
    }

    /** Whether a take's verdict is well overdue. It may yet complete. */
    boolean isSilent(long now) {
        return !grants.isEmpty() && now > Math.max(grants.getFirst().endsAt, heardAt) + Answers.GRACE_NANOS;
    }

    void take(int count, long now, long endsAt) {
        if (session != null) {
            Grant grant = new Grant(count, now, Math.max(now, endsAt));
            session.take(new Call(grant, endsAt >= NEVER ? null : Duration.ofNanos(endsAt - now), false), count);
            grants.add(grant);
            takes += count;
        }
    }

    /** Whether its takes would wait beyond that time. */
    boolean waitsPast(long time) {
        return !grants.isEmpty() && !grants.getFirst().cancelled && grants.getFirst().endsAt > time;
    }

    void cancel(long now) {
        if (session != null && takes > 0) {
            session.cancel();
            for (Grant grant : grants) {
                grant.cancelled = true;
                grant.endsAt = Math.min(grant.endsAt, now);
            }
        }
    }

    /** Returns whether the word is only a refusal that the gathering brought about itself. */
    boolean heard(Grant grant, Object word, long now) {
        takes--;
        heardAt = now;
        if (--grant.unanswered == 0) {
            grants.remove(grant);
        }
        if (!(word instanceof Outcome.Refused refused) || refused.passedAnItem()) {
            promise = Math.min(promise + 2, SessionOptions.MAX_WINDOW);
            return false;
        }
        promise = 0;
        boolean timedOut = refused.reason().equals(Gathering.TIMEOUT.reason());
        if (timedOut && !grant.cancelled) {
            emptyAt = Math.max(emptyAt, grant.endsAt);
        }
        return timedOut || refused.reason().equals("cancelled");
    }
}
