package dev.tidelock.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PoolTest {
    private final Pool pool = new Pool(() -> 80_000);
    private final List<Long> evicted = new ArrayList<>();

    @Test
    void aHoarderLeavesAQuarterAndItsConnectorAnEighth() {
        assertThat(hoard(0)).isEqualTo(60_000);
        assertThat(hoard(pool.usedBytes())).isBetween(1000L, 1250L);
        for (int holder = 0; holder < 100; holder++) {
            var _ = hoard(pool.usedBytes());
        }
        assertThat(pool.usedBytes()).isEqualTo(70_000);
        assertThat(pool.allows(0, 0, 10_000)).isTrue();
    }

    @Test
    void eachOfManyConnectorsGetsSomethingUntilThePoolIsFull() {
        List<Long> held = LongStream.range(0, 200).mapToObj(_ -> hoard(0)).toList();

        assertThat(held.subList(0, 60)).allMatch(bytes -> bytes > 0);
        assertThat(pool.usedBytes()).isEqualTo(80_000);
        assertThat(held.getLast()).isZero();
    }

    @Test
    void whatIsLargerThanThePoolGoesAlone() {
        assertThat(pool.allows(0, 0, 100_000)).isTrue();
        pool.add(1);
        assertThat(pool.shortfallBytes(0, 0, 100_000)).isEqualTo(1);
    }

    @Test
    void theLongestStalledGiveWayAndNoMoreThanNeeded() {
        LongStream.of(30, Pool.Evictable.NOT_STALLED, 10, 20).forEach(this::holdSince);

        assertThat(pool.evict(1500, 100)).isTrue();
        assertThat(evicted).containsExactly(10L, 20L);
        assertThat(pool.evict(1500, 100)).isFalse();
        assertThat(evicted).containsExactly(10L, 20L, 30L);
    }

    private long hoard(long othersBytes) {
        long held = 0;
        for (; pool.allows(othersBytes + held, held, 1); held++) {
            pool.add(1);
        }
        return held;
    }

    private void holdSince(long nanos) {
        pool.add(1000);
        pool.watch(new Pool.Evictable() {
            @Override
            public long stalledSinceNanos(long nowNanos) {
                return nanos;
            }

            @Override
            public long evict() {
                evicted.add(nanos);
                pool.unwatch(this);
                return 1000;
            }
        });
    }
}
