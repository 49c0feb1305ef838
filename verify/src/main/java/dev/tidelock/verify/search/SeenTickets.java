package dev.tidelock.verify.search;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.KeyedModel;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The tickets that a history's takes show, by the job and the attempt that came with them. Others are made up. */
final class SeenTickets implements KeyedModel.Tickets {
    private final Map<Long, Value> byAttempt = new HashMap<>();
    private final Set<String> all = new HashSet<>();

    SeenTickets(Wiring wiring, List<Client> clients) {
        if (wiring.has(Primitive.Jobs.class::isInstance)) {
            clients.stream()
                    .filter(client -> !client.puts)
                    .flatMap(client -> client.ops().stream())
                    .filter(Op::completed)
                    .forEach(take -> learn(take.item().value()));
        }
    }

    /** False if a connector hides which attempt a ticket is for, or equal jobs do. A search that fails then proves nothing. */
    boolean areAllPlaced() {
        return all.size() <= byAttempt.size();
    }

    @Override
    public Value of(long id, Value job, int attempt) {
        Value seen = byAttempt.get(Values.mix(Values.key(job), attempt));
        return seen == null ? MADE_UP.of(Values.key(job) >>> Byte.SIZE, job, attempt) : seen;
    }

    private void learn(Value taken) {
        KeyedModel.TICKET.matcher(taken.toString()).results().forEach(ticket -> all.add(ticket.group()));
        for (JsonNode work : Values.exactTree(taken).findParents("ticket")) {
            if (work.has("job") && work.has("attempt")) {
                byAttempt.put(
                        Values.mix(
                                Values.key(Values.of(work.path("job"))),
                                work.path("attempt").asInt()),
                        Value.json(work.path("ticket").toString()));
            }
        }
    }
}
