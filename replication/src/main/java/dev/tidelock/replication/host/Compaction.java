package dev.tidelock.replication.host;

import dev.tidelock.net.Loop;

/**
 * Gives disk space back when the log alone would not. Only a snapshot frees chunks, records and the last snapshot, and a copy that drains a backlog
 * or has fallen quiet may never log enough for the next. So this asks {@link Snapshots} for one. Each round also trims the files that
 * wait to be written over. It belongs to the loop.
 */
final class Compaction {
    /** A copy is quiet if it would take more rounds than this to log enough for a snapshot. */
    private static final int QUIET_ROUNDS = 128;

    /** A snapshot of more than this is taken a round later for each multiple, since it may free much less than it writes. */
    private static final long SNAPSHOT_BYTES_PER_ROUND = 16 << 20;

    private static final int MOST_ROUNDS = 4;

    private final Run run;
    private final Snapshots snapshots;
    private final Applier applier;
    private final Loop.Alarm alarm;
    private long deliveredBytes;
    private int roundsWithUnusedChunks;

    /** Since it last measured a snapshot, counting from the first that applied a record. */
    private int unmeasuredRounds;

    Compaction(Run run, Snapshots snapshots, Applier applier) {
        this.run = run;
        this.snapshots = snapshots;
        this.applier = applier;
        alarm = run.setting.loop.alarm(() -> run.step(this::beginRound));
        setAlarm();
    }

    private void setAlarm() {
        alarm.set(run.nowNanos() + run.setting.options.compactEvery().toNanos());
    }

    private void beginRound() {
        setAlarm();
        snapshots.trimSpares();
        run.offLoop(run.setting.writer, run.storage.log()::trimSpares);
        run.onMachineStrand(() -> {
            boolean unused = run.storage.chunks().hasUnused(run.setting.machine.chunks());
            run.post(() -> endRound(unused));
        });
    }

    private void endRound(boolean hasUnusedChunks) {
        long snapshotAfterBytes = run.setting.options.snapshotAfterBytes();
        boolean quiet = snapshots.deliveredBytes() - deliveredBytes <= snapshotAfterBytes / QUIET_ROUNDS;
        unmeasuredRounds += unmeasuredRounds > 0 || snapshots.deliveredBytes() > deliveredBytes ? 1 : 0;
        deliveredBytes = snapshots.deliveredBytes();
        roundsWithUnusedChunks = hasUnusedChunks ? roundsWithUnusedChunks + 1 : 0;
        boolean shrinksLog = quiet && run.storage.log().bytesAfter(0) > snapshotAfterBytes / 4;
        long dueRounds = Math.clamp(snapshots.lastBytes() / SNAPSHOT_BYTES_PER_ROUND, 1, MOST_ROUNDS);
        if (shrinksLog || roundsWithUnusedChunks >= dueRounds) {
            takeSnapshot(shrinksLog);
        }
        boolean lastMatters = run.setting.shortOfSpace && snapshots.lastBytes() > snapshotAfterBytes / 4;
        if (lastMatters && unmeasuredRounds >= dueRounds && snapshots.measure(this::takeIfSmaller)) {
            unmeasuredRounds = 0;
        }
    }

    private void takeIfSmaller(long bytes) {
        if (bytes < snapshots.lastBytes() / 8 * 7 && !takeSnapshot(true)) {
            unmeasuredRounds = 1;
        }
    }

    private boolean takeSnapshot(boolean shrinksLog) {
        boolean taken = snapshots.takeEarly(applier.deliveredIndex(), shrinksLog);
        if (taken) {
            roundsWithUnusedChunks = 0;
        }
        return taken;
    }

    void close() {
        alarm.close();
    }
}
