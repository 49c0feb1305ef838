package dev.tidelock.sim.raft;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.net.Loop;
import dev.tidelock.net.Messenger;
import dev.tidelock.replication.raft.Envelope;
import dev.tidelock.replication.raft.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Loses and delays messages, and keeps their order only within a channel. A message may outlive its sender, and reach
 * its receiver's next process.
 */
final class Network {
    /** One direction between two servers. */
    static final class Link {
        private final Map<Integer, Long> lastArrivalNanos = new HashMap<>();
        long cutUntilNanos;

        /** Until then messages are lost, but the failure detector is content. */
        long muteUntilNanos;

        /** Until then messages wait. */
        long heldUntilNanos;
    }

    private final World world;
    private final Map<List<String>, Link> links = new HashMap<>();
    private long digest;

    Network(World world) {
        this.world = world;
    }

    /** Of every message and its time. */
    long digest() {
        return digest;
    }

    Link link(Server from, Server to) {
        return links.computeIfAbsent(List.of(from.id, to.id), _ -> new Link());
    }

    /** Cuts these servers off from the others, both ways. */
    void split(List<Server> side, long untilNanos) {
        for (Server from : world.servers.values()) {
            for (Server to : world.servers.values()) {
                if (side.contains(from) != side.contains(to)) {
                    link(from, to).cutUntilNanos = untilNanos;
                }
            }
        }
    }

    /** Stands for the transport's signs of life. */
    void ping() {
        for (Server from : world.servers.values()) {
            for (Server to : world.servers.values()) {
                if (from.threads().isRunning() && world.clock.nanos() >= link(from, to).cutUntilNanos) {
                    to.endpoint().hear(from.id);
                }
            }
        }
    }

    private void carry(Server from, Server to, int channel, byte[] bytes) {
        Envelope envelope = Envelope.decode(bytes);
        Link link = link(from, to);
        long now = world.clock.nanos();
        // A reason may name a chunk's draft, whose number counts those of all runs in this JVM.
        int content = envelope.message() instanceof Message.Absent absent
                ? Long.hashCode(absent.nonce())
                : Arrays.hashCode(bytes);
        digest = (31 * digest + now) * 31 + content;
        boolean lost = now < Math.max(link.cutUntilNanos, link.muteUntilNanos)
                || (world.stormy && world.chance(world.mix.loss));
        world.trace(() -> from + (lost ? " -x " : " -> ") + to + " " + envelope.groupId() + " " + envelope.message());
        if (!lost) {
            long delayNanos =
                    world.span(world.stormy && world.chance(world.mix.lateness) ? 2000 : world.mix.linkMillis);
            long arrivalNanos =
                    link.lastArrivalNanos.merge(channel, Math.max(now, link.heldUntilNanos) + delayNanos, Math::max);
            world.clock.at(arrivalNanos, () -> to.endpoint().receive(from.id, channel, bytes));
        }
        Copy sender = from.copies.get(envelope.groupId());
        if (sender != null && envelope.message() instanceof Message.Ballot ballot && ballot.granted()) {
            sender.checkHasChunks("votes");
        }
        requireNonNull(world.groups.get(envelope.groupId())).referee.overhear(from, to, envelope.message());
    }

    /** One process's end of the network. */
    final class Endpoint implements Messenger {
        private final Server server;
        private final Threads threads;
        private final long startedNanos = world.clock.nanos();
        private final Map<Integer, MessageHandler> handlers = new HashMap<>();
        private final List<Consumer<String>> listeners = new ArrayList<>();
        private final Map<String, Long> suspectedNanos = new HashMap<>();

        Endpoint(Server server, Threads threads) {
            this.server = server;
            this.threads = threads;
        }

        /** The connection has closed, whether or not the peer has failed. */
        void lose(String peer) {
            threads.execute(() -> {
                suspectedNanos.put(peer, threads.nowNanos());
                listeners.forEach(listener -> listener.accept(peer));
            });
        }

        private void hear(String peer) {
            suspectedNanos.put(peer, threads.nowNanos() + world.mix.suspicionMillis * MILLISECOND);
        }

        private void receive(String from, int channel, byte[] bytes) {
            threads.execute(() -> {
                hear(from);
                handlers.getOrDefault(channel, (_, _) -> {}).handle(from, bytes);
            });
        }

        @Override
        public long suspectedFromNanos(String peer) {
            return suspectedNanos.getOrDefault(peer, startedNanos + world.mix.suspicionMillis * MILLISECOND);
        }

        @Override
        public String serverId() {
            return server.id;
        }

        @Override
        public Loop loop() {
            return threads;
        }

        @Override
        public void send(String peer, int channel, ByteString message) {
            threads.handOn(
                    () -> carry(server, requireNonNull(world.servers.get(peer)), channel, message.toByteArray()));
        }

        @Override
        public void onMessage(int channel, MessageHandler handler) {
            handlers.put(channel, handler);
        }

        @Override
        public void onPeerLost(Consumer<String> listener) {
            listeners.add(listener);
        }
    }
}
