package dev.tidelock.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.common.primitives.ImmutableLongArray;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LedgerTest {
    @Test
    void itKeepsWhatAMapWouldWhereverItsPagesEnd() {
        Random random = new Random(1);
        for (long done = 0; done < 40; done++) {
            Ledger ledger = new Ledger(3, 5, "client", done, new Sharing(), new KeptChunks());
            TreeMap<Long, Effect.Use> expected = new TreeMap<>();
            for (int turn = 0; turn < 30; turn++) {
                for (int left = random.nextInt(40); left > 0; left--) {
                    Effect.Use outcome = anyOutcome(random);
                    expected.put(ledger.nextSeq(), outcome);
                    ledger.settle(outcome);
                }
                long through = ledger.nextSeq() - 1 - (random.nextBoolean() ? 0 : random.nextInt(40));
                ledger.forgetThrough(through);
                expected.headMap(through, true).clear();

                assertThat(ledger.nextSeq() - ledger.done() - 1).isEqualTo(expected.size());
                expected.forEach(
                        (seq, outcome) -> assertThat(ledger.outcome(seq)).isEqualTo(outcome));
                assertThat(ledger.keptBytes())
                        .isEqualTo(expected.values().stream()
                                .map(Effect.Use::value)
                                .filter(Objects::nonNull)
                                .mapToLong(Value::size)
                                .sum());
            }
        }
    }

    @Test
    void runsKeepWhatTheirStepsWouldAndCountEachItemOnce() {
        Random random = new Random(2);
        Sharing sharing = new Sharing();
        List<Ledger> whole = Stream.generate(() -> new Ledger(3, 5, "client", 0, sharing, new KeptChunks()))
                .limit(4)
                .toList();
        List<Ledger> singly = Stream.generate(() -> new Ledger(3, 5, "client", 0, new Sharing(), new KeptChunks()))
                .limit(4)
                .toList();
        for (int turn = 0; turn < 500; turn++) {
            Effect.Run run = run(random, 4 + random.nextInt(20));
            RunItems items = new RunItems(run.items());
            for (int index = 0; index < whole.size(); index++) {
                boolean puts = index == 0;
                whole.get(index).settle(run, puts ? null : items);
                for (int place = 0; place < run.count(); place++) {
                    singly.get(index)
                            .settle(
                                    run.step(place),
                                    puts ? run.fingerprints().get(place) : 0,
                                    puts ? null : run.items().get(place));
                }
            }
            Set<Value> seen = Sets.newIdentityHashSet();
            long repeatedBytes = 0;
            for (int index = 0; index < whole.size(); index++) {
                Ledger ledger = whole.get(index);
                Ledger expected = singly.get(index);
                List<Effect.Use> more = Stream.generate(() -> anyOutcome(random))
                        .limit(random.nextInt(3))
                        .toList();
                long through = ledger.nextSeq() - 1 - (random.nextBoolean() ? 0 : random.nextInt(200));
                for (Ledger each : List.of(ledger, expected)) {
                    more.forEach(each::settle);
                    each.forgetThrough(through);
                }
                assertThat(ledger.oldestLoose(Long.MAX_VALUE)).isEqualTo(expected.oldestLoose(Long.MAX_VALUE));
                assertThat(ledger.keptBytes()).isEqualTo(expected.keptBytes());
                assertThat(ledger.heapBytes()).isEqualTo(expected.heapBytes());
                repeatedBytes += LongStream.range(ledger.done() + 1, ledger.nextSeq())
                        .mapToObj(seq -> ledger.outcome(seq).value())
                        .filter(Objects::nonNull)
                        .filter(value -> !seen.add(value))
                        .mapToLong(Value::heapBytes)
                        .sum();
            }
            assertThat(sharing.savedBytes()).isEqualTo(repeatedBytes);
        }
    }

    @Test
    void aWithdrawnRequestsPlaceDoesNotComeBackWithItsRepeat() {
        Ledger ledger = new Ledger(3, 5, "client", 0, new Sharing(), new KeptChunks());
        Effect.Await request = new Effect.Await(3, 5, 1, 1, new Effect.Terms(1000, 0, null));
        ledger.save(request);
        ledger.place(new Effect.Since(3, 5, 1, 7, true));

        ledger.withdraw(new Effect.Withdraw(3, 5, 1, 1));
        ledger.save(request);

        assertThat(ledger.savedPlace()).isEmpty();
    }

    private static Effect.Run run(Random random, int count) {
        List<Value> items =
                random.ints(count).mapToObj(number -> Value.json("" + number)).toList();
        return new Effect.Run(
                random.nextLong(),
                count,
                1 + count % 3,
                new Effect.Leg(3, 5),
                List.of(),
                ImmutableLongArray.copyOf(random.longs(count)),
                items);
    }

    private static Effect.Use anyOutcome(Random random) {
        return switch (random.nextInt(3)) {
            case 0 -> new Effect.Use(3, 5, random.nextLong(), random.nextLong(), null, null);
            case 1 -> new Effect.Use(3, 5, random.nextLong(), 0, Value.json("" + random.nextInt()), null);
            default -> new Effect.Use(3, 5, 0, random.nextLong(), null, "timeout");
        };
    }
}
