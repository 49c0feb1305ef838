package dev.tidelock.cli.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapToucherTest {
    private static final long GIB = 1L << 30;
    private static final long BUSY_PACE = HeapToucher.BUSY_BYTES / HeapToucher.LOOKS + 1;
    private static final int LOOKS_UNTIL_LOAD = 1_000;

    private long allocatedBytes = 4 * HeapToucher.BUSY_BYTES;
    private int looks;

    @Test
    void neitherStartUpNorALongTrickleCountsAsBusy() {
        assertThat(looksUntilBusy(BUSY_PACE / 2)).isEqualTo(LOOKS_UNTIL_LOAD);
    }

    @Test
    void aFewSecondsOfSteadyWorkDo() {
        assertThat(looksUntilBusy(BUSY_PACE)).isEqualTo(HeapToucher.LOOKS);
    }

    @Test
    void loadThatIsInSightIsNotAwaited() {
        new HeapToucher(() -> 0, GIB, () -> looks++).awaitLoad(() -> looks == 3);

        assertThat(looks).isEqualTo(3);
    }

    @Test
    void touchingAllocatesWhatIsLeftOfTheGeneration() {
        var heap = new JvmHeap();
        long youngBytes = heap.allocatedBytes() + HeapToucher.BUSY_BYTES;

        new HeapToucher(heap::allocatedBytes, youngBytes, () -> {}).touch();

        assertThat(heap.allocatedBytes()).isGreaterThanOrEqualTo(youngBytes);
    }

    private int looksUntilBusy(long bytesEachLook) {
        Runnable pause = () -> allocatedBytes += ++looks < LOOKS_UNTIL_LOAD ? bytesEachLook : GIB;
        new HeapToucher(() -> allocatedBytes, GIB, pause).awaitLoad(() -> false);
        return looks;
    }
}
