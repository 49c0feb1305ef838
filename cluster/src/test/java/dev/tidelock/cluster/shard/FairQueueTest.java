package dev.tidelock.cluster.shard;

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
            queue.add(source, 100, source);
        }
        queue.add("large", 1000, "large");

        List<String> served = new ArrayList<>();
        while (served.size() < 4 * 10 + 1) {
            String source = Objects.requireNonNull(queue.poll());
            served.add(source);
            queue.add(source, 100, source);
        }

        assertThat(served).contains("large");
    }
}
