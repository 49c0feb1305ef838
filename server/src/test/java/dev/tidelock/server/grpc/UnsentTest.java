package dev.tidelock.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.ports.PortResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnsentTest {
    /** It counts as a mebibyte. */
    private static final PortResponse REFUSALS = PortResponse.of(Response.newBuilder()
            .addAllNotCompleted(Collections.nCopies(8192, NotCompleted.getDefaultInstance()))
            .build());

    private final SharedPool budget = new SharedPool(() -> 4 << 20);
    private final List<String> shed = new ArrayList<>();
    private final Unsent slow = new Unsent(budget, () -> shed.add("slow"));
    private final Unsent stalled = new Unsent(budget, () -> shed.add("stalled"));

    @Test
    void theStreamThatHasGoneLongestWithoutSendingMakesRoom() {
        List.of(slow, slow, stalled, stalled).forEach(stream -> stream.add(REFUSALS));
        assertThat(slow.remove()).isEqualTo(REFUSALS);
        slow.add(REFUSALS);
        assertThat(shed).isEmpty();

        slow.add(REFUSALS);
        assertThat(shed).containsExactly("stalled");
        stalled.clear();
        slow.add(REFUSALS);
        assertThat(shed).containsExactly("stalled");
    }
}
