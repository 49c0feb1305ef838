package dev.tidelock.cluster.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedPoolTest {
    private long nowNanos;
    private final SharedPool pool = new SharedPool(() -> 1000, () -> nowNanos);
    private final List<String> evicted = new ArrayList<>();

    @Test
    void streamsThatOverdrawTheRequestsLeaveHalfToOthers() {
        MemoryPlan plan = new MemoryPlan(256 << 20);
        long limit = plan.requests.limitBytes();
        SharedPool.Claim streams = plan.streamedPuts.new Claim();
        SharedPool.Claim other = plan.requests.new Claim();

        streams.hold(2 * limit);
        assertThat(streams.mayGrow()).isFalse();
        assertThat(other.tryHold("", 0, limit * 2 / 3)).isFalse();
        assertThat(other.tryHold("", 0, limit / 3)).isTrue();

        streams.release();
        assertThat(plan.requests.usedBytes()).isEqualTo(limit / 3);
        assertThat(plan.streamedPuts.limitBytes()).isEqualTo(limit - limit / 3);
    }

    @Test
    void onlyClaimsWhoseClientsHaveStalledMakeWay() {
        SharedPool.Claim kept = awaiting("kept");
        SharedPool.Claim moving = awaiting("moving");
        SharedPool.Claim first = awaiting("first");
        SharedPool.Claim second = awaiting("second");
        SharedPool.Claim fresh = pool.new Claim();
        assertThat(kept.keep()).isTrue();
        assertThat(fresh.tryHold("", 0, 250)).isFalse();

        nowNanos += SharedPool.PATIENCE_NANOS;
        moving.awaitClient();
        assertThat(fresh.tryHold("", 0, 250)).isTrue();
        assertThat(evicted).containsExactly("first");
        assertThat(first.tryHold("", 0, 1)).isFalse();

        assertThat(fresh.tryHold("", 0, 700)).isFalse();
        assertThat(evicted).containsExactly("first", "second");
        assertThat(second.keep()).isFalse();
        assertThat(pool.usedBytes()).isEqualTo(650);
    }

    @Test
    void connectorsWhoseReadersAreAwayLeaveRoomForOthers() {
        for (String stuck : List.of("a", "b", "c", "d")) {
            for (int request = 0; request < 100; request++) {
                var _ = pool.new Claim().tryHold(stuck, pool.bytesOf(stuck), 10);
            }
        }

        assertThat(pool.bytesOf("a")).isEqualTo(750);
        assertThat(pool.new Claim().tryHold("other", 0, 80)).isTrue();
    }

    private SharedPool.Claim awaiting(String name) {
        SharedPool.Claim claim = pool.new Claim(() -> evicted.add(name));
        claim.hold(200);
        claim.awaitClient();
        nowNanos++;
        return claim;
    }
}
