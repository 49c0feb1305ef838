package dev.tidelock.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapShareTest {
    @Test
    void aServerThatLeadsAllItsCopiesKeepsHalfItsHeap() {
        for (long heap = 128L << 20; heap <= 64L << 30; heap *= 2) {
            for (int copies = 1; copies <= 12; copies++) {
                assertThat(2L * copies * HeapShare.of(copies, heap)).isLessThanOrEqualTo(heap / 2);
            }
        }
    }

    @Test
    void aShardUsuallyGetsATwelfth() {
        assertThat(HeapShare.of(3, 12L << 30)).isEqualTo(1L << 30);
        assertThat(HeapShare.of(1, 512L << 20)).isEqualTo(80L << 20);
    }
}
