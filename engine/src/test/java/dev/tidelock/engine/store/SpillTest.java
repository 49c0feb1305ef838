package dev.tidelock.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Overflow;
import dev.tidelock.engine.deploy.Stocks;
import dev.tidelock.model.End;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SpillTest {
    private static final int BYTES = 10_000;

    private final Store store = new Store(0);
    private final Spill spill = new Spill(new Overflow() {
        @Override
        public long limitBytes() {
            return 8 * BYTES;
        }

        @Override
        public Supplier<ByteString> stow(ByteString bytes) {
            return () -> bytes;
        }
    });

    @Test
    void whatEndedPartsKeepGoesToDiskBeforeAnythingOfThoseThatRun() {
        List<Effect.Orphan> ended = keep(0, 20, Stage.DISCARDED);
        List<Effect.Orphan> running = keep(20, 26, Stage.RUNNING);

        spill.review(store, 26 * BYTES);

        assertThat(ended).filteredOn(kept -> !kept.packed().isStowed()).hasSize(1);
        assertThat(running).noneMatch(kept -> kept.packed().isStowed());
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

        assertThat(values).filteredOn(value -> !value.isStowed()).hasSizeLessThanOrEqualTo(8);
        assertThat(values).allMatch(value -> value.bytes().size() == BYTES);
    }

    @Test
    void bundledOutcomesGoToDiskAndStayTheSameInCopiesSnapshotsAndExports() throws IOException {
        Store ended = Samples.store(Format.VERSION);
        PartStore part = ended.part(2);
        int out = part.ends().stream()
                .filter(end -> end.end().kind() == End.Kind.TAKE)
                .findFirst()
                .orElseThrow()
                .index();
        ended.apply(new Effect.Select(2));
        ended.apply(new Effect.AddClient(out, 77, "reader", 5));
        for (int item = 0; item < 9000; item++) {
            ended.apply(
                    item % 7 == 0
                            ? new Effect.Use(out, 77, 0, 0, null, item % 2 == 0 ? Ledger.TIMEOUT : "another reason")
                            : new Effect.Use(out, 77, 100 + item, 0, Value.json("1".repeat(1 + item % 90)), null));
        }
        ended.apply(new Effect.Enter(Stage.DISCARDED));
        List<Object> before = contents(part);

        Bundling bundling = new Bundling(part);
        for (Effect.Bundle bundle; (bundle = bundling.next()) != null; ) {
            ended.apply(bundle);
            assertThat(contents(ended.copy().part(2))).isEqualTo(before);
        }
        var snapshot = new ByteArrayOutputStream();
        ended.writeTo(snapshot);
        PartStore restored = Store.readFrom(new ByteArrayInputStream(snapshot.toByteArray()), spill)
                .part(2);

        assertThat(contents(restored)).isEqualTo(before);
        assertThat(Spill.leastHeapBytes(restored)).isLessThan(BYTES);
        Ledger ledger = restored.ends().get(out).ledger(77);
        assertThat(ledger.bundles())
                .hasSizeGreaterThan(4)
                .allMatch(
                        bundle -> bundle.packed().isStowed() || bundle.packed().size() <= BYTES);
        ledger.forgetThrough(9005);
        assertThat(ledger.done()).isEqualTo(9005);
        assertThat(ledger.heapBytes() + ledger.keptItems()).isZero();
    }

    private static List<Object> contents(PartStore part) {
        List<Object> contents = new ArrayList<>(Stocks.count(part));
        part.ends().forEach(end -> end.describe(0, contents::add));
        return contents;
    }

    private List<Effect.Orphan> keep(long from, long to, Stage stage) {
        return LongStream.range(from, to)
                .mapToObj(deployment -> {
                    var kept = new Effect.Orphan(End.Kind.TAKE, "out", 1, ByteString.copyFrom(new byte[BYTES]));
                    store.apply(new Effect.Install(
                            new Part("c", deployment, 0, List.of(), List.of(), List.of()), ByteString.EMPTY));
                    store.apply(kept);
                    store.apply(new Effect.Enter(stage));
                    return kept;
                })
                .toList();
    }
}
