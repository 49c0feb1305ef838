package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;

import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Seek;
import dev.tidelock.engine.Session;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import dev.tidelock.verify.SubscriberNote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A service at one port. It pipelines, repeats what was not answered, says done, and can vanish, die and resume. */
final class Client {
    static final long THINK_NANOS = 30 * Clock.MILLISECOND;
    private static final int STREAM_WINDOW = 10;
    private static final int FLOOD_WINDOW = 100;

    final Connector.Port port;
    final World world;
    final SplittableRandom random;

    private int window;
    /** Whether it sends one operation at a time, which puts each in a round of its own, behind the one before. */
    private boolean trickles;

    /** How many outcomes it leaves kept, which are read again when it resumes. */
    private final int hoard;

    private boolean impatient;
    private boolean polls;
    /** The operations without an outcome. */
    private final TreeSet<Long> unsettled = new TreeSet<>();

    private final Map<Long, Value> items = new HashMap<>();
    private final Map<Long, Long> deadlinesNanos = new HashMap<>();
    private final Map<Long, Long> firstSentNanos = new HashMap<>();
    private final List<Connection> connections = new ArrayList<>();
    private String name;
    private int life;
    /** The one that it has heard of, or that it is trying to begin. */
    private long generation = Opening.ANY_GENERATION;
    /** Those in which it had opened before it last died. */
    private final List<Long> pastGenerations = new ArrayList<>();

    private long nextSeq = 1;
    private long highestSettled;
    private long doneSent;
    private long doneSaved;
    private int operationsLeft;
    private boolean resuming;

    /** Part of each attempt to resume, until one is answered. */
    private @Nullable Seek seek;

    /** One that it has given up, which may have happened. */
    private @Nullable Seek lostSeek;

    private long soughtNanos = -1;
    private long awayUntilNanos;
    /** The connection that new operations go to. Any others only repeat. */
    private @Nullable Connection main;

    Client(World world, Connector.Port port, SplittableRandom random) {
        this.world = world;
        this.port = port;
        this.name = world.newClientName(port.name());
        this.random = random;
        this.window = 1 + random.nextInt(random.nextBoolean() ? 4 : 12);
        this.trickles = random.nextBoolean();
        this.impatient = random.nextInt(3) == 0;
        this.hoard = random.nextInt(3) == 0 ? random.nextInt(20) : 0;
        connectLater();
    }

    String name() {
        return name;
    }

    /** Counts the client's deaths. What an earlier life sent, and has not arrived, never will. */
    int life() {
        return life;
    }

    boolean isWaiting() {
        return !unsettled.isEmpty() && !isAway();
    }

    boolean isAway() {
        return world.clock.nanos() < awayUntilNanos;
    }

    /** When the timeout of its last request of that seq passes. */
    long deadlineNanos(long seq) {
        return deadlinesNanos.getOrDefault(seq, Long.MAX_VALUE);
    }

    long sentNanos(long seq) {
        return firstSentNanos.getOrDefault(seq, Long.MIN_VALUE);
    }

    long firstWaitingSeq() {
        return unsettled.first();
    }

    Value firstWaitingItem() {
        return items.getOrDefault(unsettled.first(), Value.NULL);
    }

    void issue(int operations) {
        operationsLeft += operations;
        think();
    }

    /** From now on its requests have timeouts, of which half are 0. */
    void poll() {
        impatient = true;
        polls = true;
    }

    /** From now on it keeps far more requests open than steps can use before they time out. */
    void flood() {
        impatient = true;
        trickles = false;
        window = FLOOD_WINDOW;
    }

    /** Issues one operation with no time to think, if it polls and has none open. */
    void pollNow() {
        if (polls && main != null && unsettled.isEmpty()) {
            send(main, newOperation());
        }
    }

    /** Issues operations so densely that their rounds overlap. */
    void stream(int operations) {
        window = Math.max(window, STREAM_WINDOW);
        issue(operations);
    }

    /** Issues operations all at once. */
    void burst(int operations) {
        trickles = false;
        stream(operations);
    }

