package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.servers.world.World.require;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Seek;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.model.Value;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.treo.Treo;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Findings;
import dev.tidelock.verify.HistoryChecker;
import dev.tidelock.verify.LogEntry;
import dev.tidelock.verify.Outcome;
import dev.tidelock.verify.SubscriberNote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A connector with a log, a writer and subscribers, which an operator changes and moves. One subscriber takes everything, and the others
 * seek. It is never undeployed during a storm, so its offsets must go on through all of it.
 */
final class Topic extends Resident {
    static final String NAME = "topic";

    private static final String STEADY = "steady";
    private static final List<String> FILTERS = List.of("", "", "value.n % 2 == 0", "6 / (value.n % 5) > 2");

    /** {@code verify} judges by the first, which is the most lenient. */
    private static final List<Connector> SHAPES =
            List.of(shape("200ms", 1000), shape("200ms", 6), shape("2s", 1000), shape("1h", 1000));

    private final List<Call> calls = new ArrayList<>();
    private final List<SubscriberNote> notes = new ArrayList<>();
    private final List<User> subscribers = new ArrayList<>();

    /** What the subscriber that never seeks has got, which is by offset. */
    private final List<Call> steadyTakes = new ArrayList<>();

    private final User writer = new User("in", "writer");

    Topic(Stage stage) {
        super(stage, NAME, "log", SHAPES);
    }

    /** Compiles on real threads, which no run may wait for. */
    static void prepare() {
        FILTERS.stream()
                .filter(where -> !where.isEmpty())
                .forEach(where -> Expressions.compile(where, List.of(Expressions.ITEM)));
    }

    private static Connector shape(String time, int capacity) {
        return Treo.compileText(
                "main",
                "import reo.log; main(in, out) { log<\"%s\", %d>(in, out) }".formatted(time, capacity),
                Map.of());
    }

    @Override
    void begin() {
        deploy(SHAPES.getFirst()).require("deploy");
        for (String name : List.of(STEADY, "seeker-1", "seeker-2")) {
            subscribers.add(new User("out", name));
            subscribers.getLast().take(Duration.ZERO);
        }
    }

    @Override
    void startClients() {
        whileStormy(world.mix.bulky ? 40 : 150, () -> writer.put(Duration.ofNanos(world.span(1500))));
        for (User subscriber : subscribers) {
            whileStormy(world.pick(List.of(50, 400, 1500)), () -> {
                if (!subscriber.name.equals(STEADY) && world.chance(0.2)) {
                    subscriber.seek();
                }
                subscriber.take(Duration.ofNanos(world.span(1500)));
            });
        }
    }

    /** In a cluster that has healed, every subscriber takes all that is left. Returns what {@code verify} makes of it all. */
    @Override
    BooleanSupplier audit() {
        awaitClients();
        subscribers.forEach(User::drain);
        deploy(SHAPES.getLast()).require("deploy");
        require(writer.put(PATIENCE).outcome() == Outcome.COMPLETED, "a log that is not full takes no put");
        subscribers.forEach(User::drain);
        List<Call> history = List.copyOf(calls);
        return () -> {
            var checker = new HistoryChecker(Map.of(NAME, SHAPES.getFirst()))
                    .fresh(true)
                    .drained(true);
            history.forEach(checker::add);
            notes.forEach(checker::add);
            Findings findings = checker.check();
            require(findings.violations().isEmpty(), "verify rejects the history of a log: " + findings.violations());
            return findings.clean();
        };
    }

    /** The log and the steady subscriber's cursor must be as they were at one instant of the backup's cut. */
    @Override
    void auditRestored(Span cut) {
        var steady = new User("out", STEADY);
        steady.resume(Open.newBuilder());
        long taken =
                steadyTakes.stream().filter(take -> take.seq() < steady.seq).count();
        require(
                steadyTakes.stream()
                        .allMatch(take -> take.seq() < steady.seq
                                ? take.sentNs() <= cut.answeredNanos()
                                : take.answeredNs() >= cut.sentNanos()),
                "a restored cursor is not as it was at the cut: next seq " + steady.seq);
        List<Call> original = List.copyOf(steadyTakes);
        steady.drain();
        List<Call> again = steadyTakes.subList(original.size(), steadyTakes.size());
        for (int index = 0; index < again.size(); index++) {
            Value item = requireNonNull(again.get(index).value());
            Value first = requireNonNull(original.get((int) taken + index).value());
            require(
                    LogEntry.of(item)
                                    .orElseThrow()
                                    .item()
                                    .equals(LogEntry.of(first).orElseThrow().item())
                            && LogEntry.of(item).orElseThrow().offset() == taken + index,
                    "a restored log gives another item at offset " + (taken + index));
        }
        List<Call> puts = calls.stream()
                .filter(call -> call.op() == Operation.PUT && call.outcome() == Outcome.COMPLETED)
                .toList();
        long end = taken + again.size();
        require(
                puts.stream().filter(put -> put.answeredNs() < cut.sentNanos()).count() <= end
                        && end
                                <= puts.stream()
                                        .filter(put -> put.sentNs() <= cut.answeredNanos())
                                        .count(),
                "a restored log does not end where it did at the cut, but at " + end);
        world.note("log is restored", end);
    }

    private final class User extends SteadyClient {
        User(String port, String name) {
            super(Topic.this.stage, NAME + "/" + port, name);
        }

        @CanIgnoreReturnValue
        Call put(Duration timeout) {
            return put("{\"n\":%d,\"pad\":\"%s\"}".formatted(stage.nextNumber(), padding()), timeout);
        }

        @Override
        void onOutcome(Call call, @Nullable String refusal) {
            calls.add(call);
            if (refusal != null && !refusal.equals("timeout")) {
                notes.add(new SubscriberNote.Refusal(port, name, call.seq(), refusal));
            } else if (refusal == null && name.equals(STEADY)) {
                steadyTakes.add(call);
            }
        }

        void drain() {
            for (int before = -1; before != notes.size(); ) {
                before = notes.size();
                before -= take(SILENCE).outcome() == Outcome.COMPLETED ? 1 : 0;
            }
        }

        void seek() {
            Optional<LogEntry> known = steadyTakes.isEmpty()
                    ? Optional.empty()
                    : LogEntry.of(requireNonNull(world.pick(steadyTakes).value()));
            String to = world.pick(List.of(
                    "oldest",
                    "newest",
                    "" + known.map(LogEntry::offset).orElse(0L),
                    TimesOfDay.format(known.map(LogEntry::epochMillis).orElse(0L))));
            String where = world.pick(FILTERS);
            long sentNanos = world.clock.nanos();
            Open.Builder open =
                    Open.newBuilder().setSeek(Seek.newBuilder().setTo(to).setWhere(where));
            long offset = resume(open);
            world.note(offset < 0 ? "seek is refused" : "subscriber seeks", to);
            if (offset >= 0 || mayHaveSought) {
                notes.add(new SubscriberNote.Seek(port, name, seq, to, where, offset, sentNanos, world.clock.nanos()));
            }
        }
    }
}
