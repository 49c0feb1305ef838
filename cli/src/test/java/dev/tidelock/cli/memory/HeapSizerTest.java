package dev.tidelock.cli.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapSizerTest {
    private final FakeHeap heap = new FakeHeap();
    private boolean holdsCopies;
    private final HeapSizer sizer = new HeapSizer(heap, () -> holdsCopies);

    private static final class FakeHeap implements HeapSizer.Heap {
        final List<String> changes = new ArrayList<>();
        long allocatedBytes;
        long sizeBytes = 32;

        @Override
        public long allocatedBytes() {
            return allocatedBytes;
        }

        @Override
        public long sizeBytes() {
            return sizeBytes;
        }

        @Override
        public void grow() {
            changes.add("grow");
            sizeBytes = 600;
        }

        @Override
        public void shrink() {
            changes.add("shrink");
            sizeBytes = 18;
        }
    }

    private void look(int times, long bytesEach) {
        for (int i = 0; i < times; i++) {
            heap.allocatedBytes += bytesEach;
            sizer.look();
        }
    }

    @Test
    void aServerInReserveShrinksOnceItIsQuietAndAgainOnlyIfItsHeapHasGrown() {
        look(10, 2 * HeapSizer.QUIET_BYTES);
        look(HeapSizer.QUIET_LOOKS - 1, 0);
        assertThat(heap.changes).isEmpty();
        look(100, 1000);
        assertThat(heap.changes).containsExactly("shrink");
        heap.sizeBytes = 40;
        look(100, 1000);
        assertThat(heap.changes).containsExactly("shrink", "shrink");
    }

    @Test
    void aServerWithCopiesGrowsAtOnceAndIsNeverStoppedAgainUntilTheyHaveGone() {
        holdsCopies = true;
        look(1, 0);
        assertThat(heap.changes).containsExactly("grow");
        look(100, 0);
        look(100, 2 * HeapSizer.BUSY_BYTES);
        assertThat(heap.changes).containsExactly("grow");
        holdsCopies = false;
        look(HeapSizer.QUIET_LOOKS, 0);
        assertThat(heap.changes).containsExactly("grow", "shrink");
    }

    @Test
    void aServerThatOnlyPassesOnRequestsKeepsALargeHeapUntilTheyStop() {
        look(1, 2 * HeapSizer.BUSY_BYTES);
        look(100, 2 * HeapSizer.QUIET_BYTES);
        assertThat(heap.changes).containsExactly("grow");
        look(HeapSizer.QUIET_LOOKS, 0);
        assertThat(heap.changes).containsExactly("grow", "shrink");
    }
}
