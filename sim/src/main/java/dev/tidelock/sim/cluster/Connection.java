package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.port.ParkedSessions;
import dev.tidelock.engine.port.PortSession;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Outcome;
import dev.tidelock.verify.SubscriberNote;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One session of a client. It records every call, and checks each answer at the moment when it leaves the shard. */
final class Connection implements Caller {
    /** More than a calm cluster takes to answer. */
    private static final long ANSWER_NANOS = 100 * Clock.MILLISECOND;

    private record Conflict(long seq, long nanos) {}

    /** The highest done that the client knew to be saved when it connected. */
    final long doneSavedBefore;

    /** Whether no close is to withdraw its requests. */
    final boolean stays;

    final String name;

    private final Client client;
    private final World world;
    private final int life;
    private final Leadership leader;
    private final Pipe out;
    private final Pipe in;
    private final Map<Long, Call> calls = new TreeMap<>();
    /** The seqs that were sent once more with another value, which must be rejected. */
    private final Multiset<Long> conflicts = HashMultiset.create();

    private final List<Conflict> conflictsSent = new ArrayList<>();

    private final long madeNanos;

    /** A parked session's requests are saved only as it opens. */
    private final List<Runnable> onceOpened = new ArrayList<>();

    private boolean opened;
    private @Nullable Session session;
    private long generation;
    private long receipt;
    private long offset = SubscriberNote.Seek.UNKNOWN;
    private boolean closed;
    private long endedNanos = Long.MAX_VALUE;

    Connection(Client client, Leadership leader, Opening opening, long doneSavedBefore) {
        this.doneSavedBefore = doneSavedBefore;
        this.client = client;
        this.world = client.world;
        this.name = client.name();
        this.life = client.life();
        this.leader = leader;
        this.madeNanos = world.clock.nanos();
        this.stays = new SplittableRandom(madeNanos).nextInt(3) > 0;
        this.out = new Pipe(world.clock, client.random, Clock.MILLISECOND);
        this.in = new Pipe(world.clock, client.random, Clock.MILLISECOND);
        leader.onEnd(() -> hear(() -> client.drop(this, 0)));
        sendInThisLife(engine -> {
            if (opening.resume()) {
                world.savedRequestOracle.givenUp(name);
            }
            session = engine.open(World.NAME, client.port.name(), name, opening, this);
            if (stays) {
                session.stay();
            }
            if (world.logOracle.isThrowaway(name)) {
                session.markThrowaway();
            }
        });
    }

    /** When the shard lost this way to its client, so that a lease could begin. */
    long lostNanos() {
        return Math.min(endedNanos, leader.fellNanos());
    }

    /** Sends a put, or a take if {@code item} is null. */
    void request(long seq, @Nullable Value item, long timeoutNanos, long done) {
        String port = World.NAME + "/" + client.port.name();
        long nowNanos = world.clock.nanos();
        Call call =
                new Call(client.port.operation(), port, name, seq, item, nowNanos, Call.NEVER, Outcome.UNKNOWN, null);
        calls.put(seq, call);
        boolean conflicting = item != null && client.random.nextInt(20) == 0;
        if (conflicting) {
            conflicts.add(seq);
            conflictsSent.add(new Conflict(seq, nowNanos));
        }
        ask(open -> {
            afterNextRecord(world.savedRequestOracle.arrived(this, client.port.name(), call, timeoutNanos));
            world.refusalOracle.arrived(this, client.port.name(), call, timeoutNanos);
            world.logOracle.arrived(client, name, seq);
            open.done(done);
            if (item == null) {
                if (world.confirmingClients.contains(name)) {
                    open.confirmRetries();
                }
                open.takeAll(seq, 1, timeoutNanos);
            } else {
                open.putAll(seq, List.of(item), timeoutNanos);
            }
            open.waited(seq, client.random.nextLong(Client.THINK_NANOS));
            if (conflicting) {
                open.put(seq, world.newItem(), timeoutNanos);
            }
        });
    }

    boolean awaits(long seq) {
        return calls.containsKey(seq);
    }

    void cancel() {
        ask(open -> {
            world.savedRequestOracle.givenUp(this);
            open.cancel();
        });
    }

    private void afterNextRecord(Runnable work) {
        leader.afterNextRecord(() -> {
            Runnable unlessEnded = () -> {
                if (endedNanos == Long.MAX_VALUE && !(session instanceof PortSession port && port.hasEndedUntold())) {
                    work.run();
                }
            };
            if (opened || session instanceof PortSession) {
                unlessEnded.run();
            } else {
                onceOpened.add(unlessEnded);
            }
        });
    }

    private void ask(Consumer<Session> request) {
        sendInThisLife(_ -> request.accept(requireNonNull(session)));
    }

    void forget() {
        sendEvenIfDead(open -> {
            world.savedRequestOracle.givenUp(name);
            open.forget();
        });
    }

