package dev.tidelock.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LedgerTest {
    @Test
    void itKeepsWhatAMapWouldWhereverItsPagesEnd() {
        Random random = new Random(1);
        for (long done = 0; done < 40; done++) {
            Ledger ledger = new Ledger(3, 5, "client", done, new Sharing());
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
    void aWithdrawnRequestsPlaceDoesNotComeBackWithItsRepeat() {
        Ledger ledger = new Ledger(3, 5, "client", 0, new Sharing());
        Effect.Await request = new Effect.Await(3, 5, 1, 1, new Effect.Terms(1000, 0, null));
        ledger.save(request);
        ledger.place(new Effect.Since(3, 5, 1, 7, true));

        ledger.withdraw(new Effect.Withdraw(3, 5, 1, 1));
        ledger.save(request);

        assertThat(ledger.savedPlace()).isEmpty();
    }

    private static Effect.Use anyOutcome(Random random) {
        return switch (random.nextInt(3)) {
            case 0 -> new Effect.Use(3, 5, random.nextLong(), random.nextLong(), null, null);
            case 1 -> new Effect.Use(3, 5, random.nextLong(), 0, Value.json("" + random.nextInt()), null);
            default -> new Effect.Use(3, 5, 0, random.nextLong(), null, "timeout");
        };
    }
}
