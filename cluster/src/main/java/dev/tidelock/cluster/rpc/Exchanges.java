package dev.tidelock.cluster.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Service;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.Loop;
import dev.tidelock.net.Transport;
import dev.tidelock.net.environment.Chance;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;

/**
 * What {@link Calls} are made of: requests and replies over one-way messages, with their ids, deadlines and
 * cancellation. A message is its kind, the call's id, the name's length, the name (in a request only) and the body. Any
 * thread may call it, and results complete on the loop.
 */
final class Exchanges {
    private static final byte REQUEST = 0;
    private static final byte ANSWER = 1;
    private static final byte FAILURE = 2;
    private static final byte CANCEL = 3;
    private static final String STOPPING = "this server is stopping";

    /** A call, and the server at its other end. */
    private record Key(String server, long id) {}

    private record Awaited(Key key, Duration timeout, long deadlineNanos, CompletableFuture<ByteString> result) {}

    private record Failure(ClusterException.Kind kind, String message) {}

    private final Transport transport;
    private final int channel;
    private final Loop loop;
    private final Loop.Alarm expiry;
    private final Map<String, Service.Handler> handlers = new ConcurrentHashMap<>();

    // Owned by the loop.
    private final Map<Key, Awaited> awaited = new HashMap<>();
    private final NavigableSet<Awaited> byDeadline = new TreeSet<>(Comparator.comparingLong(Awaited::deadlineNanos)
            .thenComparingLong(call -> call.key().id()));
    private final Map<Key, CompletableFuture<ByteString>> running = new HashMap<>();
    private boolean closed;

    /** Starts anywhere, so that nothing meant for an earlier run of this server matches. */
    private long lastId = Chance.secure().nextLong();

    Exchanges(Transport transport, int channel) {
        this.channel = channel;
        this.transport = transport;
        loop = transport.loop();
        expiry = loop.alarm(this::expire);
        transport.onMessage(channel, this::receive);
        transport.onPeerLost(this::lost);
    }

    void serve(String name, Service.Handler handler) {
        if (handlers.putIfAbsent(name, handler) != null) {
            throw new IllegalStateException("two calls between servers are named " + name);
        }
    }

    /** See {@link Service#call}. */
    CompletableFuture<ByteString> call(String server, String name, ByteString body, Duration timeout) {
        var result = new CompletableFuture<ByteString>();
        long deadlineNanos = loop.nowNanos() + timeout.toNanos();
        if (!onLoop(() -> ask(new Awaited(new Key(server, ++lastId), timeout, deadlineNanos, result), name, body))) {
            result.completeExceptionally(Waiting.unavailable(STOPPING));
        }
        return result;
    }

    void close() {
        onLoop(() -> {
            closed = true;
            expiry.close();
            List.copyOf(byDeadline).forEach(call -> fail(call, STOPPING));
        });
    }

    private void ask(Awaited call, String name, ByteString body) {
        if (closed) {
            fail(call, STOPPING);
            return;
        }
        try {
            send(call.key(), REQUEST, name, body);
        } catch (IllegalArgumentException tooLarge) {
            call.result().completeExceptionally(Waiting.failure(tooLarge));
            return;
        }
        awaited.put(call.key(), call);
        byDeadline.add(call);
        setExpiry();
        var _ = call.result().whenComplete((_, _) -> {
            if (call.result().isCancelled()) {
                onLoop(() -> withdraw(call));
            }
        });
    }

    private void withdraw(Awaited call) {
        if (forget(call)) {
            send(call.key(), CANCEL, "", ByteString.EMPTY);
        }
    }

    private boolean forget(Awaited call) {
        awaited.remove(call.key());
        boolean wasAwaited = byDeadline.remove(call);
        setExpiry();
        return wasAwaited;
    }

    private void fail(Awaited call, String reason) {
        forget(call);
        call.result()
                .completeExceptionally(
                        Waiting.unavailable("server " + call.key().server() + " cannot be reached: " + reason));
    }

