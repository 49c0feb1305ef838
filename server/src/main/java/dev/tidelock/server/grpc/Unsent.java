package dev.tidelock.server.grpc;

import dev.tidelock.client.proto.Response;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The responses that one stream has yet to encode. Values cost nothing here, since the shard keeps them anyway. But a
 * request of a few bytes can get 65,536 refusals or rejections, so those count against a budget for the whole server. It
 * belongs to the stream's thread.
 */
final class Unsent {
    private static final int ANSWER_BYTES = 128;
    private static final int FREE_BYTES = 16 << 10;

    /** What a server's streams share. Past it, those are shed that have gone longest without sending. */
    static final class Budget {
        private final SequencedMap<Unsent, Long> longestStalledFirst = new LinkedHashMap<>();
        private final long limitBytes;
        private long usedBytes;

        Budget(long heapBytes) {
            limitBytes = heapBytes / 16;
        }

        private synchronized void count(Unsent stream, long bytes) {
            long before = longestStalledFirst.getOrDefault(stream, 0L);
            if (bytes < before) {
                longestStalledFirst.remove(stream);
            }
            if (stream.wasShed) {
                return;
            }
            usedBytes += bytes - before;
            if (bytes > 0) {
                longestStalledFirst.put(stream, bytes);
            }
            while (usedBytes > limitBytes && longestStalledFirst.size() > 1) {
                Map.Entry<Unsent, Long> stalled = longestStalledFirst.pollFirstEntry();
                usedBytes -= stalled.getValue();
                stalled.getKey().wasShed = true;
                stalled.getKey().shed.run();
            }
        }
    }

    private final Budget budget;
    private final Runnable shed;
    private final ArrayDeque<Response> responses = new ArrayDeque<>(2);
    private long bytes;

    // Guarded by the budget.
    private boolean wasShed;

    /** {@code shed} is run on any thread, must not block, and must have the stream ended. */
    Unsent(Budget budget, Runnable shed) {
        this.budget = budget;
        this.shed = shed;
    }

    boolean isEmpty() {
        return responses.isEmpty();
    }

    Response first() {
        return responses.element();
    }

    void add(Response response) {
        responses.add(response);
        count(bytes + cost(response));
    }

    Response remove() {
        Response response = responses.remove();
        count(bytes - cost(response));
        return response;
    }

    void clear() {
        responses.clear();
        count(0);
    }

    private static long cost(Response response) {
        return (long) ANSWER_BYTES * response.getNotCompletedCount();
    }

    private void count(long nowBytes) {
        boolean matters = nowBytes != bytes && Math.max(nowBytes, bytes) > FREE_BYTES;
        bytes = nowBytes;
        if (matters) {
            budget.count(this, Math.max(0, nowBytes - FREE_BYTES));
        }
    }
}
