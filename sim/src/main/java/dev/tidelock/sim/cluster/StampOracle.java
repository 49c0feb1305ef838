package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.tidelock.model.Operation;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Outcome;
import dev.tidelock.verify.meaning.Values;
import java.util.List;

/** All simulated servers have the true time of day, so each stamp's lies between its put's first request and its first answer. */
final class StampOracle {
    private StampOracle() {}

    static void check(List<Call> history) {
        ListMultimap<String, Call> calls = Multimaps.index(history, call -> call.client() + "#" + call.seq());
        for (Call take : history) {
            if (take.op() == Operation.TAKE && take.value() != null) {
                for (JsonNode stamp : Values.tree(take.value()).findParents("at")) {
                    if (stamp.has("seq")) {
                        check(stamp, calls.get(stamp.path("client").asText() + "#" + stamp.path("seq")));
                    }
                }
            }
        }
    }

    private static void check(JsonNode stamp, List<Call> puts) {
        long millis = TimesOfDay.parse(stamp.path("at").asText()).orElseThrow();
        checkState(
                puts.stream().anyMatch(put -> put.sentNs() / Clock.MILLISECOND <= millis)
                        && puts.stream()
                                .filter(put -> put.outcome() == Outcome.COMPLETED)
                                .allMatch(put -> millis <= put.answeredNs() / Clock.MILLISECOND),
                "%s is not dated within %s",
                stamp,
                puts);
    }
}
