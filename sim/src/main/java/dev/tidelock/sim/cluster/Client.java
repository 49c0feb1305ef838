package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A service at one port. It pipelines, repeats what was not answered, says done, and records every call. */
final class Client {
    private static final long THINK_NANOS = 30 * Clock.MILLISECOND;

    final Connector.Port port;
    private final String name;
    private final World world;
    private final SplittableRandom random;
    private final Shard shard;
    private final int window;
    private final boolean impatient;

    /** Operations without an outcome, by seq, with a put's value. */
    private final TreeMap<Long, Optional<Value>> unsettled = new TreeMap<>();

    private long nextSeq = 1;
    private int operationsLeft;
    private @Nullable Connection connection;

    Client(World world, Connector.Port port, String name, Shard shard, SplittableRandom random) {
        this.world = world;
        this.port = port;
        this.name = name;
        this.shard = shard;
        this.random = random;
        this.window = 1 + random.nextInt(4);
        this.impatient = random.nextInt(3) == 0;
        world.clock.after(random.nextLong(THINK_NANOS), this::connect);
    }

    boolean isWaiting() {
        return !unsettled.isEmpty();
    }

    Value firstWaitingItem() {
        return unsettled.firstEntry().getValue().orElseThrow();
    }

    void issue(int operations) {
        operationsLeft += operations;
        think();
    }

    /** Drops the connection, as a crash or a network fault would, and makes a new one. */
    void disconnect() {
        if (connection != null) {
            connection.close();
            connection = null;
            world.clock.after(random.nextLong(THINK_NANOS), this::connect);
        }
    }

    /** Records what is still unanswered. */
    void finish() {
        if (connection != null) {
            connection.abandonCalls();
        }
    }

    private void connect() {
        shard.someLeader()
                .ifPresentOrElse(
                        leader -> connection = new Connection(leader),
                        () -> world.clock.after(THINK_NANOS, this::connect));
    }

    private void think() {
        world.clock.after(random.nextLong(THINK_NANOS), () -> {
            while (operationsLeft > 0 && unsettled.size() < window) {
                operationsLeft--;
                long seq = nextSeq++;
                unsettled.put(seq, port.operation() == Operation.PUT ? Optional.of(world.newItem()) : Optional.empty());
                if (connection != null) {
                    connection.send(seq);
                }
            }
        });
    }

    private final class Connection implements Caller {
        private final Leadership leader;
        private final Pipe out = new Pipe(world.clock, random, Clock.MILLISECOND);
        private final Pipe in = new Pipe(world.clock, random, Clock.MILLISECOND);
        private final Map<Long, Call> calls = new TreeMap<>();
        private @Nullable Session session;

        Connection(Leadership leader) {
            this.leader = leader;
            leader.onEnd(() -> hear(Client.this::disconnect));
            out.send(() -> leader.input(engine -> session = engine.open(World.NAME, port.name(), name, false, this)));
            unsettled.keySet().forEach(this::send);
        }

        void send(long seq) {
            Value value = requireNonNull(unsettled.get(seq)).orElse(null);
            long timeoutNanos =
                    impatient && world.timeoutsAllowed ? random.nextLong(2 * THINK_NANOS) : Session.NO_TIMEOUT;
            calls.put(
                    seq,
                    new Call(
                            port.operation(),
                            World.NAME + "/" + port.name(),
                            name,
                            seq,
                            value,
                            world.clock.nanos(),
                            Call.NEVER,
                            Outcome.UNKNOWN,
                            null));
            long done = unsettled.firstKey() - 1;
            ask(open -> {
                open.done(done);
                if (value == null) {
                    open.take(seq, timeoutNanos);
                } else {
                    open.put(seq, value, timeoutNanos);
                }
            });
        }

        void close() {
            for (long seq : List.copyOf(calls.keySet())) {
                record(seq, Outcome.UNKNOWN, null, null);
            }
            ask(Session::close);
        }

        void abandonCalls() {
            calls.values().forEach(world.history::add);
            calls.clear();
        }

        @Override
        public void opened(Operation operation, long next, long done) {
            checkState(operation == port.operation(), "%s opened as %s", port, operation);
        }

        @Override
        public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {
            hear(() -> settle(seq, Outcome.COMPLETED, Long.toHexString(step), value));
        }

        @Override
        public void refused(long seq, String reason) {
            hear(() -> settle(seq, Outcome.REFUSED, null, null));
        }

        @Override
        public void unknown(long seq, String reason) {
            hear(() -> {
                record(seq, Outcome.UNKNOWN, null, null);
                send(seq);
            });
        }

        @Override
        public void rejected(long seq, Problem problem, String message) {
            hear(() -> failed(problem, message));
        }

        @Override
        public void doneSaved(long seq) {}

        @Override
        public void failed(Problem problem, String message) {
            hear(() -> {
                checkState(problem == Problem.NO_SUCH_PORT, "%s at %s was told %s: %s", name, port, problem, message);
                disconnect();
            });
        }

        private void settle(long seq, Outcome outcome, @Nullable String step, @Nullable Value value) {
            record(seq, outcome, step, value);
            unsettled.remove(seq);
            world.settled++;
            think();
        }

        private void record(long seq, Outcome outcome, @Nullable String step, @Nullable Value taken) {
            Call call = requireNonNull(calls.remove(seq), "an answer came twice");
            Value value = taken == null ? call.value() : taken;
            world.history.add(new Call(
                    call.op(), call.port(), name, seq, value, call.sentNs(), world.clock.nanos(), outcome, step));
        }

        private void ask(Consumer<Session> request) {
            out.send(() -> leader.input(_ -> request.accept(requireNonNull(session))));
        }

        private void hear(Runnable answer) {
            in.send(() -> {
                if (connection == this) {
                    answer.run();
                }
            });
        }
    }
}
