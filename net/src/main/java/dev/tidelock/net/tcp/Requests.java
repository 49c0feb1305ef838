package dev.tidelock.net.tcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Requests to one peer that await their replies. Ids count up from a random start, so that a reply meant for an
 * earlier run of this server, such as a vote, matches nothing.
 */
final class Requests {
    private static final SecureRandom RANDOM = new SecureRandom();

    private final String serverId;
    private final EventLoop loop;
    private final AtomicLong nextId = new AtomicLong(RANDOM.nextLong());
    private final Map<Long, CompletableFuture<byte[]>> waiting = new ConcurrentHashMap<>();

    Requests(String serverId, EventLoop loop) {
        this.serverId = serverId;
        this.loop = loop;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The clean-up cannot fail.
    long register(CompletableFuture<byte[]> reply, Duration timeout) {
        long id = nextId.getAndIncrement();
        waiting.put(id, reply);
        Runnable expire = () -> reply.completeExceptionally(
                new TimeoutException("server " + serverId + " did not answer in " + timeout.toMillis() + " ms"));
        try {
            var timer = loop.schedule(expire, timeout.toNanos(), TimeUnit.NANOSECONDS);
            reply.whenComplete((_, _) -> {
                waiting.remove(id);
                timer.cancel(false);
            });
        } catch (RejectedExecutionException closed) {
            waiting.remove(id);
            fail(reply, "this server is stopping");
        }
        return id;
    }

    void answer(Frame frame) {
        CompletableFuture<byte[]> reply = waiting.get(frame.requestId());
        if (reply == null) {
            return;
        }
        if (frame.kind() == Frame.Kind.REPLY) {
            reply.complete(frame.array());
        } else {
            reply.completeExceptionally(new IOException(new String(frame.array(), UTF_8)));
        }
    }

    void failAll(String reason) {
        waiting.values().forEach(reply -> fail(reply, reason));
    }

    private void fail(CompletableFuture<byte[]> reply, String reason) {
        reply.completeExceptionally(new IOException("cannot reach server " + serverId + ": " + reason));
    }
}
