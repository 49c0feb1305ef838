package dev.tidelock.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.automaton.Step;
import org.junit.jupiter.api.Test;

class HeapShareTest {
    @Test
    void aServerThatLeadsAllItsCopiesKeepsHalfItsHeap() {
        for (long heap = 128L << 20; heap <= 64L << 30; heap *= 2) {
            for (int copies = 1; copies <= 12; copies++) {
                assertThat(2L * copies * new HeapShare(copies, heap).bytes()).isLessThanOrEqualTo(heap / 2);
            }
        }
    }

    @Test
    void aShardUsuallyGetsATwelfth() {
        assertThat(new HeapShare(3, 12L << 30).bytes()).isEqualTo(1L << 30);
        assertThat(new HeapShare(1, 512L << 20).bytes()).isEqualTo(80L << 20);
    }

    @Test
    void aHeapOfOneGibibyteAllowsTheLargestStep() {
        assertThat(new HeapShare(3, 1000L << 20).stepBytes()).isGreaterThan(Step.MOST_BYTES);
    }
}
