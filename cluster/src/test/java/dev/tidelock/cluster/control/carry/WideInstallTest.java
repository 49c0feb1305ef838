package dev.tidelock.cluster.control.carry;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.model.Part;
import dev.tidelock.treo.Treo;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What an install allocates mostly survives, so it sets the length of the next collection. */
class WideInstallTest {
    @Test
    void aBufferThatNobodyReadsCostsLittle() {
        var _ = bytesToInstall(10);

        assertThat(bytesToInstall(4_000) / 4_000).isLessThan(10_000);
    }

    @Test
    void anIdlePartIsNotWalkedForEachSample() {
        Part part = topic(10);
        Engine engine = CommittedState.empty(part.shard()).lead(1, 0);
        engine.admin().install(part, List.of(), () -> {});
        var _ = engine.turn(0);
        assertThat(engine.admin().sample().parts()).hasSize(1);

        assertThat(engine.admin().sample().parts()).isEmpty();
        engine.admin().freeze(part.deployment(), true, () -> {});
        assertThat(engine.admin().sample().parts().getFirst().frozen()).isTrue();
        engine.admin().remove(part.deployment(), () -> {});
        assertThat(engine.admin().sample().gone()).containsExactly(part.deployment());
    }

    private static Part topic(int buffers) {
        String text =
                "import reo.fifo; main(in, out[1..%1$d]) { for i = 1..%1$d fifo<4>(in, out[i]) }".formatted(buffers);
        return Planner.plan(
                        "topic", 1, Treo.compileText("main", text, Map.of()), List.of(), ShardSlot.madeUp(List.of()))
                .parts()
                .getFirst();
    }

    private static long bytesToInstall(int buffers) {
        Part part = topic(buffers);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        Engine engine = CommittedState.empty(part.shard()).lead(1, 0);
        long before = threads.getCurrentThreadAllocatedBytes();
        engine.admin().install(part, List.of(), () -> {});
        do {
            var _ = engine.turn(0);
        } while (engine.isBehind());
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
