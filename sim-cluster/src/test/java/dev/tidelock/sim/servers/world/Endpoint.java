package dev.tidelock.sim.servers.world;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import com.google.protobuf.ByteString;
import dev.tidelock.net.Greeting;
import dev.tidelock.net.Levels;
import dev.tidelock.net.Loop;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import dev.tidelock.net.WakingClock;
import dev.tidelock.sim.machine.Bell;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One process's loop and transport. It keeps the real one's promises and times: one connection to each peer, order only within
 * a channel, and word of each connection that ends. It has no relays.
 */
final class Endpoint implements Transport, Loop {
    private static final long SUSPECT_AFTER_NANOS = 400 * MILLISECOND;
    private static final long HANG_UP_AFTER_NANOS = 1200 * MILLISECOND;
    private static final long DIAL_TIMEOUT_NANOS = 1000 * MILLISECOND;

    @SuppressWarnings("ArrayRecordComponent") // Handlers take arrays, and frames are never compared.
    private record Frame(int channel, byte[] bytes) {}

    final List<LongConsumer> tickListeners = new ArrayList<>();
    private final World world;
    private final Network network;
    private final Program program;
    private final Lane loop;
    private final String id;
    private final String address;
    private final Map<String, Peer> peers = new TreeMap<>();
    private final Map<Integer, MessageHandler> handlers = new HashMap<>();
    private final List<Consumer<String>> lossListeners = new ArrayList<>();
    private final List<Consumer<Greeting>> strangerListeners = new ArrayList<>();
    private final List<IntConsumer> levelListeners = new ArrayList<>();
    private String clusterId;
    private Levels levels;
    private boolean closed;

    Endpoint(World world, Network network, Program program, TransportOptions options) {
        this.world = world;
        this.network = network;
        this.program = program;
        loop = new Lane(program, "loop");
        id = options.serverId();
        address = Objects.requireNonNullElse(options.advertisedAddress(), id + ":0");
        clusterId = options.clusterId();
        levels = options.levels();
        network.listen(this);
    }

    /** Another server, and this one's end of the connection to it. */
    private final class Peer {
        final String name;
        final List<Frame> outbox = new ArrayList<>();

        @Nullable
        String bookAddress;

        @Nullable
        String knownAddress;

        @Nullable
        Socket socket;

        @Nullable
        Object dial;

        long nextDialNanos;
        String whyLost = "";

        Peer(String name) {
            this.name = name;
        }

        void send(Frame frame) {
            if (socket != null) {
                socket.write(frame);
                return;
            }
            outbox.add(frame);
            if (dial == null) {
                Object attempt = new Object();
                dial = attempt;
                program.later(nextDialNanos - nowNanos(), () -> dial(attempt));
            }
        }

        private void dial(Object attempt) {
            String target = bookAddress != null ? bookAddress : knownAddress;
            Consumer<String> failed = why -> {
                if (attempt.equals(dial)) {
                    lose(why);
                }
            };
            if (target == null) {
                failed.accept("its address is not known");
                return;
            }
            greet(target, DIAL_TIMEOUT_NANOS, failed, other -> {
                String objection =
                        other.id.equals(name) ? objection(other) : "server " + other.id + " answers at its address";
                if (objection != null) {
                    failed.accept(objection);
                } else if (attempt.equals(dial)) {
                    var near = new Socket(this);
                    Socket far = other.new Socket(other.peer(id));
                    near.join(far);
                    far.join(near);
                }
            });
        }

        void lose(String reason) {
            Socket ended = socket;
            socket = null;
            dial = null;
            outbox.clear();
            whyLost = reason;
            nextDialNanos = (nowNanos() / WakingClock.TICK_NANOS + 1) * WakingClock.TICK_NANOS;
            if (ended != null) {
                ended.hangUp();
            }
            if (!closed) {
                execute(() -> lossListeners.forEach(listener -> listener.accept(name)));
            }
        }
    }

    /** One end of a connection. */
    private final class Socket {
        final Peer peer;
        final Endpoint owner = Endpoint.this;
        final Map<Integer, Long> lastArrivalNanos = new HashMap<>();
        Socket far = this;
        long heardNanos = nowNanos();
        boolean awaitsAnswer;

