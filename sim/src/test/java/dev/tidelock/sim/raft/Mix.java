package dev.tidelock.sim.raft;

import dev.tidelock.replication.ReplicationOptions;
import java.util.List;

/** A run's sizes and speeds. Each seed leaves out some kinds of trouble, so that the others reach further. */
final class Mix {
    final int servers;
    final int groups;

    /** No group ever has fewer copies. A lone one cannot outlive its disk. */
    final int fewestCopies;

    final int usualCopies;
    final boolean regroups;
    final boolean handsOver;
    final boolean badDisks;
    final double loss;

    /** How often a message or a task is held up for long. */
    final double lateness;

    final long linkMillis;
    final long diskMillis;
    final long strandMillis;
    final long suspicionMillis;
    final long appendEveryMillis;
    final long faultEveryMillis;
    final long longestFaultMillis;

    /** Whether some records fill a message, so that a follower catches up in steps. */
    final boolean largeRecords;

    /** Whether records seal chunks, which a snapshot only lists. */
    final boolean backlogs;

    final ReplicationOptions options;

    Mix(World world) {
        servers = world.pick(List.of(1, 2, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 5, 6, 7));
        groups = world.pick(List.of(1, 1, 1, 2, 3));
        fewestCopies = Math.min(servers, world.pick(List.of(1, 2, 3, 3, 3)));
        usualCopies = servers >= 5 ? world.pick(List.of(3, 5)) : 3;
        regroups = world.chance(0.5);
        handsOver = world.chance(0.5);
        badDisks = fewestCopies > 1 && world.chance(0.6);
        loss = world.pick(List.of(0.0, 0.0, 0.02, 0.2));
        lateness = world.pick(List.of(0.0, 0.01, 0.05, 0.2));
        linkMillis = world.pick(List.of(1, 10, 50));
        diskMillis = world.pick(List.of(1, 10, 100));
        strandMillis = world.pick(List.of(0, 1, 50));
        suspicionMillis = world.pick(List.of(250, 500));
        appendEveryMillis = world.pick(List.of(40, 200, 1000));
        faultEveryMillis = world.pick(List.of(200, 600, 2000));
        longestFaultMillis = world.pick(List.of(100, 1000, 4000));
        largeRecords = world.chance(0.01);
        backlogs = world.chance(0.3);
        long snapshotBytes = largeRecords ? 4 << 20 : world.pick(List.of(400, 2000, 8000, 1 << 20));
        options = new ReplicationOptions(snapshotBytes);
    }
}
