package dev.tidelock.cluster.shard.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    @Test
    void aLargeElementGetsItsTurnAmongSourcesThatEachSendOneSmallOneAtATime() {
        var queue = new FairQueue<String>();
        for (String source : List.of("a", "b", "c")) {
            queue.add(source, 100, source, 0);
        }
        queue.add("large", 1000, "large", 0);

        List<String> served = new ArrayList<>();
        while (served.size() < 4 * 10 + 1) {
            String source = Objects.requireNonNull(queue.poll());
            served.add(source);
            queue.add(source, 100, source, 0);
        }

        assertThat(served).contains("large");
    }

    @Test
    void anElementWithoutASourceWaitsForNoneThatWasServedOutOfTurn() {
        var queue = new FairQueue<String>();
        queue.add("large", 1000, "large", 0);
        queue.add("small", 100, "earlier", 0);
        queue.add(null, 0, "order", 0);
        queue.add("small", 100, "later", 0);

        assertThat(queue.oldest().get()).isEqualTo("large");

        assertThat(queue.poll()).isEqualTo("earlier");
        assertThat(queue.poll()).isEqualTo("order");
    }
}
