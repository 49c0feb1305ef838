package dev.tidelock.engine.end;

import java.util.Collection;
import java.util.concurrent.TimeUnit;

/** How long one fragment's votes take, and every wait that follows from that. Only progress depends on these times. */
public final class VoteTiming {
    private static final long FIRST_GUESS_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** A fragment's first vote runs cold code. */
    private static final long FIRST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A lost link ends a round much sooner. This is for a participant that is connected but cannot commit. */
    public static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long SHORTEST_CLAIM_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final long LONGEST_CLAIM_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private long usualNanos = FIRST_GUESS_NANOS;
    private boolean hasVoted;
    private int overdueRounds;

    /** Whether a round of this age has waited for all that it ever will, be that votes or acknowledgements. */
    public static boolean isHopeless(long ageNanos) {
        return ageNanos > GIVE_UP_NANOS;
    }

    /** How long a claim lasts: enough for the rounds below to end, and for one that involves the slowest. */
    public static long claimNanos(Collection<Piece> pieces) {
        long slowestNanos =
                pieces.stream().mapToLong(piece -> piece.votes.usualNanos).max().orElse(0);
        return Math.min(LONGEST_CLAIM_NANOS, SHORTEST_CLAIM_NANOS + 3 * slowestNanos);
    }

    public void voted(long tookNanos) {
        hasVoted = true;
        usualNanos += (tookNanos - usualNanos) / 8;
    }

    public long usualNanos() {
        return usualNanos;
    }

    public boolean isLate(long ageNanos) {
        return ageNanos > lateNanos();
    }

    /** How long a vote may take without being late. */
    public long lateNanos() {
        return hasVoted ? PATIENCE_NANOS + 2 * usualNanos : FIRST_PATIENCE_NANOS;
    }

    /** Whether the fragment owes a vote on an overdue round. It is left out of new steps meanwhile. */
    public boolean isPassedOver() {
        return overdueRounds > 0;
    }

    public void roundOverdue() {
        overdueRounds++;
    }

    public void overdueRoundEnded() {
        overdueRounds--;
    }
}
