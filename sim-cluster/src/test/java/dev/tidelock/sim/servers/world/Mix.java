package dev.tidelock.sim.servers.world;

import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.replication.ReplicationOptions;
import dev.tidelock.sim.machine.Dice;
import java.time.Duration;
import java.util.List;

/** A run's sizes and speeds. Each seed leaves out some kinds of trouble, so that the others reach further. */
public final class Mix {
    public final int servers;

    /** As the cluster is founded. */
    public final int copies;

    public final int connectors;
    public final int operators;
    public final long stormMillis;
    public final long commandEveryMillis;

    /** Whether anything fails or is held up. Without that, a refusal needs a reason in the model. */
    public final boolean faulty;

    /** The share of commands during which the leader of the catalog is killed. */
    public final double aimedFaults;

    public final long faultEveryMillis;
    public final long longestFaultMillis;

    /** Whether the cluster is founded by the release before this one's level of formats. */
    public final boolean beginsAtEarlierLevel;

    /** Whether heaps are so small, and items so large, that backlogs go to chunks. */
    public final boolean bulky;

    /** Whether a connector with a log runs beside the others, in a run without a disaster. */
    public final boolean hasTopic;

    /** Likewise, one with a stamp and a mailbox. */
    public final boolean hasMailbox;

    /** Likewise, one that records its steps. */
    public final boolean hasHistory;

    /** Likewise, one with a bag and pools. */
    public final boolean hasPools;

    /** Likewise, a wire with thousands of writers and heavy items. */
    public final boolean hasCrowd;
    /** Likewise, one whose buffers can be cancelled. */
    public final boolean hasOrderBook;

    /** How often a message or a thread is held up for long. */
    final double lateness;

    final long linkMillis;
    final long diskMillis;
    final long heapBytes;
    final MemberConfig.Timing timing;

    Mix(Dice dice) {
        servers = dice.pick(List.of(3, 3, 3, 3, 4, 4, 5, 5, 5, 6));
        connectors = dice.pick(List.of(1, 1, 2));
        operators = dice.pick(List.of(1, 2, 3));
        stormMillis = dice.pick(List.of(3_000, 6_000, 10_000));
        commandEveryMillis = dice.pick(List.of(200, 600, 1500));
        faulty = dice.chance(0.9);
        aimedFaults = faulty ? dice.pick(List.of(0.0, 0.0, 0.3)) : 0;
        faultEveryMillis = dice.pick(List.of(1000, 2500, 6000));
        longestFaultMillis = dice.pick(List.of(200, 1500, 6000));
        beginsAtEarlierLevel = dice.chance(0.25);
        copies = servers >= 5 && !beginsAtEarlierLevel && dice.chance(0.5) ? 5 : 3;
        bulky = dice.chance(0.04);
        hasTopic = !beginsAtEarlierLevel && (bulky || dice.chance(0.4));
        lateness = faulty ? dice.pick(List.of(0.0, 0.0, 0.001, 0.005)) : 0;
        linkMillis = dice.pick(List.of(1, 5, 20));
        diskMillis = dice.pick(List.of(1, 5, 20));
        heapBytes = bulky ? 48L << 20 : 1L << 30;
        timing = new MemberConfig.Timing(
                Duration.ofSeconds(dice.pick(List.of(4, 60))),
                Duration.ofMillis(dice.pick(List.of(500, 3000))),
                new ReplicationOptions(bulky ? 1 << 20 : dice.pick(List.of(16 << 10, 128 << 10, 1 << 20))));
        hasCrowd = !beginsAtEarlierLevel && !bulky && dice.chance(0.06);
        hasMailbox = !beginsAtEarlierLevel && (bulky || dice.chance(0.25));
        hasHistory = !beginsAtEarlierLevel && dice.chance(bulky ? 0.5 : 0.25);
        hasPools = !beginsAtEarlierLevel && dice.chance(0.15);
        hasOrderBook = !beginsAtEarlierLevel && dice.chance(bulky ? 0.5 : 0.2);
    }

    /** About the longest that a commit takes without faults. */
    public long commitNanos() {
        return Duration.ofMillis(2 * linkMillis + diskMillis).toNanos();
    }

    @Override
    public String toString() {
        return "%d servers, %d copies, %d connectors, %d operators, faulty %s, earlier level %s, bulky %s, lateness %s, %s"
                .formatted(
                        servers, copies, connectors, operators, faulty, beginsAtEarlierLevel, bulky, lateness, timing);
    }
}