    /** Sends the last of a burst through a second session, which soon closes, and repeats them later. So a round may end inside a run. */
    void burstAndFalter(int steady, int faltering) {
        if (main == null || resuming || unsettled.size() >= window) {
            return;
        }
        Connection first = main;
        IntStream.range(0, steady).forEach(_ -> send(first, newOperation()));
        IntStream.range(0, faltering).forEach(_ -> newOperation());
        open().ifPresent(second -> world.clock.after(random.nextLong(THINK_NANOS / 4), () -> drop(second, 0, true)));
        world.clock.after(THINK_NANOS, () -> {
            if (main == first && !resuming) {
                unsettled.stream().filter(seq -> !first.awaits(seq)).forEach(seq -> send(first, seq));
            }
        });
    }

    void disconnect() {
        if (main != null) {
            drop(main, 0);
        }
    }

    /** Loses its connections as when a forwarding server dies, and repeats soon, late or never. */
    void vanish() {
        world.count("client vanishes");
        long awayMillis = List.of(0L, 300L, 3000L, 12_000L, 1_000_000L).get(random.nextInt(5));
        awayUntilNanos =
                Math.max(awayUntilNanos, world.clock.nanos() + random.nextLong(1 + awayMillis * Clock.MILLISECOND));
        List.copyOf(connections).forEach(connection -> drop(connection, random.nextLong(10 * THINK_NANOS), false));
    }

    void cancel() {
        if (main != null) {
            world.count("client cancels");
            main.cancel();
        }
    }

    /** Repeats the open operations through a second session, as a client does that suspects its server. */
    void repeatElsewhere() {
        if (!resuming && isWaiting()) {
            open().ifPresent(second -> {
                world.count("client repeats through a second session");
                world.clock.after(random.nextLong(10 * THINK_NANOS), () -> drop(second, 0));
            });
        }
    }

    /** Dies without closing its connections, and comes back to ask where it stands. */
    void die() {
        lostSeek = seek == null ? lostSeek : seek;
        seek = null;
        if (!resuming && generation != Opening.ANY_GENERATION) {
            pastGenerations.add(generation);
        }
        resuming = true;
        endLife();
        generation = Opening.FIRST_GENERATION + life;
    }

    /** Ends its life, and begins the next with a seek. */
    void seek(Seek next) {
        die();
        seek = next;
        soughtNanos = world.clock.nanos();
        issue(random.nextInt(12));
    }

    boolean hasSought() {
        return soughtNanos >= 0;
    }

    /** No attempt of this life has happened, or the last would have found its generation. */
    void seekRefused() {
        world.count("seek is refused");
        seek = null;
        die();
    }

    private void noteSeeks(long offset, long shardNextSeq) {
        if (lostSeek != null) {
            world.logOracle.sought(this, lostSeek, shardNextSeq, SubscriberNote.Seek.UNKNOWN, soughtNanos - 1);
        }
        if (seek != null) {
            world.logOracle.sought(this, seek, shardNextSeq, offset, soughtNanos);
        }
        lostSeek = null;
        seek = null;
    }

    /** Has the shard erase it, whatever is still open, and goes on under a new name. */
    void retire() {
        if (main != null) {
            world.count("client is forgotten");
            main.forget();
            endLife();
            name = world.newClientName(port.name());
            generation = Opening.ANY_GENERATION;
            pastGenerations.clear();
            seek = null;
            lostSeek = null;
            unsettled.clear();
            items.clear();
            nextSeq = 1;
            highestSettled = 0;
            doneSent = 0;
            doneSaved = 0;
            resuming = false;
            think();
        }
    }

    /** Records what is still unanswered. */
    void finish() {
        connections.forEach(Connection::abandon);
    }

    /** Closes a connection, of which its shard hears after the delay. */
    void drop(Connection connection, long delayNanos) {
        drop(connection, delayNanos, random.nextInt(4) > 0);
    }

    private void drop(Connection connection, long delayNanos, boolean onPurpose) {
        if (connections.remove(connection)) {
            connection.close(delayNanos, onPurpose);
        }
        if (connection == main) {
            main = null;
            connectLater();
        }
    }

