package dev.tidelock.server.grpc;

import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.ports.PortResponse;
import java.util.ArrayDeque;

/**
 * The responses that one stream has yet to encode. Values cost nothing here, since the shard keeps them anyway. But a
 * request of a few bytes can get 65,536 refusals or rejections, so those count towards the pool of answers. It
 * belongs to the stream's thread.
 */
final class Unsent {
    private static final int ANSWER_BYTES = 128;
    private static final int FREE_BYTES = 16 << 10;

    private final SharedPool.Claim claim;
    private final ArrayDeque<PortResponse> responses = new ArrayDeque<>(2);
    private long bytes;

    /** {@code onEvicted} is run on any thread, must not block, and must have the stream ended. */
    Unsent(SharedPool answers, Runnable onEvicted) {
        claim = answers.new Claim(onEvicted) {
            // These answers cannot be held back, so past the limit any wait is too long.
            @Override
            protected long stalledSinceNanos(long sinceNanos, long nowNanos, SharedPool.Claim rival) {
                return answers.usedBytes() > answers.limitBytes()
                        ? sinceNanos
                        : super.stalledSinceNanos(sinceNanos, nowNanos, rival);
            }
        };
    }

    boolean isEmpty() {
        return responses.isEmpty();
    }

    PortResponse first() {
        return responses.element();
    }

    void add(PortResponse response) {
        responses.add(response);
        count(bytes + cost(response));
    }

    PortResponse remove() {
        PortResponse response = responses.remove();
        count(bytes - cost(response));
        return response;
    }

    void clear() {
        responses.clear();
        count(0);
    }

    private static long cost(PortResponse response) {
        return (long) ANSWER_BYTES * response.rest().getNotCompletedCount();
    }

    private void count(long nowBytes) {
        if (nowBytes > FREE_BYTES && nowBytes != bytes) {
            claim.hold(nowBytes - FREE_BYTES);
            if (nowBytes < bytes || bytes <= FREE_BYTES) {
                claim.awaitClient();
            }
        } else if (nowBytes <= FREE_BYTES && bytes > FREE_BYTES) {
            claim.release();
        }
        bytes = nowBytes;
    }
}
