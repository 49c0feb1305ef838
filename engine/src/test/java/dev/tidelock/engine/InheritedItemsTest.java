package dev.tidelock.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.lang.reflect.InvocationHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In a change, a new buffer gets its items while the old one still has their memory. */
class InheritedItemsTest {
    private final ShardState state = CommittedState.empty(1);
    private final Engine engine = state.lead(1, 0);
    private long nowNanos;

    @Test
    void aBufferThatBeganWithoutMemoryHasPlacesOnceThereIsSome() {
        engine.attach(new HostAtLevel(3));
        engine.admin().limitMemory(64 << 10, 0);
        engine.admin().install(queueHolding(20), List.of(), () -> {});
        engine.admin().limitMemory(1 << 30, 0);
        run();

        List<String> heard = new ArrayList<>();
        Caller writer = Reflection.newProxy(Caller.class, (proxy, method, arguments) -> {
            heard.add(method.getName());
            return method.isDefault() ? InvocationHandler.invokeDefault(proxy, method, arguments) : null;
        });
        engine.open("c", "in", "crane", new Opening(true, 1), writer).put(1, Value.NULL, Session.NO_TIMEOUT);
        run();
        assertThat(heard).contains("completed");
    }

    private static Part queueHolding(int count) {
        List<Value> items = IntStream.range(0, count)
                .mapToObj(item -> Value.json('"' + String.valueOf(item).repeat(4000) + '"'))
                .toList();
        return new Part(
                "c",
                1,
                1,
                List.of(
                        pipe(0, End.Kind.PUT, "in", End.Kind.PUSH, "q"),
                        pipe(1, End.Kind.POP, "q", End.Kind.TAKE, "out")),
                List.of(new Buffer("q", 1000, items, 1, 1)),
                List.of());
    }

    private static Fragment pipe(int region, End.Kind sourceKind, String source, End.Kind sinkKind, String sink) {
        List<End> ends = List.of(new End(sourceKind, source, 0, false, null), new End(sinkKind, sink, 0, false, null));
        return new Fragment(region, 1, 0, List.of(source), List.of(), ends, List.of());
    }

    private void run() {
        for (int millis = 0; millis < 2000; millis++) {
            nowNanos += 1_000_000;
            Turn turn = engine.turn(nowNanos);
            ByteString record = turn.record();
            if (record != null) {
                state.apply(record);
                turn.onCommit();
            }
        }
    }
}
