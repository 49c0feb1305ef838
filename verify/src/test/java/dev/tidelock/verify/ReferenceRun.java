package dev.tidelock.verify;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import dev.tidelock.verify.reference.Reference;
import dev.tidelock.verify.reference.Request;
import dev.tidelock.verify.reference.State;
import dev.tidelock.verify.reference.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Makes a history that is known to be right, by letting random clients use the reference semantics. */
final class ReferenceRun {
    /** No request or answer is longer on its way. */
    static final int DELAY_NS = 25;

    private record Waiting(Request request, long seq, long sentNs) {}

    private final Connector connector;
    private final Reference reference;
    private final Random random;
    private final LongFunction<Value> values;
    private final boolean faults;
    private final Map<List<String>, ArrayDeque<Waiting>> queues = new LinkedHashMap<>();
    private final List<Call> calls = new ArrayList<>();
    private final int clientsPerPort;
    private State state;
    private long nowNs;
    private long counter;

    /** With {@code faults}, some answers are lost, and some of those operations are repeated. */
    ReferenceRun(Connector connector, long seed, boolean faults, LongFunction<Value> values) {
        this.connector = connector;
        this.faults = faults;
        this.values = values;
        reference = new Reference(connector);
        random = new Random(seed);
        clientsPerPort = 1 + random.nextInt(2);
        state = reference.initial();
    }

    List<Call> run(int events) {
        for (int event = 0; event < events; event++) {
            nowNs += 10;
            int kind = random.nextInt(20);
            if (kind < 10) {
                send(connector.ports().get(random.nextInt(connector.ports().size())));
            } else if (kind < 11) {
                timeOut();
            } else {
                fire();
            }
        }
        return finish();
    }

    /** Runs, then withdraws the puts and keeps takes waiting until nothing fires. Returns null if that never happens. */
    @Nullable
    List<Call> runAndDrain(int events) {
        run(events);
        calls.removeIf(call -> call.answeredNs() == Call.NEVER);
        for (ArrayDeque<Waiting> queue : queues.values()) {
            while (!queue.isEmpty()) {
                answer(queue.remove(), Outcome.REFUSED, null, null);
            }
        }
        for (int round = 0; round < 100; round++) {
            nowNs += 10;
            connector.ports().stream()
                    .filter(port -> port.operation() == Operation.TAKE)
                    .forEach(this::send);
            if (!fire()) {
                return finish();
            }
        }
        return null;
    }

    private List<Call> finish() {
        queues.values()
                .forEach(queue ->
                        queue.forEach(waiting -> record(waiting, waiting.sentNs(), Outcome.UNKNOWN, null, null)));
        List<Call> shuffled = new ArrayList<>(calls);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }

    private void send(Connector.Port port) {
        String client = "client" + random.nextInt(clientsPerPort);
        ArrayDeque<Waiting> queue = queues.computeIfAbsent(List.of(port.name(), client), _ -> new ArrayDeque<>());
        if (queue.size() < 3) {
            counter++;
            Value value = port.operation() == Operation.PUT ? values.apply(counter) : null;
            queue.add(new Waiting(new Request(port.name(), client, value), counter, nowNs - random.nextInt(DELAY_NS)));
        }
    }

    private void timeOut() {
        List<ArrayDeque<Waiting>> waiting =
                queues.values().stream().filter(queue -> !queue.isEmpty()).toList();
        if (!waiting.isEmpty()) {
            answer(waiting.get(random.nextInt(waiting.size())).remove(), Outcome.REFUSED, null, null);
        }
    }

    private boolean fire() {
        List<Integer> deadLetters = reference.deadLetters(state);
        List<Request> pending = queues.values().stream()
                .filter(queue -> !queue.isEmpty())
                .map(queue -> queue.element().request())
                .toList();
        List<Step> steps = reference.steps(state, pending);
        if (!deadLetters.isEmpty() && (steps.isEmpty() || random.nextBoolean())) {
            state = state.popped(deadLetters.getFirst());
            return true;
        }
        if (steps.isEmpty()) {
            return false;
        }
        Step step = steps.get(random.nextInt(steps.size()));
        state = step.next();
        for (Map<Request, Value> part : step.parts()) {
            String id = "s" + ++counter;
            part.forEach((request, value) -> answer(
                    Objects.requireNonNull(queues.get(List.of(request.port(), request.client())))
                            .remove(),
                    Outcome.COMPLETED,
                    value,
                    id));
        }
        return true;
    }

    private void answer(Waiting waiting, Outcome outcome, @Nullable Value value, @Nullable String step) {
        int fate = faults ? random.nextInt(12) : 11;
        record(waiting, waiting.sentNs(), fate < 2 ? Outcome.UNKNOWN : outcome, value, step);
        if (fate == 1 || fate == 2) {
            record(waiting, nowNs + random.nextInt(200), outcome, value, step);
        }
    }

    private void record(Waiting waiting, long sentNs, Outcome outcome, @Nullable Value value, @Nullable String step) {
        Request request = waiting.request();
        boolean put = request.value() != null;
        boolean completed = outcome == Outcome.COMPLETED;
        calls.add(new Call(
                put ? Operation.PUT : Operation.TAKE,
                "c/" + request.port(),
                request.client(),
                waiting.seq(),
                put ? request.value() : completed ? value : null,
                sentNs,
                outcome == Outcome.UNKNOWN ? Call.NEVER : Math.max(sentNs, nowNs) + random.nextInt(DELAY_NS),
                outcome,
                completed ? step : null));
    }
}
