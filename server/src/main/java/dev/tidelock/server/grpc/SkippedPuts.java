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
import java.util.function.Consumer;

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

    void reject(Consumer<Response> out) {
        if (count == 0) {
            return;
        }
        List<Range<Long>> runs = List.copyOf(seqs.asRanges());
        seqs.clear();
        count = 0;
        Response.Builder response = Response.newBuilder();
        for (Range<Long> run : runs) {
            for (long seq = run.lowerEndpoint(); seq < run.upperEndpoint(); seq++) {
                if (response.getNotCompletedCount() == ANSWERS_PER_RESPONSE) {
                    out.accept(response.build());
                    response.clear();
                }
                response.addNotCompleted(NotCompleted.newBuilder().setSeq(seq).setRejected(NO_ROOM));
            }
        }
        out.accept(response.build());
    }
}
