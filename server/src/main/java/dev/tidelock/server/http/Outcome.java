package dev.tidelock.server.http;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Response;
import java.util.Base64;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An operation's outcome as HTTP shows it.
 *
 * @param value JSON text, which is written as it stands
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Outcome(
        @JsonIgnore int status,
        String outcome,
        @Nullable String step,
        @JsonRawValue @Nullable String value,
        @Nullable String valueBase64,
        @Nullable String reason) {

    static Outcome unknown(String reason) {
        return new Outcome(503, "unknown", null, null, null, reason);
    }

    /** The outcomes in a response, by seq. Rejected requests have none. */
    static SortedMap<Long, Outcome> of(Response response) {
        var outcomes = new TreeMap<Long, Outcome>();
        for (Completed run : response.getCompletedList()) {
            for (int i = 0; i < run.getStepsCount(); i++) {
                outcomes.put(run.getFirstSeq() + i, completed(run, i));
            }
        }
        for (NotCompleted other : response.getNotCompletedList()) {
            if (other.hasRefused()) {
                outcomes.put(other.getSeq(), new Outcome(409, "refused", null, null, null, other.getRefused()));
            } else if (other.hasUnknown()) {
                outcomes.put(other.getSeq(), unknown(other.getUnknown()));
            }
        }
        return outcomes;
    }

    private static Outcome completed(Completed run, int index) {
        ByteString item = run.getValuesCount() == 0 ? null : run.getValues(index);
        return new Outcome(
                200,
                "completed",
                Long.toHexString(run.getSteps(index)),
                item == null || run.getOpaque() ? null : item.toStringUtf8(),
                item == null || !run.getOpaque() ? null : Base64.getEncoder().encodeToString(item.toByteArray()),
                null);
    }
}
