package dev.tidelock.engine.turn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** An endless backlog, and a log that saves so many bytes a millisecond and answers a fixed time later. */
class BulkWindowTest {
    private static final int SLICE_BYTES = 64 << 10;
    private static final long MILLISECOND = 1_000_000;

    private record Cut(long atMillis, double dueMillis, long bytes) {}

    private record Result(double shareOfCapacity, double longestCommitMillis) {}

    private final BulkWindow window = new BulkWindow(() -> SLICE_BYTES);
    private final Deque<Cut> uncommitted = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private int mostMillisBetweenSyncs = 1;
    private long syncAtMillis;
    private long millis;
    private double busyUntilMillis;

    @Test
    void aSlowLogIsFullAndItsCommitsStayQuick() {
        run(1000, 60_000, 5);
        Result result = run(3000, 60_000, 5);

        assertThat(result.shareOfCapacity()).isGreaterThan(0.97);
        assertThat(result.longestCommitMillis()).isLessThan(60);
    }

    @Test
    void aFastAndFarLogIsFilledWithinASecond() {
        run(1000, 100_000, 80);

        assertThat(run(3000, 100_000, 80).shareOfCapacity()).isGreaterThan(0.97);
    }

    @Test
    void aLogThatHasMovedFurtherAwayIsFilledAgain() {
        run(1000, 100_000, 2);
        run(2 * BulkWindow.MEMORY_NANOS / MILLISECOND + 1000, 100_000, 60);

        assertThat(run(1000, 100_000, 60).shareOfCapacity()).isGreaterThan(0.95);
    }

    @Test
    void aBacklogThatLastsDoesNotPassItsOwnQueueOffAsDistance() {
        run(60_000, 60_000, 5);

        assertThat(run(3000, 60_000, 5).longestCommitMillis()).isLessThan(60);
    }

    @Test
    void aDiskThatSyncsRarelyAndUnevenlyIsKeptBusyByTheLeastWindow() {
        run(1000, 20_000, 5);
        mostMillisBetweenSyncs = 100;
        run(2000, 20_000, 5);

        assertThat(run(20_000, 20_000, 5).shareOfCapacity()).isGreaterThan(0.85);
    }

    private Result run(long forMillis, long bytesPerMilli, long distanceMillis) {
        long savedBytes = 0;
        long longestMillis = 0;
        for (long untilMillis = millis + forMillis; millis < untilMillis; millis++) {
            boolean syncs = millis >= syncAtMillis;
            syncAtMillis = syncs ? millis + 1 + random.nextInt(mostMillisBetweenSyncs) : syncAtMillis;
            while (syncs && !uncommitted.isEmpty() && uncommitted.element().dueMillis() <= millis) {
                Cut cut = uncommitted.remove();
                savedBytes += cut.bytes();
                longestMillis = Math.max(longestMillis, millis - cut.atMillis());
                window.recordCommitted();
            }
            window.advanceTo(millis * MILLISECOND);
            long bytes = 0;
            for (; window.hasRoom() && bytes < 4 * SLICE_BYTES; bytes += SLICE_BYTES) {
                window.add(SLICE_BYTES);
            }
            if (bytes > 0) {
                window.recordCut(millis * MILLISECOND);
                busyUntilMillis = Math.max(busyUntilMillis, (double) millis) + (double) bytes / bytesPerMilli;
                uncommitted.add(new Cut(millis, busyUntilMillis + distanceMillis, bytes));
            }
        }
        return new Result((double) savedBytes / (forMillis * bytesPerMilli), (double) longestMillis);
    }
}