        Socket(Peer peer) {
            this.peer = peer;
        }

        void join(Socket other) {
            if (peer.socket != null) {
                peer.lose("it has connected anew");
            }
            far = other;
            peer.socket = this;
            peer.dial = null;
            peer.knownAddress = other.owner.address;
            peer.outbox.forEach(this::write);
            peer.outbox.clear();
        }

        boolean isOpen() {
            return equals(peer.socket) && !closed && !program.isDead();
        }

        void write(Frame frame) {
            awaitsAnswer = true;
            long arrivalNanos = lastArrivalNanos.merge(
                    frame.channel(), nowNanos() + network.delayNanos(address, far.owner.address), Math::max);
            world.clock.at(arrivalNanos, () -> far.read(frame));
        }

        void read(Frame frame) {
            execute(() -> {
                String objection = isOpen() ? objection(far.owner) : null;
                if (objection != null) {
                    peer.lose(objection);
                } else if (isOpen()) {
                    heardNanos = nowNanos();
                    dispatch(peer.name, frame);
                }
            });
        }

        /** What is still on its way when the other end hears of this is lost. */
        void hangUp() {
            world.clock.after(network.delayNanos(address, far.owner.address), far::hearHangUp);
        }

        void hearHangUp() {
            execute(() -> {
                if (isOpen()) {
                    peer.lose("it closed the connection");
                }
            });
        }

        /** Stands for the receipts. A pause of this server's own puts suspicion off. */
        void tick() {
            if (!program.isRunning()) {
                heardNanos += WakingClock.TICK_NANOS;
            } else if (far.isOpen() && far.owner.program.isRunning() && isInReach(far.owner.address)) {
                heardNanos = nowNanos();
                awaitsAnswer = false;
            } else if (awaitsAnswer && nowNanos() - heardNanos > HANG_UP_AFTER_NANOS) {
                peer.lose("the connection fell silent");
            }
        }
    }

    private boolean isInReach(String target) {
        return network.cutNanos(address, target) + network.cutNanos(target, address) == 0;
    }

    /** Exchanges hellos with whoever listens at the address. */
    private void greet(String target, long timeoutNanos, Consumer<String> failed, Consumer<Endpoint> greeted) {
        long roundTripNanos = network.delayNanos(address, target) + network.delayNanos(target, address);
        program.later(
                Math.min(roundTripNanos, timeoutNanos),
                () -> execute(() -> {
                    Endpoint other = network.at(target);
                    if (closed) {
                        failed.accept("this server is stopping");
                    } else if (roundTripNanos >= timeoutNanos) {
                        failed.accept("it did not answer in time");
                    } else if (other == null || other.closed) {
                        failed.accept("connection refused");
                    } else if (!other.program.isRunning()) {
                        program.later(
                                timeoutNanos - roundTripNanos,
                                () -> execute(() -> failed.accept("it did not answer in time")));
                    } else {
                        hearHello(other);
                        other.hearHello(this);
                        if (!other.sharesCluster(this)) {
                            var stranger = new Greeting(clusterId, id, levels);
                            other.execute(() -> other.strangerListeners.forEach(listener -> listener.accept(stranger)));
                        }
                        greeted.accept(other);
                    }
                }));
    }

    private void hearHello(Endpoint other) {
        if (!other.clusterId.isEmpty() && sharesCluster(other) && !levels.canRead(other.levels)) {
            int level = other.levels.required();
            execute(() -> levelListeners.forEach(listener -> listener.accept(level)));
        }
    }

    private boolean sharesCluster(Endpoint other) {
        return clusterId.isEmpty() || other.clusterId.isEmpty() || clusterId.equals(other.clusterId);
    }

    private @Nullable String objection(Endpoint other) {
        if (!sharesCluster(other)) {
            return "it belongs to cluster " + other.clusterId + ", not " + clusterId;
        }
        return levels.canRead(other.levels) && other.levels.canRead(levels)
                ? null
                : "one of the two cannot read the other's formats";
    }

