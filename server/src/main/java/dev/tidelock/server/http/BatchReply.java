package dev.tidelock.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Strings;
import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Response;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answer to several puts or takes in one request. It has an entry for each, in order, and is 200 only if all have completed. */
final class BatchReply {
    private static final int MULTI_STATUS = 207;
    private static final Outcome UNANSWERED = Outcome.unknown("not in this answer; repeat it");

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Entry(
            long seq,
            @JsonUnwrapped @Nullable Outcome outcome,
            @Nullable String error,
            @Nullable String port) {}

    private BatchReply() {}

    static Reply of(Response response, long firstSeq, int count) {
        Map<Long, Outcome> outcomes = Outcome.of(response);
        var entries = new Entry[count];
        Arrays.setAll(
                entries, i -> new Entry(firstSeq + i, outcomes.getOrDefault(firstSeq + i, UNANSWERED), null, null));
        for (NotCompleted other : response.getNotCompletedList()) {
            if (other.hasRejected()) {
                entries[(int) (other.getSeq() - firstSeq)] = rejected(other.getSeq(), other.getRejected());
            }
        }
        boolean completed = Arrays.stream(entries)
                .allMatch(entry -> entry.outcome() != null && entry.outcome().step() != null);
        return Reply.json(completed ? 200 : MULTI_STATUS, Map.of("outcomes", entries));
    }

    /** Only these rejections are final. After any other, an earlier try may yet complete. */
    private static Entry rejected(long seq, Error error) {
        return switch (error.getCode()) {
            case GONE, CONFLICT, WRONG_PARTITION, BAD_REQUEST ->
                new Entry(seq, null, error.getMessage(), Strings.emptyToNull(error.getPort()));
            default -> new Entry(seq, Outcome.unknown(error.getMessage()), null, null);
        };
    }
}
