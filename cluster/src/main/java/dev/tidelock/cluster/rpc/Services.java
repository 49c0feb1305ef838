package dev.tidelock.cluster.rpc;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Service;
import dev.tidelock.net.Transport;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Named requests over one transport channel. A request is a call id, the name's length, the name and the body. A reply
 * is a status byte and then the body, or the failure's kind and message.
 */
public final class Services {
    private static final byte ANSWERED = 0;
    private static final byte FAILED = 1;

    private record Call(String from, long id) {}

    private record Failure(ClusterException.Kind kind, String message) {}

    private final Transport transport;
    private final Map<String, Service.Handler> handlers = new ConcurrentHashMap<>();
    private final Map<Call, CompletableFuture<ByteString>> running = new ConcurrentHashMap<>();
    // Starts anywhere, so that a restarted server does not cancel a call of its earlier life.
    private final AtomicLong lastId = new AtomicLong(ThreadLocalRandom.current().nextLong());

    public Services(Transport transport) {
        this.transport = transport;
        transport.onRequest(Channels.CALLS, this::answer);
        transport.onMessage(Channels.CANCELS, (from, id) -> cancel(new Call(from, Longs.fromByteArray(id))));
        transport.onPeerLost(server -> running.keySet().stream()
                .filter(call -> call.from().equals(server))
                .forEach(this::cancel));
    }

    public Service serve(String name, Service.Handler handler) {
        handlers.put(name, handler);
        return (server, request, timeout) -> call(server, name, request, timeout);
    }

    CompletableFuture<ByteString> call(String server, String name, ByteString body, Duration timeout) {
        long id = lastId.incrementAndGet();
        byte[] label = name.getBytes(StandardCharsets.UTF_8);
        ByteBuffer request = ByteBuffer.allocate(Long.BYTES + 1 + label.length + body.size());
        body.copyTo(request.putLong(id).put((byte) label.length).put(label));

        CompletableFuture<ByteString> result = new CompletableFuture<>();
        var _ = transport
                .request(server, Channels.CALLS, request.array(), timeout)
                .whenComplete((reply, thrown) -> {
                    if (thrown != null) {
                        result.completeExceptionally(Waiting.unavailable("server " + server + " cannot be reached: "
                                + Waiting.failure(thrown).getMessage()));
                        return;
                    }
                    ByteString content = UnsafeByteOperations.unsafeWrap(reply, 1, reply.length - 1);
                    if (reply[0] == ANSWERED) {
                        result.complete(content);
                    } else {
                        Failure failure = Codec.read(content, Failure.class);
                        result.completeExceptionally(new ClusterException(failure.kind(), failure.message()));
                    }
                });
        var _ = result.whenComplete((_, _) -> {
            if (result.isCancelled()) {
                transport.send(server, Channels.CANCELS, Longs.toByteArray(id));
            }
        });
        return result;
    }

    private CompletableFuture<byte[]> answer(String from, byte[] request) {
        ByteBuffer header = ByteBuffer.wrap(request);
        Call call = new Call(from, header.getLong());
        byte[] label = new byte[header.get()];
        header.get(label);
        ByteString body = UnsafeByteOperations.unsafeWrap(request, header.position(), header.remaining());

        CompletableFuture<ByteString> result = start(new String(label, StandardCharsets.UTF_8), from, body);
        running.put(call, result);
        return result.handle((reply, thrown) -> {
            running.remove(call);
            if (thrown == null) {
                return tagged(ANSWERED, reply);
            }
            ClusterException failure = Waiting.failure(thrown);
            return tagged(FAILED, Codec.write(new Failure(failure.kind(), String.valueOf(failure.getMessage()))));
        });
    }

    private CompletableFuture<ByteString> start(String name, String from, ByteString body) {
        Service.Handler handler = handlers.get(name);
        if (handler == null) {
            return CompletableFuture.failedFuture(
                    Waiting.unavailable("server " + transport.serverId() + " is still starting"));
        }
        try {
            return handler.handle(from, body);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void cancel(Call call) {
        CompletableFuture<ByteString> result = running.get(call);
        if (result != null) {
            result.cancel(false);
        }
    }

    private static byte[] tagged(byte status, ByteString body) {
        byte[] reply = new byte[1 + body.size()];
        reply[0] = status;
        body.copyTo(reply, 1);
        return reply;
    }
}
