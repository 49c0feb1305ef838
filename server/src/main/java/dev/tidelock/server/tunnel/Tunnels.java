package dev.tidelock.server.tunnel;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.Service;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.server.api.Network;
import io.netty.util.concurrent.EventExecutor;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Opens and accepts the {@link Tunnel}s through which servers relay clients' streams. Any thread.
 *
 * <p>Each message is one call between the servers: its kind, the tunnel's id and a body. The call that opens a tunnel
 * stays unanswered for as long as that lives, so a lost connection ends it on both sides.
 */
public final class Tunnels {
    /** The failure detector ends the calls to a silent server. */
    static final Duration NO_TIMEOUT = Duration.ofDays(10_000);

    static final byte DATA = 1;
    static final byte CREDIT = 2;
    static final byte END = 3;

    private static final byte OPEN = 0;
    private static final int HEAD_BYTES = 1 + Long.BYTES;

    private record Key(String server, long id) {}

    private final MemoryPlan plan = MemoryPlan.ofServer();
    private final Map<Key, Tunnel> open = new ConcurrentHashMap<>();
    private final Map<String, SendQueue> queues = new ConcurrentHashMap<>();
    private final Network network;
    private final Service service;
    private volatile BiConsumer<Tunnel, ByteString> acceptor = (tunnel, _) -> tunnel.close(Tunnel.Ending.OTHERWISE);

    public Tunnels(Network network, Function<Service.Handler, Service> services) {
        this.network = network;
        service = services.apply(this::receive);
    }

    /** For a listener that has no other server behind it. */
    public static Tunnels none(Network network) {
        return new Tunnels(network, _ -> (_, _, _) -> CompletableFuture.completedFuture(ByteString.EMPTY));
    }

    /** Sets who gets each tunnel that another server opens, with its greeting, on its thread. */
    public void onAccept(BiConsumer<Tunnel, ByteString> action) {
        acceptor = action;
    }

    /** Call it on {@code thread}. This end writes requests and reads responses. */
    public Tunnel open(String server, ByteString greeting, EventExecutor thread) {
        var key = new Key(server, ThreadLocalRandom.current().nextLong());
        var life = new CompletableFuture<ByteString>();
        var tunnel = new Tunnel(queueTo(server), key.id(), life, thread, plan.answers, plan.requests);
        keep(key, tunnel, life);
        CompletableFuture<ByteString> call = service.call(server, message(OPEN, key.id(), greeting), NO_TIMEOUT);
        // On the thread, so that it follows the messages which came before it.
        var _ = call.whenCompleteAsync((_, _) -> life.cancel(false), thread);
        var _ = life.whenComplete((_, _) -> call.cancel(false));
        return tunnel;
    }

    static ByteString message(byte kind, long id, ByteString body) {
        return ByteString.copyFrom(
                        ByteBuffer.allocate(HEAD_BYTES).put(kind).putLong(id).array())
                .concat(body);
    }

    static ByteString message(byte kind, long id, int number) {
        return message(kind, id, ByteString.copyFrom(Ints.toByteArray(number)));
    }

    private CompletableFuture<ByteString> receive(String from, ByteString message) {
        ByteBuffer head = message.substring(0, HEAD_BYTES).asReadOnlyByteBuffer();
        byte kind = head.get();
        var key = new Key(from, head.getLong());
        ByteString body = message.substring(HEAD_BYTES);
        if (kind == OPEN) {
            return accept(key, body);
        }
        Tunnel tunnel = open.get(key);
        if (tunnel != null) {
            tunnel.thread.execute(() -> deliver(tunnel, kind, body));
        }
        return CompletableFuture.completedFuture(ByteString.EMPTY);
    }

    private static void deliver(Tunnel tunnel, byte kind, ByteString body) {
        switch (kind) {
            case DATA -> tunnel.received(body);
            case CREDIT -> tunnel.credited(body.asReadOnlyByteBuffer().getInt());
            default ->
                tunnel.closedByPeer(
                        body.asReadOnlyByteBuffer().getInt() == 1 ? Tunnel.Ending.BY_CLIENT : Tunnel.Ending.OTHERWISE);
        }
    }

    private CompletableFuture<ByteString> accept(Key key, ByteString greeting) {
        var life = new CompletableFuture<ByteString>();
        EventExecutor thread = network.threadFor(key.id());
        var tunnel = new Tunnel(queueTo(key.server()), key.id(), life, thread, plan.requests, plan.answers);
        thread.execute(() -> acceptor.accept(tunnel, greeting));
        keep(key, tunnel, life);
        return life;
    }

    private void keep(Key key, Tunnel tunnel, CompletableFuture<ByteString> life) {
        open.put(key, tunnel);
        var _ = life.whenComplete((_, _) -> {
            open.remove(key);
            queueTo(key.server()).purge();
            tunnel.thread.execute(tunnel::lifeEnded);
        });
    }

    private SendQueue queueTo(String server) {
        return queues.computeIfAbsent(server, _ -> new SendQueue(server, service));
    }
}
