package dev.tidelock.cli.command;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortSession;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** One operation's outcome as {@code --json} shows it: the fields of the HTTP answer, and whose operation it was. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Answer(
        String outcome,
        @Nullable String step,
        @JsonRawValue @Nullable String value,
        @Nullable String valueBase64,
        @Nullable String reason,
        String client,
        long seq,
        @Nullable String repeat) {
    static Answer completed(PortSession session, Outcome.Completed outcome) {
        String value = outcome.value() == null ? null : oneLine(outcome.item());
        String bytes = outcome.value() != null && outcome.item().opaque() ? base64(outcome.item()) : null;
        return new Answer("completed", outcome.stepId(), value, bytes, null, session.client(), outcome.seq(), null);
    }

    static Answer refused(PortSession session, long seq, String reason) {
        return new Answer("refused", null, null, null, reason, session.client(), seq, null);
    }

    static Answer unknown(PortSession session, Events.Unknown unknown, String repeat) {
        String safeRepeat = unknown.displaced() ? null : repeat;
        return new Answer("unknown", null, null, null, unknown.reason(), session.client(), unknown.seq(), safeRepeat);
    }

    static String oneLine(Payload item) {
        return item.opaque() ? "{\"base64\":\"" + base64(item) + "\"}" : Output.oneLine(item.text());
    }

    private static String base64(Payload item) {
        return Base64.getEncoder().encodeToString(item.toByteArray());
    }
}
