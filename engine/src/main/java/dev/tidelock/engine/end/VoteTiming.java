package dev.tidelock.engine.end;

import java.util.Collection;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** How long one fragment's votes take, and every wait that follows from that. Only progress depends on these times. */
public final class VoteTiming {
    private static final long FIRST_GUESS_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** A fragment's first vote runs cold code. */
    private static final long FIRST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A handover that has taken longer counts as a fault. */
    private static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A lost link ends a round much sooner. This is for a participant that is connected but cannot commit. */
    public static final long SOONEST_GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A round is given up after so many times the quickest vote, or the slowest recent one. */
    private static final int GIVE_UP_VOTES = 3;

    /** The slowest vote stays recent for so many times its length, so quick ones cannot starve a slow kind of step. */
    private static final int RECENT_VOTES = 12;

    private static final int AVERAGED_VOTES = 8;

    private long usualNanos = FIRST_GUESS_NANOS;
    private int averagedVotes;
    private int overdueRounds;

    /** What the route takes, which is never forgotten. 0 before the first vote. */
    private long quickestNanos;

    /** A round trip, which stands in for the time of a vote until there is one. */
    private long routeNanos;

    private long slowestNanos;
    private long slowestAtNanos;

    /** The first round that was decided without the fragment's vote, if that may still come. Otherwise 0. */
    private long missedRound;

    private long missedAskedNanos;
    private OptionalLong handoverNanos = OptionalLong.empty();

    /** Whether a round has waited for the fragment all that it ever will, for a vote or an acknowledgement. */
    public boolean isHopeless(long askedNanos, long nowNanos) {
        return nowNanos - askedNanos > giveUpNanos(nowNanos);
    }

    private long giveUpNanos(long nowNanos) {
        return Math.max(SOONEST_GIVE_UP_NANOS, GIVE_UP_VOTES * Math.max(quickestNanos, recentSlowestNanos(nowNanos)));
    }

    private long recentSlowestNanos(long nowNanos) {
        return nowNanos - slowestAtNanos > RECENT_VOTES * slowestNanos ? 0 : slowestNanos;
    }

    /** For a round that involves them all. */
    public static long usualNanos(Collection<Piece> pieces) {
        long nanos = 0;
        for (Piece piece : pieces) {
            nanos = Math.max(nanos, piece.votes.usualNanos);
        }
        return nanos;
    }

    public void voted(long askedNanos, long nowNanos) {
        averagedVotes = Math.min(AVERAGED_VOTES, averagedVotes + 1);
        long tookNanos = nowNanos - askedNanos;
        usualNanos += (tookNanos - usualNanos) / averagedVotes;
        quickestNanos = quickestNanos == 0 ? tookNanos : Math.min(quickestNanos, tookNanos);
        noteSlowest(tookNanos, nowNanos);
    }

    /** A round has been decided without the fragment's vote. */
    public void missed(long round, long askedNanos) {
        if (missedRound == 0) {
            missedRound = round;
            missedAskedNanos = askedNanos;
        }
    }

    /** A vote has come after its round's decision. One stall can only treble the wait, however long it was. */
    public void votedTooLate(long round, long nowNanos) {
        if (round == missedRound && averagedVotes == 0 && !isHopeless(missedAskedNanos, nowNanos)) {
            voted(missedAskedNanos, nowNanos);
        } else if (round == missedRound) {
            noteSlowest(Math.min(nowNanos - missedAskedNanos, giveUpNanos(nowNanos)), nowNanos);
        }
        if (round >= missedRound) {
            missedRound = 0;
        }
    }

    private void noteSlowest(long tookNanos, long nowNanos) {
        if (tookNanos > recentSlowestNanos(nowNanos)) {
            slowestNanos = tookNanos;
            slowestAtNanos = nowNanos;
        }
    }

    public boolean hasVoted() {
        return averagedVotes > 0;
    }

    public void echoed(long tookNanos) {
        routeNanos = tookNanos;
    }

    public long usualNanos() {
        return usualNanos;
    }

    public boolean isLate(long ageNanos) {
        return ageNanos > lateNanos();
    }

    /** A leader on the fragment's route is about to hand over. */
    public void expectHandover(long nowNanos) {
        handoverNanos = OptionalLong.of(nowNanos);
    }

    /** Whether the vote is late, and no handover explains that. */
    public boolean isOverdue(long ageNanos, long nowNanos) {
        return isLate(ageNanos) && (handoverNanos.isEmpty() || nowNanos - handoverNanos.getAsLong() > HANDOVER_NANOS);
    }

    /** How long a vote may take without being late. */
    public long lateNanos() {
        return averagedVotes > 0 ? PATIENCE_NANOS + 2 * usualNanos : FIRST_PATIENCE_NANOS + 2 * routeNanos;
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
