package dev.tidelock.engine.part;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.link.Links;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Store;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.Part;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RoundLoadTest {
    private static final long MEBIBYTE = 1 << 20;

    private final Store store = new Store(0);
    private final Context context =
            new Context(store, 1, 0, Reflection.newProxy(Links.Listener.class, (_, _, _) -> null));
    private final Budget budget = new Budget(context);
    private final List<LivePart> woken = new ArrayList<>();

    @Test
    void allPartsTogetherStopAtTheShardsLimitAndGoOnWhenOneLetsGo() {
        budget.limit(64 * MEBIBYTE, 0);
        List<LivePart> parts =
                LongStream.rangeClosed(1, 30).mapToObj(this::install).toList();
        List<Integer> held = parts.stream().map(this::fill).toList();
        assertThat(held).startsWith(16).endsWith(0);
        assertThat(held.stream().mapToLong(Integer::longValue).sum() * MEBIBYTE)
                .isBetween(32 * MEBIBYTE, budget.pool(Budget.Kind.ROUNDS).limitBytes() + MEBIBYTE);

        parts.getFirst().account.close();
        context.timers.start(0);
        context.timers.runDue(Duration.ofMillis(10).toNanos());
        context.sweeping.drain();

        assertThat(woken).containsAll(parts.subList(held.indexOf(0), parts.size()));
    }

    private LivePart install(long deployment) {
        store.apply(new Effect.Install(
                new Part("c" + deployment, deployment, 0, List.of(), List.of(), List.of()), ByteString.EMPTY));
        return new LivePart(context, budget, store.part(deployment));
    }

    private int fill(LivePart part) {
        int mebibytes = 0;
        for (; part.rounds.hasRoom(() -> woken.add(part)); mebibytes++) {
            part.rounds.add(MEBIBYTE);
        }
        return mebibytes;
    }
}
