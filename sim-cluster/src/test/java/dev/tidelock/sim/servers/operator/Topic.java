package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.servers.world.World.require;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.Seek;
import dev.tidelock.client.proto.Takes;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.engine.Opening;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Settings;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.model.Value;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.sim.servers.world.Cluster;
import dev.tidelock.sim.servers.world.World;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A connector with a log, a writer and subscribers, which an operator changes and moves. One subscriber takes everything, and the others
 * seek. It is never undeployed during a storm, so its offsets must go on through all of it.
 */
final class Topic {
    static final String NAME = "topic";

    private static final String STEADY = "steady";
    private static final String PADDING = "x".repeat(40_000);
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration SILENCE = Duration.ofSeconds(2);
    private static final int MOST_TRIES = 2000;
    private static final List<String> FILTERS = List.of("", "", "value.n % 2 == 0", "6 / (value.n % 5) > 2");

    /** {@code verify} judges by the first, which is the most lenient. */
    private static final List<Connector> SHAPES =
            List.of(shape("200ms", 1000), shape("200ms", 6), shape("2s", 1000), shape("1h", 1000));

    private final Stage stage;
    private final World world;
    private final List<Call> calls = new ArrayList<>();
    private final List<SubscriberNote> notes = new ArrayList<>();
    private final List<CompletableFuture<Boolean>> working = new ArrayList<>();
    private final List<User> subscribers = new ArrayList<>();

    /** What the subscriber that never seeks has got, which is by offset. */
    private final List<Call> steadyTakes = new ArrayList<>();

    private final User writer = new User("in", "writer");

