package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.Admin;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Lets the streams that a change has ended reach the new ports before the first step. {@link Rollout} calls it between the
 * freeze and the thaw. Only the places of unsaved requests rest on it, so it gives up on a client or shard that is silent.
 */
final class RedirectedStreams {
    /** No server sees a client die between two streams. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final Duration POLL = Duration.ofMillis(10);

    private final Calls calls;
    private final LeaderCalls leaders;

    RedirectedStreams(Calls calls, LeaderCalls leaders) {
        this.calls = calls;
        this.leaders = leaders;
    }

    void await(Layout before, Layout after) {
        Map<String, Set<String>> ended = streams(before);
        ended.values().removeIf(Set::isEmpty);
        Deadline deadline = Deadline.after(PATIENCE);
        while (!ended.isEmpty() && !haveReturned(ended, after) && !deadline.passed()) {
            Waiting.sleep(POLL);
        }
    }

    private boolean haveReturned(Map<String, Set<String>> ended, Layout after) {
        return streams(after).entrySet().stream()
                .allMatch(port -> port.getValue().containsAll(ended.getOrDefault(port.getKey(), Set.of())));
    }

    /** See {@link Admin#streams}. */
    private Map<String, Set<String>> streams(Layout layout) {
        Map<String, Set<String>> byPort = new HashMap<>();
        calls.answers(
                        layout.portShards(),
                        shard -> leaders.call(shard, Queries.STREAMS, new Queries.PartOf(shard, layout.id()), PATIENCE))
                .values()
                .forEach(part -> byPort.putAll(part.byPort()));
        return byPort;
    }
}
