package dev.tidelock.server.grpc;

import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Response;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that one stream's unanswered puts hold, counted against a budget for the whole server. A shard limits
 * each connector, but many connectors together could still fill the heap. It belongs to the stream's thread.
 */
final class WaitingPuts {
    /** A stream may always have this much, so that blocked connectors cannot stop the others. */
    static final long ASSURED_BYTES = 256 << 10;

    /** What a server's streams share. */
    record Budget(long limitBytes, AtomicLong usedBytes) {
        /** More would add nothing to throughput, and every collection would have to copy it. */
        private static final long MAX_BYTES = 128 << 20;

        static Budget forHeap(long heapBytes) {
            return new Budget(Math.min(heapBytes / 16, MAX_BYTES), new AtomicLong());
        }
    }

    private final Budget budget;
    private final NavigableMap<Long, Long> bytesByLastSeq = new TreeMap<>();
    private long bytes;

    WaitingPuts(Budget budget) {
        this.budget = budget;
    }

    /** Counts a request's puts until the last of them is answered. */
    void add(long lastSeq, long requestBytes) {
        bytesByLastSeq.merge(lastSeq, requestBytes, Long::sum);
        change(requestBytes);
    }

    void answered(Response response) {
        if (bytes == 0) {
            return;
        }
        for (Completed run : response.getCompletedList()) {
            releaseUpTo(run.getFirstSeq() + run.getStepsCount() - 1);
        }
        for (NotCompleted answer : response.getNotCompletedList()) {
            Long released = bytesByLastSeq.remove(answer.getSeq());
            change(released == null ? 0 : -released);
        }
    }

    void releaseUpTo(long seq) {
        while (!bytesByLastSeq.isEmpty() && bytesByLastSeq.firstKey() <= seq) {
            change(-bytesByLastSeq.pollFirstEntry().getValue());
        }
    }

    boolean hasRoom() {
        return bytes <= ASSURED_BYTES || budget.usedBytes().get() <= budget.limitBytes();
    }

    private void change(long byBytes) {
        bytes += byBytes;
        budget.usedBytes().addAndGet(byBytes);
    }
}
