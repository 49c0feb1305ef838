package dev.tidelock.verify;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tidelock.verify.Violation.Kind.ANSWERS_DIFFER;
import static dev.tidelock.verify.Violation.Kind.INVENTED;
import static dev.tidelock.verify.Violation.Kind.REORDERED;
import static dev.tidelock.verify.Violation.Kind.SHARED_STEP;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Failures;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import dev.tidelock.verify.search.Client;
import dev.tidelock.verify.search.Firing;
import dev.tidelock.verify.search.Item;
import dev.tidelock.verify.search.Items;
import dev.tidelock.verify.search.Op;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls to one connector, joined into operations, and the faults that show without knowing what it does. */
final class Recording {
    private record ClientKey(String port, String name) {}

    final String name;
    final Wiring wiring;
    final Items items = new Items();
    final Report report = new Report();

    /** The items that an operator has ordered set aside. */
    final List<Item> ordered = new ArrayList<>();

    private final Map<ClientKey, Client> clients = new LinkedHashMap<>();
    private final Set<String> places = new HashSet<>();

    /** Whether its logs may have had items that no subscriber has seen. */
    boolean hasUnseenItems;

    /** By the names of their ports. {@link #wiring} has fifos in their place. */
    final Map<String, LogHistory> logs = new TreeMap<>();

    Recording(String name, Connector connector) {
        this.name = name;
        LogHistory.logsOf(connector)
                .forEach((port, log) -> logs.put(port, new LogHistory(name + "/" + port, log, report)));
        wiring = new Wiring(logs.isEmpty() ? connector : LogHistory.withoutLogs(connector));
    }

    /** The clients of all ports but the one for dead letters. */
    List<Client> clients() {
        return clients.values().stream()
                .filter(client -> client.port != Wiring.NONE)
                .toList();
    }

    /** Returns the operation of a call, or says why this connector has none. */
    Op op(String portName, Call call) {
        boolean put = call.op() == Operation.PUT;
        int port = wiring.port(portName);
        checkArgument(
                port != Wiring.NONE || portName.equals(Connector.DEAD_LETTER), "%s has no port %s", name, portName);
        checkArgument(
                put == (port != Wiring.NONE && wiring.isPut(port)),
                "%s is not a %s port",
                call.port(),
                put ? "put" : "take");
        places.add(call.port());
        return clients.computeIfAbsent(
                        new ClientKey(portName, call.client()), _ -> new Client(port, call.port(), call.client(), put))
                .op(call.seq());
    }

    /** Adds what a call shows of its operation. {@code firing} is its step, if it completed. */
    void add(Op op, Call call, @Nullable Firing firing) {
        Value value = call.value();
        List<Item> item = value != null && (op.client.puts || firing != null) ? List.of(items.of(value)) : List.of();
        op.everConfirms |= call.confirms();
        op.alwaysConfirms &= call.confirms();
        op.sentNs = Math.min(op.sentNs, call.sentNs());
        op.savedNs = Math.min(op.savedNs, call.savedNs());
        if (call.outcome() == Outcome.UNKNOWN) {
            if (op.uncertain()
                    && item.stream().noneMatch(one -> op.items.stream().anyMatch(one::meansTheSame))) {
                op.items = Stream.concat(op.items.stream(), item.stream()).toList();
            }
            return;
        }
        if (op.uncertain()) {
            op.items = item;
            op.refused = firing == null;
            op.firing = firing;
            if (firing != null) {
                firing.ops.add(op);
            }
        } else if (firing == null
                ? !op.refused
                : !firing.equals(op.firing) || !op.item().meansTheSame(item.getFirst())) {
            String again = firing == null ? "refused" : "completed in step " + firing.id + " with " + item.getFirst();
            String first = op.firing == null ? "refused" : "completed in step " + op.firing.id;
            report.add(ANSWERS_DIFFER, 1, "the %s was %s, but a repeat was %s", op, first, again);
            return;
        }
        if (call.answeredNs() < op.answeredNs) {
            op.answeredNs = call.answeredNs();
            op.askedNs = call.sentNs();
        }
    }

