package dev.tidelock.server.grpc;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.ports.Batch;
import dev.tidelock.server.ports.PortResponse;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The memory that one stream's unanswered puts hold, counted towards the pool of requests. A shard limits
 * each connector, but many connectors together could still fill the heap. It belongs to the stream's thread.
 *
 * <p>Only a stream that has its client's next put is held back. Otherwise that put may lie unread behind others, and none
 * could be answered until it is read. The shard then rejects the puts that it has no room for.
 */
final class WaitingPuts {
    /** A stream may always have this much, so that blocked connectors cannot stop the others. */
    static final long ASSURED_BYTES = 256 << 10;

    /** More in the whole pool would add nothing to throughput, and every collection would have to copy it. */
    private static final long USEFUL_BYTES = 128 << 20;

    /** The pool hears only of changes of this size, so that ordinary requests take no lock. */
    private static final long STRIDE_BYTES = 128 << 10;

    /** A request's bytes, and those of its seqs that are unanswered. An answered one among them would hide a missing next put. */
    private record Run(long firstSeq, long lastSeq, long bytes) {}

    private final SharedPool requests;
    private final SharedPool.Claim claim;

    /** Requests of one run each, in the order of their seqs. Anything else moves them to the trees below, until those are empty again. */
    private final ArrayDeque<Run> inOrder = new ArrayDeque<>(2);

    private final NavigableMap<Long, Long> bytesByLastSeq = new TreeMap<>();
    private final RangeSet<Long> unanswered = TreeRangeSet.create();
    private long nextSeq;
    private long bytes;
    private long claimedBytes;

    WaitingPuts(SharedPool requests) {
        this.requests = requests;
        this.claim = requests.new Claim();
    }

    /** Counts a request's puts until the last of them is answered. */
    void add(List<Puts> runs, long requestBytes) {
        change(requestBytes);
        Puts first = runs.getFirst();
        if (runs.size() == 1
                && first.getValuesCount() > 0
                && areTreesEmpty()
                && (inOrder.isEmpty() || inOrder.getLast().lastSeq() < first.getFirstSeq())) {
            inOrder.add(new Run(first.getFirstSeq(), first.getFirstSeq() + first.getValuesCount() - 1, requestBytes));
            return;
        }
        moveToTrees();
        long lastSeq = 0;
        for (Puts run : runs) {
            unanswered.add(Range.closedOpen(run.getFirstSeq(), run.getFirstSeq() + run.getValuesCount()));
            lastSeq = Math.max(lastSeq, run.getFirstSeq() + run.getValuesCount() - 1);
        }
        bytesByLastSeq.merge(lastSeq, requestBytes, Long::sum);
    }

    void answered(PortResponse whole) {
        Response response = whole.rest();
        if (response.hasOpened()) {
            nextSeq = response.getOpened().getNextSeq();
        }
        if (inOrder.isEmpty() && unanswered.isEmpty()) {
            return;
        }
        if (whole.completions().count() > 0) {
            releaseUpTo(whole.completions().highestSeq());
        }
        long lastRefused = 0;
        for (NotCompleted answer : response.getNotCompletedList()) {
            if (answer.hasRefused()) {
                lastRefused = Math.max(lastRefused, answer.getSeq());
            } else {
                moveToTrees();
                unanswered.remove(Range.closedOpen(answer.getSeq(), answer.getSeq() + 1));
                Long released = bytesByLastSeq.remove(answer.getSeq());
                change(released == null ? 0 : -released);
            }
        }
        if (lastRefused > 0) {
            releaseUpTo(lastRefused);
        }
    }

    void releaseAll() {
        releaseUpTo(Batch.MAX_SEQ);
    }

    boolean hasRoom() {
        return bytes <= ASSURED_BYTES
                || !isPoolShort()
                || lacksNextPut()
                || (requests.usedBytes() <= USEFUL_BYTES && claim.mayGrow());
    }

    boolean isPoolShort() {
        return requests.usedBytes() > USEFUL_BYTES || !requests.isAmple();
    }

    /** Until the session has opened, the next seq is not known. */
    private boolean lacksNextPut() {
        return nextSeq > 0
                && (inOrder.isEmpty()
                        ? !unanswered.intersects(Range.atMost(nextSeq))
                        : inOrder.element().firstSeq() > nextSeq);
    }

    private boolean areTreesEmpty() {
        return !inOrder.isEmpty() || (bytesByLastSeq.isEmpty() && unanswered.isEmpty());
    }

    private void moveToTrees() {
        for (Run run; (run = inOrder.poll()) != null; ) {
            unanswered.add(Range.closedOpen(run.firstSeq(), run.lastSeq() + 1));
            bytesByLastSeq.put(run.lastSeq(), run.bytes());
        }
    }

    private void releaseUpTo(long seq) {
        nextSeq = Math.max(nextSeq, seq + 1);
        if (areTreesEmpty()) {
            while (!inOrder.isEmpty() && inOrder.element().firstSeq() <= seq) {
                Run run = inOrder.remove();
                if (run.lastSeq() <= seq) {
                    change(-run.bytes());
                } else {
                    inOrder.addFirst(new Run(seq + 1, run.lastSeq(), run.bytes()));
                }
            }
            return;
        }
        unanswered.remove(Range.lessThan(seq + 1));
        while (!bytesByLastSeq.isEmpty() && bytesByLastSeq.firstKey() <= seq) {
            change(-bytesByLastSeq.pollFirstEntry().getValue());
        }
    }

    private void change(long byBytes) {
        bytes += byBytes;
        if (Math.abs(bytes - claimedBytes) >= STRIDE_BYTES || (bytes == 0 && claimedBytes > 0)) {
            claimedBytes = bytes;
            claim.hold(bytes);
        }
    }
}
