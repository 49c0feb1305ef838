package dev.tidelock.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.Payload;
import dev.tidelock.model.LogItems;
import dev.tidelock.model.Value;
import dev.tidelock.verify.Violation;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubscriberTest {
    private final Tally tally = new Tally();

    @Test
    void subscribersThatGetTheSameItemsPass() {
        take(7, 8, 9);
        take(7, 8, 9);
        assertThat(kinds(true)).isEmpty();
    }

    @Test
    void aGapIsALoss() {
        take(7, 9);
        assertThat(kinds(false)).containsExactly(Violation.Kind.LOST);
    }

    @Test
    void anOffsetThatComesAgainIsADouble() {
        take(7, 8, 8, 9);
        assertThat(kinds(false)).containsExactly(Violation.Kind.DOUBLED);
    }

    @Test
    void oneThatEndsEarlyCountsOnlyAfterADrain() {
        take(7, 8, 9);
        take(7, 8);
        assertThat(kinds(false)).isEmpty();
        assertThat(kinds(true)).containsExactly(Violation.Kind.HALF_DELIVERED);
    }

    @Test
    void anItemWithoutAnOffsetIsCorrupt() {
        var subscriber = new Subscriber("c/out", true);
        assertThat(subscriber.took(Payload.json("1")).text()).isEqualTo("1");
        subscriber.addTo(tally);
        assertThat(kinds(true)).containsExactly(Violation.Kind.CORRUPTED);
    }

    private void take(long... offsets) {
        var subscriber = new Subscriber("c/out", true);
        for (long offset : offsets) {
            Value wrapped = LogItems.wrap(offset, 0, Value.json("true"));
            assertThat(subscriber.took(new Payload(wrapped.bytes(), false)).text())
                    .isEqualTo("true");
        }
        subscriber.addTo(tally);
    }

    private List<Violation.Kind> kinds(boolean drained) {
        return Subscriber.violations(tally, drained).stream()
                .filter(violation -> violation.count() > 0)
                .map(Violation::kind)
                .toList();
    }
}
