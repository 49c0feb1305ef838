package dev.tidelock.server.relief;

import dev.tidelock.client.proto.Feed;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.Takes;
import dev.tidelock.server.ports.Completions;
import dev.tidelock.server.ports.PortResponse;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a leader's answers and one reader that accepts feeds. It offers a feed when that pays, and ends it when
 * it does not, or does not work. It belongs to the stream's thread.
 */
public final class ReaderRelief {
    static final long TICK_MILLIS = 20;

    private static final long LATE_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * TICK_MILLIS);

    /** A follower hears of a commit with the next record. After so long without an answer, none is likely to come. */
    private static final long LULL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** How long a feed has to catch up, which at first includes a handshake. Meanwhile each item is sent twice. */
    private static final long TRIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    /** A feed that falls behind so often, with no steady spell between, delays its reader too much. */
    private static final int MOST_LAPSES = 3;

    private static final long STEADY_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FIRST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(16);

    /** What one reader's relief needs of its server. */
    interface Surroundings {
        long nowNanos();

        /** Reserves a follower, and has {@link #tick} called until {@link #giveBack}. Null if there is none. */
        @Nullable
        Feed reserve(long firstSeq, long bytesPerSecond);

        /** For a feed that works, at its present rate: whether another follower has so much less to send that the reader should go there. */
        boolean beginMove(long bytesPerSecond);

        void giveBack(boolean failed);

        /** See {@link dev.tidelock.cluster.Leadership#isBackedUp}. */
        boolean isBackedUp();

        void announceCommits();

        void lapsed();
    }

    private final Surroundings surroundings;
    private final Consumer<PortResponse> reader;
    private final Demand demand;

    /** Null while there is no feed. */
    private @Nullable Unconfirmed unconfirmed;

    private long lookedAtNanos;
    private long stalledNanos;
    private long firstNewSeq;
    private long firstFedSeq;
    private long troubledAtNanos;
    private long reviewedAtNanos;
    private int lapses;
    private long restNanos = FIRST_REST_NANOS;
    private long restEndsNanos;
    private long answeredAtNanos;
    private boolean announced;
    private boolean closed;
    // A saved `done` may be riding on a response that is never sent.
    private long doneAsked;
    private long doneAwaited;
    private long doneSaved;
    private long doneReported;

    ReaderRelief(Surroundings surroundings, long leastBytesPerSecond, Consumer<PortResponse> reader) {
        this.surroundings = surroundings;
        this.reader = reader;
        lookedAtNanos = surroundings.nowNanos();
        restEndsNanos = lookedAtNanos;
        demand = new Demand(leastBytesPerSecond, restEndsNanos);
    }

    /** Sees each of the reader's requests before the shard does. */
    public void hear(Request request) {
        long nowNanos = nowNanos();
        long firstAsked = Long.MAX_VALUE;
        for (Takes run : request.getTakesList()) {
            demand.asked(run.getFirstSeq(), run.getFirstSeq() + run.getCount() - 1);
            firstAsked = Math.min(firstAsked, run.getFirstSeq());
        }
        doneAsked = Math.max(doneAsked, request.getDone());
        doneAwaited = request.getPing() ? doneAsked : doneAwaited;
        Unconfirmed fed = unconfirmed;
        if (fed != null) {
            fed.confirm(request.getReceived(), nowNanos);
            if (request.getFeedLost()) {
                endFeed(true, nowNanos);
            } else if (request.hasRecall() || firstAsked <= fed.received()) {
                // It wants again what it has confirmed, and no feed goes back.
                endFeed(false, nowNanos);
            }
        }
        reportAwaitedDone();
    }

    /** Takes each of the shard's responses. */
    public void answer(PortResponse response) {
        long nowNanos = nowNanos();
        Completions completions = response.completions();
        demand.answered(completions);
        doneSaved = Math.max(doneSaved, response.rest().getDoneSaved());
        if (response.rest().hasOpened()) {
            firstNewSeq = response.rest().getOpened().getNextSeq();
        }
        if (completions.isUnlogged()) {
            // No follower has these items, and the leader sends none of them to followers either.
            endFeed(false, nowNanos);
            restEndsNanos = Math.max(restEndsNanos, nowNanos + STEADY_NANOS);
        }
        Unconfirmed fed = unconfirmed;
        if (fed != null
                && (response.rest().getNotCompletedCount() > 0
                        || response.rest().hasError())) {
            // These must not overtake the items before them.
            fed.release();
            send(response);
        } else if (fed != null && completions.count() > 0 && completions.lowestSeq() >= firstFedSeq) {
            answeredAtNanos = nowNanos;
            announced = false;
            fed.add(response, completions.highestSeq(), nowNanos);
            passReceipt(response.rest().getSavedThrough());
            reportAwaitedDone();
        } else {
            send(response);
        }
        if (fed == null && completions.count() > 0) {
            considerFeed(nowNanos);
        }
    }

    /** The stream has ended. */
    public void close() {
        closed = true;
        if (unconfirmed != null) {
            unconfirmed = null;
            surroundings.giveBack(false);
        }
    }

    void tick() {
        Unconfirmed fed = unconfirmed;
        if (fed == null) {
            return;
        }
        long nowNanos = nowNanos();
        if (isSteady(fed, nowNanos)) {
            lapses = 0;
            restNanos = FIRST_REST_NANOS;
        }
        fed.reviewExcuse(surroundings.isBackedUp(), nowNanos);
        if (fed.expire(nowNanos)) {
            lapses++;
            troubledAtNanos = nowNanos;
            surroundings.lapsed();
        }
        if (lapses >= MOST_LAPSES || (!fed.isWithholding() && nowNanos - troubledAtNanos >= TRIAL_NANOS)) {
            endFeed(true, nowNanos);
        } else if (!demand.isHigh(nowNanos)) {
            endFeed(false, nowNanos);
        } else if (isSteady(fed, nowNanos)
                && isDueForReview(nowNanos)
                && surroundings.beginMove(demand.bytesPerSecond())) {
            endFeed(false, nowNanos);
            restEndsNanos = nowNanos;
        } else if (!announced && !fed.isEmpty() && nowNanos - answeredAtNanos >= LULL_NANOS) {
            announced = true;
            surroundings.announceCommits();
        }
    }

    private boolean isSteady(Unconfirmed fed, long nowNanos) {
        return fed.isWithholding() && nowNanos - troubledAtNanos >= STEADY_NANOS;
    }

    /** A move has the leader send the reader's items for a moment, which one that is backed up cannot afford. */
    private boolean isDueForReview(long nowNanos) {
        if (nowNanos - reviewedAtNanos < REVIEW_NANOS) {
            return false;
        }
        reviewedAtNanos = nowNanos;
        return !surroundings.isBackedUp();
    }

    /**
     * Leaves out this server's own stalls, in which it neither read reports nor told followers of commits. Blaming the
     * feed for them would give it back its readers just when it is short of time.
     */
    private long nowNanos() {
        long realNanos = surroundings.nowNanos();
        if (unconfirmed != null) {
            stalledNanos += Math.max(0, realNanos - lookedAtNanos - LATE_TICK_NANOS);
        }
        lookedAtNanos = realNanos;
        return realNanos - stalledNanos;
    }

    private void considerFeed(long nowNanos) {
        // A reader that is still reading kept outcomes would be fed items that it has not asked for yet.
        if (closed || !demand.isHigh(nowNanos) || nowNanos < restEndsNanos || demand.lastAnswered() < firstNewSeq) {
            return;
        }
        firstFedSeq = demand.lastAnswered() + 1;
        Feed feed = surroundings.reserve(firstFedSeq, demand.bytesPerSecond());
        if (feed == null) {
            restEndsNanos = nowNanos + LONGEST_REST_NANOS;
            return;
        }
        unconfirmed = new Unconfirmed(this::send);
        troubledAtNanos = nowNanos;
        reviewedAtNanos = nowNanos;
        lapses = 0;
        send(PortResponse.of(Response.newBuilder().setFeed(feed).build()));
    }

    private void endFeed(boolean failed, long nowNanos) {
        Unconfirmed fed = unconfirmed;
        if (fed == null) {
            return;
        }
        unconfirmed = null;
        surroundings.giveBack(failed);
        restEndsNanos = nowNanos + restNanos;
        restNanos = Math.min(LONGEST_REST_NANOS, 2 * restNanos);
        fed.release();
        send(PortResponse.of(
                Response.newBuilder().setFeed(Feed.getDefaultInstance()).build()));
    }

    /** The response that it came with may never be sent. */
    private void passReceipt(long savedThrough) {
        if (savedThrough > 0) {
            send(PortResponse.of(
                    Response.newBuilder().setSavedThrough(savedThrough).build()));
        }
    }

    private void reportAwaitedDone() {
        if (doneReported < doneAwaited && doneReported < doneSaved) {
            send(PortResponse.of(Response.getDefaultInstance()));
        }
    }

    private void send(PortResponse response) {
        boolean owesDone = Math.max(doneReported, response.rest().getDoneSaved()) < doneSaved;
        doneReported = doneSaved;
        reader.accept(owesDone ? response.withRest(response.rest().toBuilder().setDoneSaved(doneSaved)) : response);
    }
}
