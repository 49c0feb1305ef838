package dev.tidelock.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.model.End;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SpillTest {
    private static final int BYTES = 10_000;

    private final Store store = new Store(0);
    private final Spill spill = new Spill(new SpillSpace() {
        @Override
        public long limitBytes() {
            return 8 * BYTES;
        }

        @Override
        public Supplier<ByteString> spill(ByteString bytes) {
            return () -> bytes;
        }
    });

    @Test
    void whatEndedPartsKeepGoesToDiskBeforeAnythingOfThoseThatRun() {
        List<Effect.Orphan> ended = keep(0, 20, Stage.DISCARDED);
        List<Effect.Orphan> running = keep(20, 26, Stage.RUNNING);

        spill.review(store, 26 * BYTES);

        assertThat(ended).filteredOn(kept -> !kept.packed().isSpilled()).hasSize(1);
        assertThat(running).noneMatch(kept -> kept.packed().isSpilled());
        assertThat(ended).allMatch(kept -> kept.state().size() == BYTES);
    }

    @Test
    void savedPutsGoToDiskToo() {
        Store waiting = Samples.store(Format.VERSION);
        List<Value> values = LongStream.range(100, 120)
                .mapToObj(seq -> {
                    var value = new Value(ByteString.copyFrom(new byte[BYTES]), true);
                    waiting.apply(new Effect.Select(2));
                    waiting.apply(new Effect.Await(0, 0, seq, seq, new Effect.Terms(1000, seq, value)));
                    return value;
                })
                .toList();

        spill.review(waiting, 20 * BYTES);

        assertThat(values).filteredOn(value -> !value.isSpilled()).hasSizeLessThanOrEqualTo(8);
        assertThat(values).allMatch(value -> value.bytes().size() == BYTES);
    }

    private List<Effect.Orphan> keep(long from, long to, Stage stage) {
        return LongStream.range(from, to)
                .mapToObj(deployment -> {
                    var kept =
                            new Effect.Orphan(End.Kind.TAKE, "out", 1, ByteString.copyFrom(new byte[BYTES]), List.of());
                    store.apply(new Effect.Install(
                            new Part("c", deployment, 0, List.of(), List.of(), List.of()), ByteString.EMPTY));
                    store.apply(kept);
                    store.apply(new Effect.Enter(stage));
                    return kept;
                })
                .toList();
    }
}