    private void setExpiry() {
        expiry.set(byDeadline.isEmpty() ? Loop.NEVER : byDeadline.first().deadlineNanos());
    }

    private void expire() {
        while (!byDeadline.isEmpty() && byDeadline.first().deadlineNanos() <= loop.nowNanos()) {
            Awaited call = byDeadline.first();
            withdraw(call);
            fail(call, "it did not answer in " + call.timeout().toMillis() + " ms");
        }
        setExpiry();
    }

    private void lost(String server) {
        String reason = transport.whyLost(server);
        byDeadline.stream()
                .filter(call -> call.key().server().equals(server))
                .toList()
                .forEach(call -> fail(call, reason));
        running.keySet().stream()
                .filter(key -> key.server().equals(server))
                .toList()
                .forEach(this::cancel);
    }

    private void receive(String from, byte[] message) {
        ByteBuffer fields = ByteBuffer.wrap(message);
        byte kind = fields.get();
        var key = new Key(from, fields.getLong());
        byte[] name = new byte[fields.get()];
        fields.get(name);
        ByteString body = UnsafeByteOperations.unsafeWrap(message, fields.position(), fields.remaining());
        switch (kind) {
            case REQUEST -> answer(key, new String(name, StandardCharsets.UTF_8), body);
            case CANCEL -> cancel(key);
            default -> answered(key, kind, body);
        }
    }

    private void answered(Key key, byte kind, ByteString body) {
        Awaited call = awaited.get(key);
        if (call == null) {
            return;
        }
        if (kind == ANSWER) {
            call.result().complete(body);
        } else {
            Failure failure = Codec.read(body, Failure.class);
            call.result().completeExceptionally(new ClusterException(failure.kind(), failure.message()));
        }
        forget(call);
    }

    private void answer(Key key, String name, ByteString request) {
        CompletableFuture<ByteString> result = start(name, key.server(), request);
        running.put(key, result);
        var _ = result.whenComplete((reply, thrown) -> onLoop(() -> {
            if (running.remove(key) == null) {
                return;
            }
            if (thrown != null) {
                refuse(key, thrown);
                return;
            }
            try {
                send(key, ANSWER, "", reply);
            } catch (IllegalArgumentException tooLarge) {
                refuse(key, tooLarge);
            }
        }));
    }

    private CompletableFuture<ByteString> start(String name, String from, ByteString request) {
        Service.Handler handler = handlers.get(name);
        if (handler == null) {
            return CompletableFuture.failedFuture(
                    Waiting.unavailable("server " + transport.serverId() + " is still starting"));
        }
        try {
            return handler.handle(from, request);
        } catch (ClusterException | RejectedExecutionException e) {
            return CompletableFuture.failedFuture(e);
        } catch (RuntimeException e) {
            Bugs.report("Could not answer a call from " + from, e);
            return CompletableFuture.failedFuture(e);
        }
    }

    private void refuse(Key key, Throwable thrown) {
        ClusterException failure = Waiting.failure(thrown);
        send(key, FAILURE, "", Codec.write(new Failure(failure.kind(), String.valueOf(failure.getMessage()))));
    }

    /** The caller may not have noticed a lost connection, so it is still answered. */
    private void cancel(Key key) {
        CompletableFuture<ByteString> result = running.get(key);
        if (result != null) {
            result.cancel(false);
        }
    }

    private void send(Key key, byte kind, String name, ByteString body) {
        byte[] label = name.getBytes(StandardCharsets.UTF_8);
        ByteBuffer head = ByteBuffer.allocate(2 + Long.BYTES + label.length);
        head.put(kind).putLong(key.id()).put((byte) label.length).put(label);
        transport.send(
                key.server(),
                channel,
                UnsafeByteOperations.unsafeWrap(head.array()).concat(body));
    }

    /** False if the loop has ended. */
    private boolean onLoop(Runnable task) {
        try {
            loop.execute(task);
            return true;
        } catch (RejectedExecutionException stopped) {
            return false;
        }
    }
}