    void opened(Connection connection, long shardGeneration, long shardNextSeq, long shardDone, long offset) {
        checkState(
                generation == Opening.ANY_GENERATION || generation == shardGeneration,
                "%s opened in generation %s, not %s",
                name,
                shardGeneration,
                generation);
        generation = shardGeneration;
        checkState(
                connection.doneSavedBefore <= shardDone && shardDone <= doneSent && shardNextSeq <= nextSeq,
                "%s, whose done is between %s and %s, opened at done %s and next seq %s",
                name,
                connection.doneSavedBefore,
                doneSent,
                shardDone,
                shardNextSeq);
        if (resuming && connection == main) {
            checkState(shardNextSeq > highestSettled, "%s resumed at %s, which was answered", name, shardNextSeq);
            world.count("client resumes");
            noteSeeks(offset, shardNextSeq);
            resuming = false;
            pastGenerations.forEach(past -> ZombieClient.haunt(this, past));
            // Outcomes that are kept must be read again as they were, and a seq that is free may take another value.
            LongStream.range(Math.max(shardDone, doneSent) + 1, shardNextSeq).forEach(unsettled::add);
            unsettled.tailSet(shardNextSeq).forEach(this::drawItem);
            unsettled.forEach(seq -> send(connection, seq));
        }
    }

    void settled(long seq) {
        highestSettled = Math.max(highestSettled, seq);
        if (unsettled.remove(seq)) {
            world.settled++;
            world.onOutcome.run();
            think();
        }
    }

    void unknown(Connection connection, long seq) {
        if (connection == main && unsettled.contains(seq)) {
            send(connection, seq);
        }
    }

    void gone(long seq) {
        checkState(seq <= doneSent, "%s was told that %s is gone, though its done is %s", name, seq, doneSent);
    }

    void doneSaved(long seq) {
        doneSaved = Math.max(doneSaved, seq);
    }

    private void endLife() {
        life++;
        List.copyOf(connections).forEach(connection -> drop(connection, random.nextLong(10 * THINK_NANOS)));
    }

    private void connectLater() {
        world.clock.at(Math.max(world.clock.nanos(), awayUntilNanos) + random.nextLong(THINK_NANOS), () -> {
            main = open().orElse(null);
            if (main == null) {
                connectLater();
            }
        });
    }

    private Optional<Connection> open() {
        return world.shardOf(port.name()).someLeader().map(leader -> {
            var opening = new Opening(Opening.Kind.STREAM, resuming, generation, Opening.ANY_GENERATION, 0, seek);
            // A stream that goes on is opened without a commit, so a deposed leader can tell it what was true earlier.
            boolean mayHearThePast = !resuming
                    && generation != Opening.ANY_GENERATION
                    && !world.shardOf(port.name()).leader().equals(Optional.of(leader));
            Connection connection = new Connection(this, leader, opening, mayHearThePast ? 0 : doneSaved);
            connections.add(connection);
            if (!resuming) {
                unsettled.forEach(seq -> send(connection, seq));
            }
            return connection;
        });
    }

    private void think() {
        world.clock.after(random.nextLong(THINK_NANOS * Math.max(1, world.pace.scale() / 10)), () -> {
            while (operationsLeft > 0 && unsettled.size() < window) {
                operationsLeft--;
                long seq = newOperation();
                if (main != null && !resuming) {
                    send(main, seq);
                }
                if (trickles) {
                    think();
                    break;
                }
            }
        });
    }

    private long newOperation() {
        unsettled.add(nextSeq);
        drawItem(nextSeq);
        return nextSeq++;
    }

    private void drawItem(long seq) {
        if (port.operation() == Operation.PUT) {
            items.put(seq, world.newItem());
        }
    }

    private long drawTimeoutNanos() {
        return polls && random.nextBoolean() ? 0 : random.nextLong(2 * THINK_NANOS);
    }

    private void send(Connection connection, long seq) {
        doneSent = Math.max(doneSent, unsettled.first() - 1 - hoard);
        long timeoutNanos = impatient && world.timeoutsAllowed ? drawTimeoutNanos() : Session.NO_TIMEOUT;
        firstSentNanos.putIfAbsent(seq, world.clock.nanos());
        deadlinesNanos.put(
                seq, timeoutNanos == Session.NO_TIMEOUT ? Long.MAX_VALUE : world.clock.nanos() + timeoutNanos);
        connection.request(seq, items.get(seq), timeoutNanos, doneSent);
    }
}
