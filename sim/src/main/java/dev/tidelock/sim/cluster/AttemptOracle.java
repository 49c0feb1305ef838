package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.model.Operation;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.meaning.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A history does not show whether a fault has lost the word of a take, so its checker lets any retry go uncounted that a channel may drop.
 * Without faults, and without takes that confirm, an attempt that a worker has got always counts.
 */
final class AttemptOracle {
    private AttemptOracle() {}

    /** Returns how many retries workers have got. */
    static long check(List<Call> history) {
        Map<List<JsonNode>, JsonNode> tickets = new HashMap<>();
        for (Call take : history) {
            if (take.op() == Operation.TAKE
                    && take.value() != null
                    && !take.port().endsWith(KeyedScenarios.UNREAD_PORT)) {
                for (JsonNode work : Values.tree(take.value()).findParents("ticket")) {
                    JsonNode ticket = work.path("ticket");
                    JsonNode first =
                            tickets.computeIfAbsent(List.of(work.path("job"), work.path("attempt")), _ -> ticket);
                    checkState(
                            first.equals(ticket), "%s is given again, though a worker has had it as %s", work, first);
                }
            }
        }
        return tickets.keySet().stream()
                .filter(key -> key.getLast().asInt() > 1)
                .count();
    }
}