    /** Checks the subscribers of its logs, and returns the takes that stand for them in the search. */
    List<Call> checkLogs(boolean fresh, boolean drained) {
        if (logs.isEmpty()) {
            return List.of();
        }
        List<Op> puts = clients.values().stream()
                .filter(client -> client.puts)
                .flatMap(client -> client.ops().stream())
                .filter(put -> !put.refused)
                .toList();
        long firstNs = puts.stream().mapToLong(put -> put.sentNs).min().orElse(0);
        Map<Long, Long> sentNs = new HashMap<>();
        puts.forEach(put -> put.items.forEach(item -> sentNs.merge(Values.key(item.value()), put.sentNs, Math::min)));
        boolean onlyPuts = !wiring.has(Values::makes)
                && !wiring.has(each ->
                        each instanceof Primitive.Fifo fifo && !fifo.initial().isEmpty());
        boolean startsIdle = !wiring.has(each -> each instanceof Primitive.SyncSpout
                || each instanceof Primitive.Rules
                || (each instanceof Primitive.Fifo fifo && !fifo.initial().isEmpty()));
        List<Call> takes = new ArrayList<>();
        for (LogHistory log : logs.values()) {
            log.check(
                    item -> onlyPuts && item != null
                            ? sentNs.getOrDefault(Values.key(item), firstNs)
                            : startsIdle ? firstNs : Long.MIN_VALUE,
                    fresh,
                    drained);
            takes.addAll(log.asOneReader(
                    startsIdle ? firstNs : Long.MIN_VALUE / 2, (long) puts.size() * wiring.channelCount()));
        }
        hasUnseenItems = takes.stream().anyMatch(take -> take.outcome() == Outcome.UNKNOWN);
        return takes;
    }

    /** Checks that each client's operations can have completed in order, and that each step can be one firing. */
    void checkRecords() {
        for (Client client : clients.values()) {
            Op lastSent = null;
            for (Op op : client.ops()) {
                Firing firing = op.firing;
                if (firing == null) {
                    continue;
                }
                if (lastSent != null && op.answeredNs < lastSent.sentNs) {
                    report.add(REORDERED, 1, "the %s completed before seq %d was sent", op, lastSent.seq);
                }
                lastSent = lastSent == null || op.sentNs > lastSent.sentNs ? op : lastSent;
                if (client.port == Wiring.NONE && !wiring.has(Failures::canFail)) {
                    report.add(INVENTED, 1, "the %s got a dead letter, but no expression can fail", op);
                }
                checkStep(firing, op);
            }
        }
    }

    /** Each connector that has a part in a step objects to it, and so leaves it out of its search. */
    private void checkStep(Firing firing, Op op) {
        Op firstHere = firing.ops.stream()
                .filter(one -> places.contains(one.client.place))
                .findFirst()
                .orElseThrow();
        if (!op.equals(firstHere)) {
            return;
        }
        if (!firing.ops.stream().allMatch(other -> other.equals(op) || sameRegion(op.client, other.client))) {
            report.add(SHARED_STEP, 1, "no synchronous channels join the operations of %s", firing);
        } else if (firing.ops.stream().map(one -> one.client.port).distinct().count() < firing.ops.size()) {
            report.add(SHARED_STEP, 1, "%s serves one port twice", firing);
        } else if (firing.firstAnsweredNs() < firing.lastSentNs()) {
            report.add(SHARED_STEP, 1, "one operation of %s was answered before another was sent", firing);
        }
    }

    private boolean sameRegion(Client own, Client other) {
        return places.contains(other.place)
                && own.port != Wiring.NONE
                && other.port != Wiring.NONE
                && wiring.region(wiring.portNode(own.port)) == wiring.region(wiring.portNode(other.port));
    }
}
