package dev.tidelock.cluster.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.load.PartCounts.Flow;
import dev.tidelock.model.End;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartCountsTest {
    /** One writer, a reader of every item, and two that share every tenth. */
    private static PartCounts after(long puts) {
        return new PartCounts(
                puts,
                List.of(
                        new Flow(End.Kind.PUT, puts, 1000 * puts, 1),
                        new Flow(End.Kind.TAKE, puts, 1000 * puts, 1),
                        new Flow(End.Kind.TAKE, puts / 10, 100 * puts, 2)));
    }

    @Test
    void anItemIsCarriedOnceAndOnlyFastReadersAreHeavy() {
        assertThat(after(30_000).since(after(10_000), 2))
                .isEqualTo(new Traffic(10_000, 11_000, 10_000, 21_000, 4 * 70, 21e6, 10e6, 10e6));
    }

    @Test
    void totalsThatStartedAfreshGiveNoRate() {
        assertThat(after(20).follows(after(10))).isTrue();
        assertThat(after(10).follows(after(20))).isFalse();
    }
}