    /** @param onPurpose false if it is the way to the client that has broken */
    void close(long delayNanos, boolean onPurpose) {
        closed = true;
        List.copyOf(calls.keySet()).forEach(seq -> record(seq, Outcome.UNKNOWN, null, null));
        world.clock.after(
                delayNanos,
                () -> sendEvenIfDead(open -> {
                    endedNanos = Math.min(endedNanos, world.clock.nanos());
                    if (onPurpose) {
                        world.savedRequestOracle.closed(this);
                        open.close();
                    } else {
                        open.detach();
                    }
                }));
    }

    /** The run is over, and the cluster has been calm for long. */
    void abandon() {
        // A client that has only just come back may have a repeat on its way.
        conflictsSent.stream()
                .filter(sent -> world.clock.nanos() - sent.nanos() < ANSWER_NANOS)
                .forEach(sent -> conflicts.remove(sent.seq()));
        checkState(conflicts.isEmpty(), "%s repeated %s with another value, and was not rejected", name, conflicts);
        for (Call call : calls.values()) {
            checkState(
                    call.seq() <= receipt || !world.savedRequestOracle.owesReceipt(this, call, ANSWER_NANOS),
                    "%s has had no receipt for %s",
                    name,
                    call.seq());
        }
        world.history.addAll(calls.values());
    }

    @Override
    public void joined(long current) {
        generation = current;
    }

    @Override
    public void sought(long found) {
        offset = found;
    }

    @Override
    public void savedThrough(long seq) {
        world.savedRequestOracle.receipted(client.port.name(), name, seq);
        receipt = opened ? seq : 0;
    }

    @Override
    public void opened(Operation operation, long nextSeq, long done) {
        checkState(operation == client.port.operation(), "%s opened as %s", client.port, operation);
        opened = true;
        if (!onceOpened.isEmpty()) {
            world.count("request is parked");
        }
        onceOpened.forEach(Runnable::run);
        hear(() -> client.opened(this, generation, nextSeq, done, offset));
    }

    @Override
    public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {
        world.auditor.checkSaved(name, seq, step, value, null);
        world.logOracle.completed(client, value);
        hear(() -> settle(seq, Outcome.COMPLETED, Long.toHexString(step), value));
    }

    @Override
    public void refused(long seq, String reason) {
        world.auditor.checkSaved(name, seq, 0, null, reason);
        world.logOracle.refused(client, name, seq, reason);
        hear(() -> settle(seq, Outcome.REFUSED, null, null));
    }

    @Override
    public void unknown(long seq, String reason) {
        receipt = Math.min(receipt, seq - 1);
        hear(() -> {
            record(seq, Outcome.UNKNOWN, null, null);
            client.unknown(this, seq);
        });
    }

    @Override
    public void rejected(long seq, Problem problem, String message) {
        hear(() -> {
            boolean conflicted = conflicts.remove(seq);
            if (problem == Problem.GONE) {
                client.gone(seq);
            } else {
                checkState(conflicted && problem == Problem.CONFLICT, "%s was told %s: %s", name, problem, message);
                world.count("client repeats with another value");
            }
        });
    }

    @Override
    public void doneSaved(long seq) {
        hear(() -> client.doneSaved(seq));
    }

    /** A client never ends its own session, however late its earlier attempts to resume arrive. */
    @Override
    public void failed(Problem problem, String message) {
        // An opening gives up 300 ms after its timeout, and the disk must have kept it waiting through those.
        boolean byDisk = message.equals(ParkedSessions.SEEKING)
                && world.disk.hasReadSince(world.clock.nanos() - 300 * Clock.MILLISECOND);
        checkState(
                problem != Problem.NO_SUCH_PORT || byDisk || !world.operator.hasKeptPortsOpenSince(madeNanos),
                "a change has turned %s away",
                name);
        endedNanos = Math.min(endedNanos, world.clock.nanos());
        hear(() -> {
            if (problem == Problem.GONE && offset >= 0) {
                client.seekRefused();
                return;
            }
            checkState(problem == Problem.NO_SUCH_PORT, "%s was told %s: %s", name, problem, message);
            client.drop(this, 0);
        });
    }

    private void settle(long seq, Outcome outcome, @Nullable String step, @Nullable Value value) {
        record(seq, outcome, step, value);
        client.settled(seq);
    }

    private void record(long seq, Outcome outcome, @Nullable String step, @Nullable Value taken) {
        Call call = requireNonNull(calls.remove(seq), "an answer came twice");
        Value value = taken == null ? call.value() : taken;
        world.history.add(
                new Call(call.op(), call.port(), name, seq, value, call.sentNs(), world.clock.nanos(), outcome, step));
    }

    private void sendInThisLife(Consumer<Engine> request) {
        out.send(() -> {
            if (client.life() == life) {
                leader.input(request);
            }
        });
    }

    private void sendEvenIfDead(Consumer<Session> request) {
        out.send(() -> leader.input(_ -> Optional.ofNullable(session).ifPresent(request)));
    }

    private void hear(Runnable answer) {
        in.send(() -> {
            if (!closed) {
                answer.run();
            }
        });
    }
}