    Topic(Stage stage) {
        this.stage = stage;
        world = stage.world;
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

    /** In a healthy cluster, before the storm. */
    void begin() {
        deploy(SHAPES.getFirst()).require("deploy");
        for (String name : List.of(STEADY, "seeker-1", "seeker-2")) {
            subscribers.add(new User("out", name));
            subscribers.getLast().take(Duration.ZERO);
        }
    }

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

    private void whileStormy(long restMillis, Runnable work) {
        var ended = new CompletableFuture<Boolean>();
        working.add(ended);
        world.outside.start(NAME, () -> {
            for (; world.stormy; world.rest(restMillis)) {
                work.run();
            }
            ended.complete(true);
        });
    }

    /** One command of an operator's. */
    void operate() {
        if (world.chance(0.6)) {
            deploy(world.pick(SHAPES))
                    .reply()
                    .filter(Deploy.Reply::changed)
                    .ifPresent(_ -> world.note("log is changed", ""));
        } else {
            String server = stage.cluster.any().id;
            stage.desk.ask("move " + NAME, admin -> admin.move(new Move(NAME, server, false)));
        }
    }

    private Answer<Deploy.Reply> deploy(Connector shape) {
        List<PlacementRule> rules = world.chance(0.5)
                ? List.of()
                : Stream.of("in", "out")
                        .map(node -> new PlacementRule(node, world.pick(Cluster.SITES), null, false))
                        .toList();
        var request = new Deploy(
                NAME,
                shape,
                world.stormy ? rules : List.of(),
                Settings.DEFAULT,
                false,
                true,
                List.of(),
                List.of(),
                true);
        return stage.desk.ask("deploy " + NAME + " " + shape.channels() + rules, admin -> admin.deploy(request));
    }

    /** In a cluster that has healed, every subscriber takes all that is left. Returns what {@code verify} makes of it all. */
    BooleanSupplier audit() {
        working.forEach(
                ended -> require(Waiting.done(ended, PATIENCE), "an operation at a log never gets its outcome"));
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

    void undeploy() {
        var answer = stage.desk.ask("undeploy " + NAME, admin -> admin.undeploy(new Undeploy(NAME, true, true)));
        require(answer.reply().isPresent() || answer.isNotFound(), "undeploy fails in a healthy cluster: " + answer);
    }

    /** A client with one request at a time, which it repeats at any server until it has the outcome. */
    private final class User {
        private final String port;
        private final String name;
        private long seq = 1;

        /** Whether a try of the last seek has had no answer. */
        private boolean mayHaveSought;

        private long generation = Opening.FIRST_GENERATION;

        User(String port, String name) {
            this.port = NAME + "/" + port;
            this.name = name;
        }

        @CanIgnoreReturnValue
        Call put(Duration timeout) {
            String item = "{\"n\":%d,\"pad\":\"%s\"}".formatted(stage.nextNumber(), world.mix.bulky ? PADDING : "");
            var puts = Puts.newBuilder().setFirstSeq(seq).addValues(ByteString.copyFromUtf8(item));
            return settle(request().addPuts(puts).build(), Value.json(item), timeout);
        }

        @CanIgnoreReturnValue
        Call take(Duration timeout) {
            Call take = settle(
                    request()
                            .addTakes(Takes.newBuilder().setFirstSeq(seq).setCount(1))
                            .build(),
                    null,
                    timeout);
            if (name.equals(STEADY) && take.outcome() == Outcome.COMPLETED) {
                steadyTakes.add(take);
            }
            return take;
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

        /** Returns the offset of a seek. After one that is refused it resumes plainly, which keeps out any late try. */
        @CanIgnoreReturnValue
        long resume(Open.Builder open) {
            mayHaveSought = false;
            for (int tries = 0; tries < MOST_TRIES; tries++, world.rest(300)) {
                open.setPort(port)
                        .setClient(name)
                        .setProtocol(1)
                        .setResume(true)
                        .setGeneration(stage.nextNumber() + 1);
                CompletableFuture<Response> answer =
                        Client.send(stage, Request.newBuilder().setOpen(open).build(), SILENCE);
                if (Waiting.done(answer, SILENCE.multipliedBy(2)) && answer.state() == Future.State.SUCCESS) {
                    Opened opened = answer.resultNow().getOpened();
                    generation = opened.getGeneration();
                    seq = opened.getNextSeq();
                    return opened.hasOffset() ? opened.getOffset() : SubscriberNote.Seek.UNKNOWN;
                } else if (failure(answer) == Failure.GONE) {
                    open.clearSeek();
                } else {
                    mayHaveSought |= open.hasSeek();
                }
            }
            throw new AssertionError("a resume at a log is never answered");
        }

        private Request.Builder request() {
            return Request.newBuilder()
                    .setOpen(Open.newBuilder()
                            .setPort(port)
                            .setClient(name)
                            .setProtocol(1)
                            .setGeneration(generation))
                    .setDone(seq - 1);
        }

        private Call settle(Request request, @Nullable Value item, Duration timeout) {
            long sentNanos = world.clock.nanos();
            for (int tries = 0; tries < MOST_TRIES; tries++, world.rest(300)) {
                CompletableFuture<Response> answer = Client.send(stage, request, timeout);
                if (!Waiting.done(answer, timeout.plus(SILENCE)) || answer.state() != Future.State.SUCCESS) {
                    require(failure(answer) != Failure.GONE, "a request at a log is told that it is gone");
                } else if (answer.resultNow().getCompletedCount() > 0
                        || answer.resultNow().getNotCompleted(0).hasRefused()) {
                    return record(answer.resultNow(), item, sentNanos);
                }
            }
            throw new AssertionError("an operation at a log never gets its outcome");
        }

        private Call record(Response response, @Nullable Value item, long sentNanos) {
            Completed completed = response.getCompletedCount() == 0 ? null : response.getCompleted(0);
            if (completed == null && !response.getNotCompleted(0).getRefused().equals("timeout")) {
                notes.add(new SubscriberNote.Refusal(
                        port, name, seq, response.getNotCompleted(0).getRefused()));
            }
            calls.add(new Call(
                    item == null ? Operation.TAKE : Operation.PUT,
                    port,
                    name,
                    seq++,
                    item == null && completed != null ? new Value(completed.getValues(0), false) : item,
                    sentNanos,
                    world.clock.nanos(),
                    completed == null ? Outcome.REFUSED : Outcome.COMPLETED,
                    completed == null ? null : Long.toHexString(completed.getSteps(0))));
            return calls.getLast();
        }

        /** Any that a client should not get fails the run. */
        private Failure failure(CompletableFuture<Response> answer) {
            Throwable thrown = answer.state() == Future.State.FAILED ? answer.exceptionNow() : null;
            Failure failure = thrown == null || thrown instanceof ClusterException
                    ? Failure.UNAVAILABLE
                    : ApiException.from(thrown).failure();
            require(
                    Set.of(Failure.UNAVAILABLE, Failure.TOO_MANY, Failure.GONE).contains(failure),
                    name + " gets a wrong answer from a log: " + thrown);
            return failure;
        }
    }
}
