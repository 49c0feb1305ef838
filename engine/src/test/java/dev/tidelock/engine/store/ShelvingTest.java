package dev.tidelock.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkSink;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShelvingTest {
    private static final int OUT = 1;
    private static final int PUSH = 2;
    private static final int LIMIT_BYTES = 4000;
    private static final ChunkSink CHECKING =
            (chunk, items) -> assertThat(chunkOf(items)).isEqualTo(chunk);

    private final SplittableRandom random = new SplittableRandom(1);
    private final Store roomy = new Store(0);
    private Store tight = new Store(0);
    private boolean diskFails;

    private final SpillSpace space = new SpillSpace() {
        @Override
        public long limitBytes() {
            return LIMIT_BYTES;
        }

        @Override
        public @Nullable Supplier<ByteString> spill(ByteString bytes) {
            return diskFails && random.nextInt(4) == 0 ? null : () -> bytes;
        }
    };
    private final Spill spill = new Spill(space);

    @BeforeEach
    void install() {
        apply(Samples.effects(1).stream()
                .filter(Effect.Install.class::isInstance)
                .findFirst()
                .orElseThrow());
        apply(new Effect.AddClient(OUT, 0, "reader", 0));
    }

    @Test
    void tinyItemsAndOutcomesLeaveTheHeapOfAStoreItsCopyAndItsRestoredSnapshot() throws IOException {
        for (int item = 0; item < 20_000; item++) {
            apply(new Effect.Append(PUSH, Value.json("" + item)));
            apply(new Effect.Use(OUT, 0, item + 1, 0, Value.json("" + item), null));
        }
        ByteString.Output snapshot = ByteString.newOutput();
        roomy.writeTo(snapshot);

        for (Store store : List.of(
                tight, tight.copy(), Store.readFrom(snapshot.toByteString().newInput(), spill, CHECKING))) {
            List<Value> inHeap = new ArrayList<>();
            EndStore.forEachValue(List.of(store.end(OUT), store.end(PUSH)), Ledger::forEachValue, inHeap::add);
            assertThat(inHeap.stream().mapToInt(Value::heapBytes).sum()).isLessThan(2 * LIMIT_BYTES);
            assertSameAsRoomy(store);
        }
    }

    @Test
    void shelvesChangeNothingThatAStoreHoldsCountsOrSealsEvenIfTheDiskFails() {
        diskFails = true;
        for (int step = 1; step < 20_000; step++) {
            apply(anyEffect(step));
            if (random.nextInt(40) == 0) {
                tight = random.nextBoolean() ? tight.copy() : tight;
                assertSameAsRoomy(tight);
            }
        }
    }

    @Test
    void shelvedRowsAndTheirCopiesMatchAMap() throws IOException {
        TableRows rows = new TableRows();
        TreeMap<Long, TableRow> expected = new TreeMap<>();
        for (long step = 1; step < 10_000; step++) {
            long least = random.nextLong(step);
            Map.Entry<Long, TableRow> some = expected.ceilingEntry(least);
            assertThat(rows.ceiling(least)).isEqualTo(some == null ? null : some.getValue());
            long id = some == null || random.nextInt(step < 4000 ? 2 : 9) == 0 ? step : some.getKey();
            if (id == step || random.nextBoolean()) {
                var row = new TableRow(id, "k" + id, step, new long[] {step}, List.of(anyValue()));
                assertThat(rows.put(row)).isEqualTo(expected.put(id, row));
            } else {
                assertThat(rows.get(id)).isEqualTo(rows.remove(id)).isEqualTo(expected.remove(id));
            }
            if (random.nextInt(200) == 0) {
                TableRows original = rows;
                rows = original.copy();
                expected.keySet().forEach(original::remove);
                assertThat(rows.stream().toList()).hasSize(rows.size()).isEqualTo(List.copyOf(expected.values()));
                rows.shelve(space);
                assertThat(rows.inHeap()).hasSizeLessThan(Shelf.FEWEST);
            }
        }
    }

    private Effect anyEffect(int step) {
        Items items = roomy.end(PUSH).items();
        Ledger ledger = roomy.end(OUT).ledger(0);
        long first = items.firstLooseFrom(items.start() + random.nextLong(items.size() + 1));
        int outcomes = random.nextInt((int) (ledger.nextSeq() - ledger.firstLooseSeq()) + 1);
        int choice = random.nextInt(120);
        if (choice == 0 && first < items.end()) {
            long stop = random.nextLong(first, items.looseEnd(first)) + 1;
            return new Effect.Seal(PUSH, first, chunkOf(items.copyOfLoose(first, stop)));
        }
        if (choice == 1 && outcomes > 0) {
            return new Effect.SealOutcomes(OUT, 0, outcomes, chunkOf(OutcomeFormat.pack(ledger.loose(outcomes))));
        }
        return switch (choice < 4 ? choice : 4 + choice % 6) {
            case 2 -> new Effect.Delivered(PUSH, items.start() + random.nextLong(items.size() + 1));
            case 3 -> new Effect.Done(OUT, 0, random.nextLong(ledger.done(), ledger.nextSeq()));
            case 4 -> new Effect.Use(OUT, 0, step, 0, anyValue(), null);
            case 5 -> new Effect.Use(OUT, 0, 0, random.nextLong(), null, random.nextBoolean() ? Ledger.TIMEOUT : "no");
            case 6 -> new Effect.TakeSealed(OUT, 0, step, chunkOf(List.of(Value.NULL, anyValue())), 1);
            case 7 ->
                new Effect.Run(
                        step,
                        6,
                        1,
                        null,
                        List.of(new Effect.Leg(OUT, 0), new Effect.Leg(PUSH, 0)),
                        ImmutableLongArray.of(),
                        Stream.generate(this::anyValue).limit(6).toList());
            default -> new Effect.Append(PUSH, anyValue());
        };
    }

    private Value anyValue() {
        return Value.json(" ".repeat(random.nextInt(100) == 0 ? 5000 : 0) + random.nextInt());
    }

    private void apply(Effect effect) {
        roomy.apply(effect, CHECKING);
        spill.apply(tight, effect, CHECKING);
        spill.review(tight, 8);
    }

    private void assertSameAsRoomy(Store store) {
        assertThat(contents(store)).isEqualTo(contents(roomy));
    }

    private static List<Object> contents(Store store) {
        Items items = store.end(PUSH).items();
        Ledger ledger = store.end(OUT).ledger(0);
        List<Object> contents = new ArrayList<>(List.of(
                items.bytes(),
                items.heapBytes(),
                ledger.keptBytes(),
                ledger.heapBytes(),
                ledger.timeoutBytes(),
                store.chunks()));
        store.describe(contents::add);
        return contents;
    }

    private static Chunk chunkOf(List<Value> items) {
        return ChunkFormat.describe(items, ChunkFormat.encode(items));
    }
}
