package dev.tidelock.cluster.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Part;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class PooledPartMemoryTest {
    private final SharedPool pool = new SharedPool(() -> 8 << 20);
    private final PooledPartMemory first = new PooledPartMemory(pool);
    private final PooledPartMemory second = new PooledPartMemory(pool);

    @Test
    void aSmallPartSleepsIfItsRowsWouldNotFit() {
        assertThat(first.admit(part(1, 2), 1L << 30)).isFalse();
    }

    @Test
    void aServersLeadersShareTheRoomUntilAPartOrATermEnds() {
        assertThat(first.admit(part(1, 1000), 0)).isTrue();
        assertThat(second.admit(part(2, 1000), 0)).isFalse();

        first.release(part(1, 1000));
        assertThat(second.admit(part(2, 1000), 0)).isTrue();

        second.close();
        second.release(part(2, 1000));
        assertThat(pool.usedBytes()).isZero();
    }

    @Test
    void aSmallPartAlwaysRuns() {
        pool.new Claim().hold(8 << 20);
        assertThat(first.admit(part(1, 2), 0)).isTrue();
    }

    private static Part part(long deployment, int fragments) {
        Fragment fragment = new Fragment(0, 1, 0, List.of(), List.of(), List.of(), List.of());
        return new Part("wide", deployment, 1, Collections.nCopies(fragments, fragment), List.of(), List.of());
    }
}