    private void dispatch(String from, Frame frame) {
        MessageHandler handler = handlers.get(frame.channel());
        if (handler != null) {
            handler.handle(from, frame.bytes());
        }
    }

    private Peer peer(String name) {
        return peers.computeIfAbsent(name, Peer::new);
    }

    void tick() {
        if (closed || program.isDead()) {
            return;
        }
        for (Peer peer : peers.values()) {
            if (peer.socket != null) {
                peer.socket.tick();
            }
        }
        if (program.isRunning()) {
            long dueNanos = nowNanos();
            execute(() -> tickListeners.forEach(listener -> listener.accept(nowNanos() - dueNanos)));
        }
    }

    @Override
    public void send(String peer, int channel, ByteString message) {
        if (closed || program.isDead()) {
            return;
        }
        var frame = new Frame(channel, message.toByteArray());
        world.digest(Arrays.hashCode(frame.bytes()));
        execute(() -> {
            if (peer.equals(id)) {
                dispatch(id, frame);
            } else {
                peer(peer).send(frame);
            }
        });
    }

    @Override
    public CompletableFuture<String> identify(String target, Duration timeout) {
        var result = new CompletableFuture<String>();
        Consumer<String> failed = why -> result.completeExceptionally(new IOException(target + ": " + why));
        greet(target, timeout.toNanos(), failed, other -> {
            String objection = objection(other);
            if (objection == null) {
                setAddress(other.id, target);
                result.complete(other.id);
            } else {
                failed.accept(objection);
            }
        });
        return result;
    }

    @Override
    public CompletableFuture<Boolean> isListening(String target, Duration timeout) {
        Endpoint other = network.at(target);
        return CompletableFuture.completedFuture(
                other != null && !other.closed && !other.program.isDead() && isInReach(target));
    }

    @Override
    public CompletableFuture<Greeting> inquire(String target, Duration timeout) {
        var result = new CompletableFuture<Greeting>();
        greet(
                target,
                timeout.toNanos(),
                why -> result.completeExceptionally(new IOException(target + ": " + why)),
                other -> result.complete(new Greeting(other.clusterId, other.id, other.levels)));
        return result;
    }

    @Override
    public long suspectedFromNanos(String peer) {
        Socket socket = peer(peer).socket;
        return socket == null ? 0 : socket.heardNanos + SUSPECT_AFTER_NANOS;
    }

    @Override
    public void disconnect(String peer, String reason) {
        execute(() -> peer(peer).lose(reason));
    }

    /** The kernel does the same for a process that has died. */
    @Override
    public void close() {
        closed = true;
        peers.values().forEach(peer -> peer.lose("this server is stopping"));
    }

    @Override
    public String whyLost(String peer) {
        return peer(peer).whyLost;
    }

    @Override
    public void setAddress(String peer, String target) {
        peer(peer).bookAddress = target;
    }

    @Override
    public String address() {
        return address;
    }

    @Override
    public String serverId() {
        return id;
    }

    @Override
    public void setClusterId(String next) {
        clusterId = next;
    }

    @Override
    public Levels levels() {
        return levels;
    }

    @Override
    public void requireLevel(int level) {
        levels = levels.requiring(level);
    }

    @Override
    public void onLaterLevel(IntConsumer listener) {
        levelListeners.add(listener);
    }

    @Override
    public void onStranger(Consumer<Greeting> listener) {
        strangerListeners.add(listener);
    }

    @Override
    public void onMessage(int channel, MessageHandler handler) {
        handlers.put(channel, handler);
    }

    @Override
    public void onPeerLost(Consumer<String> listener) {
        lossListeners.add(listener);
    }

    @Override
    public Loop loop() {
        return this;
    }

    @Override
    public long nowNanos() {
        return world.clock.nanos();
    }

    @Override
    public void execute(Runnable task) {
        if (!program.isDead()) {
            loop.execute(task);
        }
    }

    @Override
    public void atEndOfCycle(Runnable task) {
        execute(task);
    }

    @Override
    public Alarm alarm(Runnable action) {
        return new Bell(world.clock, program::isDead, () -> execute(action));
    }

    @Override
    public Executor strand() {
        return new Lane(program, "strand");
    }
}
