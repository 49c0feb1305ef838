package dev.tidelock.server.grpc;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Response;
import dev.tidelock.engine.Limits;
import dev.tidelock.server.api.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The puts that a stream has read without room for them, to get at a {@code cancel} or {@code done} behind. Their values
 * are dropped, and they are rejected only when there is room, so that their client does not send them over and over.
 */
final class SkippedPuts {
    private static final int MOST_RUNS = 64;
    private static final int ANSWERS_PER_RESPONSE = 512;
    private static final Error NO_ROOM =
            Failure.TOO_MANY.error("the server had reached the limit of its memory for unanswered puts");

    private final RangeSet<Long> seqs = TreeRangeSet.create();
    private final RangeSet<Long> released = TreeRangeSet.create();
    private long count;

    void add(List<Puts> runs) {
        for (Puts run : runs) {
            seqs.add(Range.closedOpen(run.getFirstSeq(), run.getFirstSeq() + run.getValuesCount()));
            count += run.getValuesCount();
        }
    }

    boolean isFull() {
        return count > Limits.OPERATIONS_PER_CLIENT || seqs.asRanges().size() > MOST_RUNS;
    }

    /** All that have been skipped so far are now to be {@linkplain #nextRejections rejected}. */
    void release() {
        released.addAll(seqs);
        seqs.clear();
        count = 0;
    }

    /** Rejections take far more memory than their runs, so they are made only as fast as they are sent. */
    @Nullable
    Response nextRejections() {
        if (released.isEmpty()) {
            return null;
        }
        Range<Long> run = released.asRanges().iterator().next();
        long end = Math.min(run.upperEndpoint(), run.lowerEndpoint() + ANSWERS_PER_RESPONSE);
        Response.Builder response = Response.newBuilder();
        for (long seq = run.lowerEndpoint(); seq < end; seq++) {
            response.addNotCompleted(NotCompleted.newBuilder().setSeq(seq).setRejected(NO_ROOM));
        }
        released.remove(Range.lessThan(end));
        return response.build();
    }
}
