package dev.tidelock.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.api.ApiException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldRequestsTest {
    private final SharedPool pool = new SharedPool(() -> 100_000);
    private final HeldRequests requests = new HeldRequests(pool);
    private final List<HeldRequests.Held> all = new ArrayList<>();
    private final List<Long> displaced = new ArrayList<>();
    private long last = 1;

    HeldRequestsTest() {
        while (add("c/in", "writer", last + 1)) {
            last++;
        }
    }

    @Test
    void putsBehindAGapMakeWayForTheMissingOneAndForAnotherWriter() {
        long usedBytes = pool.usedBytes();

        assertThat(add("c/in", "other", 500)).isTrue();
        assertThat(add("c/in", "writer", 1)).isTrue();

        assertThat(displaced).containsExactly(last, last - 1);
        assertThat(pool.usedBytes()).isEqualTo(usedBytes);
        assertThat(add("c/in", "writer", last)).isFalse();
        all.forEach(requests::remove);
        assertThat(pool.usedBytes()).isZero();
    }

    @Test
    void anotherPortOfTheConnectorHasRoom() {
        assertThat(add("c/partner", "other", 1)).isTrue();
        assertThat(displaced).isEmpty();
    }

    private boolean add(String port, String client, long seq) {
        all.add(new HeldRequests.Held(port, client, seq, 1000, () -> displaced.add(seq)));
        try {
            requests.add(all.getLast());
            return true;
        } catch (ApiException _) {
            return false;
        }
    }
}
