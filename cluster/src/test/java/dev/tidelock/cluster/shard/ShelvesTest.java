package dev.tidelock.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.automaton.Step;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShelvesTest {
    @ParameterizedTest
    @ValueSource(longs = {256, 512, 700, 900, 1000, 1024, 2047})
    void theLargestStepThatAHeapAllowsDoesNotWaitForALongSearch(long heapMebibytes) {
        var share = new HeapShare(3, heapMebibytes << 20);

        assertThat(waitsForALongSearch(share.heapBytes(), Math.min(share.stepBytes(), Step.MOST_BYTES)))
                .isFalse();
    }

    /** Expected to fail, as the README's known issues say: when it stops throwing, keep only what is inside. */
    @Test
    void noSearchWaitsForALongOne() {
        boolean waits = waitsForALongSearch(512 << 20, 40 << 20);

        assertThatThrownBy(() -> assertThat(waits).isFalse()).isInstanceOf(AssertionError.class);
    }

    private static boolean waitsForALongSearch(long heapBytes, long bytes) {
        Shelves shelves = Shelves.forHeap(1, heapBytes);
        shelves.keep("long", Step.MOST_BYTES);
        return !shelves.fits("short", bytes);
    }
}
