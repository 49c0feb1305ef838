package dev.tidelock.server.relief;

import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Response;

/** The completed takes of one response, summed up. */
record Completions(long firstSeq, long lastSeq, long count, long bytes) {
    static Completions of(Response response) {
        long firstSeq = Long.MAX_VALUE;
        long lastSeq = 0;
        long count = 0;
        long bytes = 0;
        for (Completed run : response.getCompletedList()) {
            firstSeq = Math.min(firstSeq, run.getFirstSeq());
            lastSeq = Math.max(lastSeq, run.getFirstSeq() + run.getStepsCount() - 1);
            count += run.getStepsCount();
            for (ByteString value : run.getValuesList()) {
                bytes += value.size();
            }
        }
        return new Completions(firstSeq, lastSeq, count, bytes);
    }
}
