package dev.tidelock.replication.jraft;

import dev.tidelock.net.Stalls;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Who leads, as far as this copy knows, and when to campaign. Nothing here affects safety.
 *
 * <p>A copy campaigns as soon as its leader has been silent for the timeout or has lost its connection. That cannot
 * unseat a healthy leader, since a copy that still hears one refuses the pre-vote. Instead of random waits, split votes
 * are avoided by giving way: a copy that has granted a pre-vote holds back, and of two that asked at once, the one
 * with the greater id drops its own campaign.
 */
final class Elections {
    /** The most election timeouts that a candidate waits for votes. */
    static final int MAX_CANDIDACY_TIMEOUTS = 8;

    private final String self;
    private final long timeoutNanos;
    private final Stalls stalls;
    private final Runnable wake;
    private volatile @Nullable String leader;
    /** How much later than usual the leader has said that it will next be heard. */
    private volatile long dozeNanos;

    // Guarded by this.
    private long heardNanos = System.nanoTime();
    private long campaignNanos = heardNanos;
    private long votedUntilNanos = heardNanos;
    private final Map<String, Long> gaveWayAtNanos = new HashMap<>();
    private String lastLeader = "";
    private @Nullable String untoldLoss;
    private long candidacyTerm;
    private long candidacyEndsNanos;
    private int candidacyTimeouts = 1;

    /** Calls {@code wake} when a campaign may be due sooner than {@link #nanosUntilCampaign} said. */
    Elections(String self, long timeoutNanos, Stalls stalls, Runnable wake) {
        this.self = self;
        this.timeoutNanos = timeoutNanos;
        this.stalls = stalls;
        this.wake = wake;
    }

    @Nullable
    String leader() {
        return leader;
    }

    /** Lets the members that are listed before this one campaign first. */
    synchronized void start(int rank) {
        holdBack(System.nanoTime() + rank * timeoutNanos * 3 / 5);
    }

    synchronized void heardFromLeader(String serverId) {
        long now = System.nanoTime();
        long lateNanos = now - heardNanos - timeoutNanos / JRaftSetup.HEARTBEATS_PER_TIMEOUT - dozeNanos;
        dozeNanos = 0;
        if (lateNanos > 0 && serverId.equals(lastLeader) && !serverId.equals(self)) {
            stalls.note(lateNanos);
        }
        leader = serverId;
        lastLeader = serverId;
        heardNanos = now;
        campaignNanos = heardNanos;
        votedUntilNanos = heardNanos;
        gaveWayAtNanos.clear();
        candidacyTimeouts = 1;
    }

    /** Hears from a server, if it is the leader already. A copy that has just started has none. */
    synchronized boolean stillLeads(String serverId, boolean dozing) {
        boolean known = serverId.equals(leader);
        if (known) {
            heardFromLeader(serverId);
            dozeNanos = dozing ? Resting.dozeNanos(timeoutNanos) : 0;
        }
        return known;
    }

    /** The reason completes a sentence that begins with the server's name. */
    synchronized void lost(String serverId, String reason) {
        if (serverId.equals(leader) && !serverId.equals(self)) {
            leader = null;
            untoldLoss = serverId + " " + reason;
            wake.run();
        }
    }

    /** Why this copy has given up its leader, once for each time that it does. */
    synchronized @Nullable String takeLoss() {
        String loss = untoldLoss;
        untoldLoss = null;
        return loss;
    }

    /** How long ago a leader was last heard; or this copy started, if none was. */
    synchronized long leaderlessMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardNanos);
    }

    synchronized void becameLeader() {
        heardFromLeader(self);
    }

    synchronized void steppedDown() {
        if (self.equals(leader)) {
            leader = null;
        }
        holdBack(System.nanoTime() + timeoutNanos / 5);
        wake.run();
    }

    synchronized void voted() {
        leader = null;
        votedUntilNanos = System.nanoTime() + timeoutNanos;
        holdBack(votedUntilNanos);
    }

    /** Whether this copy has neither a leader nor a candidate that it is waiting for. */
    synchronized boolean wantsLeader() {
        long now = System.nanoTime();
        return (leader == null || now - heardNanos >= patienceNanos()) && now - votedUntilNanos >= 0;
    }

    synchronized void grantedPreVote(String candidate) {
        long now = System.nanoTime();
        // Not every time: a candidate that can send but not receive would hold everyone back for good.
        Long lastNanos = gaveWayAtNanos.get(candidate);
        if (lastNanos == null || now - lastNanos >= 2 * timeoutNanos) {
            gaveWayAtNanos.put(candidate, now);
            holdBack(now + givingWayNanos(candidate));
        }
    }

    /** Whether pre-votes granted to this copy should be ignored. */
    synchronized boolean givesWay() {
        long now = System.nanoTime();
        return !wantsLeader()
                || gaveWayAtNanos.entrySet().stream()
                        .anyMatch(to ->
                                to.getKey().compareTo(self) < 0 && now - to.getValue() < givingWayNanos(to.getKey()));
    }

    /** How long a leader may be silent. */
    long patienceNanos() {
        return stalls.patienceNanos(timeoutNanos + dozeNanos);
    }

    /** A leader that has lost its majority may well be deaf, so it gets only the time that a healthy one needs. */
    private long givingWayNanos(String candidate) {
        return candidate.equals(lastLeader) ? timeoutNanos / 10 : timeoutNanos * 2 / 5;
    }

    /** Zero or less if it is time to campaign. */
    synchronized long nanosUntilCampaign() {
        long now = System.nanoTime();
        long leftNanos = heardNanos + patienceNanos() - now;
        if (leader != null && leftNanos > 0) {
            return leftNanos;
        }
        if (leader != null) {
            lost(leader, "has been silent for " + leaderlessMillis() + " ms");
        }
        leader = null;
        return campaignNanos - now;
    }

    /**
     * Whether a candidate has waited long enough for votes. Each term without a leader doubles the wait, because an
     * election takes three fsyncs in a row, and on a slow disk no fixed wait would do.
     */
    synchronized boolean candidacyIsOver(long term) {
        long now = System.nanoTime();
        if (term != candidacyTerm) {
            candidacyTerm = term;
            candidacyEndsNanos = now + candidacyTimeouts * timeoutNanos;
            candidacyTimeouts = Math.min(2 * candidacyTimeouts, MAX_CANDIDACY_TIMEOUTS);
        }
        return now - candidacyEndsNanos >= 0;
    }

    /** Tries again soon, since the other copy may notice the loss a moment later; and less often as time goes by. */
    synchronized void campaigned() {
        long now = System.nanoTime();
        long pauseNanos = Math.clamp((now - heardNanos) / 16, timeoutNanos / 16, timeoutNanos / 3);
        holdBack(now + ThreadLocalRandom.current().nextLong(pauseNanos, 2 * pauseNanos));
    }

    private void holdBack(long untilNanos) {
        if (untilNanos - campaignNanos > 0) {
            campaignNanos = untilNanos;
        }
    }
}
