package dev.tidelock.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.control.Arrivals.Arrival;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArrivalsTest {
    @Test
    void aSubjectThatIsDroppedStillStopsEarlierCalls() {
        var arrivals = new Arrivals(List.of(), _ -> 0);
        IntStream.range(0, Arrivals.MOST_SUBJECTS).forEach(number -> arrivals.add("name" + number, at(10 + number)));
        assertThat(arrivals.hasLater("other", at(9))).isFalse();

        arrivals.add("one more", at(10_000));

        assertThat(arrivals.hasLater("name0", at(9))).isTrue();
        assertThat(arrivals.hasLater("other", at(9))).isTrue();
        assertThat(arrivals.hasLater("other", at(11))).isFalse();
    }

    /** Expected to fail, as the README's known issues say: when it stops throwing, keep only what is inside. */
    @Test
    void aCallIsOvertakenByOneThatCameJustAfterIt() {
        var arrivals = new Arrivals(List.of(), _ -> 0);

        arrivals.add("queue", new Arrival(TimeUnit.MILLISECONDS.toNanos(40), null));

        assertThatThrownBy(() -> assertThat(arrivals.hasLater("queue", at(0))).isTrue())
                .isInstanceOf(AssertionError.class);
    }

    private static Arrival at(long seconds) {
        return new Arrival(TimeUnit.SECONDS.toNanos(seconds), null);
    }
}
