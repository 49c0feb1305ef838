package dev.tidelock.cluster.shard.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacingTest {
    private static final long MILLISECOND = 1_000_000;

    private double pressure;
    private final Pacing pacing = new Pacing(() -> pressure);

    @Test
    void aQuietShardAddsNoDelay() {
        long now = run(0, 10, 1);

        assertThat(pacing.nextRecordNanos(0)).isEqualTo(now);
    }

    @Test
    void aBusyShardWaitsAndStopsWaitingWhenTheLoadIsGone() {
        long now = run(0, 2, 100);
        assertThat(pacing.nextRecordNanos(0) - now).isBetween(MILLISECOND, 3 * MILLISECOND);

        now = run(now, 10, 1);
        assertThat(pacing.nextRecordNanos(0)).isEqualTo(now);
    }

    @Test
    void slowCommitsSpaceOutRecordsOnlyWhileOneIsOutstanding() {
        long now = run(0, 10, 1);
        for (int i = 0; i < 50; i++) {
            pacing.committed(100 * MILLISECOND);
        }

        assertThat(pacing.nextRecordNanos(1) - now).isEqualTo(Pacing.MAX_GAP_NANOS / 3);
        assertThat(pacing.nextRecordNanos(0)).isEqualTo(now);
    }

    @Test
    void pressureSpacesRecordsAndAnswersFurtherOut() {
        for (int i = 0; i < 50; i++) {
            pacing.committed(100 * MILLISECOND);
        }
        long easyGathering = pacing.gatheringNanos();
        pressure = 1;
        long now = run(0, 10, 1);

        assertThat(pacing.nextRecordNanos(1) - now).isEqualTo(Pacing.MAX_GAP_NANOS);
        assertThat(pacing.nextRecordNanos(0)).isEqualTo(now);
        assertThat(pacing.gatheringNanos()).isGreaterThan(easyGathering);
    }

    @Test
    void writersAreAdvisedTwoGapsWhichAreBounded() {
        for (int i = 0; i < 100; i++) {
            pacing.committed(3 * MILLISECOND);
        }
        assertThat(pacing.requestGapNanos()).isBetween(MILLISECOND, 2 * MILLISECOND);

        pacing.committed(1_000 * MILLISECOND);
        pressure = 1;
        pacing.logged(0);
        assertThat(pacing.requestGapNanos()).isEqualTo(20 * MILLISECOND);
    }

    @Test
    void framesWaitOnlyUnderPressure() {
        pacing.committed(1_000 * MILLISECOND);
        long now = run(0, 10, 1);
        assertThat(pacing.nextFramesNanos()).isEqualTo(now);

        pressure = 1;
        pacing.logged(now);
        assertThat(pacing.nextFramesNanos() - now).isEqualTo(Pacing.MAX_GAP_NANOS / 4);
    }

    @Test
    void aHardWorkingEngineSpacesOutItsClientsButNotItsRecords() {
        long now = 0;
        for (int i = 0; i < 300; i++) {
            now += 10 * MILLISECOND;
            pacing.received(now, 1);
            pacing.logged(now);
            pacing.worked(8 * MILLISECOND);
        }
        assertThat(pacing.requestGapNanos()).isEqualTo(2 * Pacing.MAX_GAP_NANOS);
        assertThat(pacing.nextRecordNanos(1)).isEqualTo(now);

        run(now, 10, 1);
        assertThat(pacing.requestGapNanos()).isZero();
        assertThat(pacing.gatheringNanos()).isZero();
    }

    @Test
    void anEngineThatACrowdKeepsBusyIsUnderPressureWithCoresToSpare() {
        long now = 0;
        for (int i = 0; i < 300; i++) {
            now += 10 * MILLISECOND;
            pacing.received(now, 100);
            pacing.logged(now);
            pacing.worked(8 * MILLISECOND);
            pacing.committed(12 * MILLISECOND);
        }

        assertThat(pacing.nextRecordNanos(1) - now).isEqualTo(Pacing.MAX_GAP_NANOS);
        assertThat(pacing.nextFramesNanos() - now).isEqualTo(Pacing.MAX_GAP_NANOS / 4);
    }

    /** Takes a hundred turns, and returns the time of the last. */
    private long run(long startNanos, int everyMillis, int inputs) {
        long now = startNanos;
        for (int i = 0; i < 100; i++) {
            now += everyMillis * MILLISECOND;
            pacing.received(now, inputs);
            pacing.logged(now);
        }
        return now;
    }
}
