package dev.tidelock.cli.command;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortSession;
import dev.tidelock.keys.PartitionNames;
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
        @Nullable Integer partition,
        long seq,
        @Nullable String repeat) {
    static Answer completed(PortSession session, Outcome.Completed outcome) {
        String value = outcome.value() == null ? null : oneLine(outcome.item());
        String bytes = outcome.value() != null && outcome.item().opaque() ? base64(outcome.item()) : null;
        return new Answer(
                "completed",
                outcome.stepId(),
                value,
                bytes,
                null,
                session.client(),
                shown(session, outcome.partition(), outcome.seq()),
                outcome.seq(),
                null);
    }

    static Answer refused(PortSession session, Events.Refused refused) {
        return new Answer(
                "refused",
                null,
                null,
                null,
                refused.reason(),
                session.client(),
                shown(session, refused.partition(), refused.seq()),
                refused.seq(),
                null);
    }

    static Answer unknown(PortSession session, Events.Unknown unknown, String repeat) {
        String safeRepeat = unknown.displaced() ? null : repeat;
        return new Answer(
                "unknown",
                null,
                null,
                null,
                unknown.reason(),
                session.client(),
                shown(session, unknown.partition(), unknown.seq()),
                unknown.seq(),
                safeRepeat);
    }

    /** A take that all partitions have refused belongs to none, and has no number. */
    private static @Nullable Integer shown(PortSession session, int partition, long seq) {
        boolean divided = session.isPartitioned() || PartitionNames.indexOf(session.port()) != PartitionNames.NONE;
        return divided && seq > 0 ? partition : null;
    }

    static String oneLine(Payload item) {
        return item.opaque() ? "{\"base64\":\"" + base64(item) + "\"}" : Output.oneLine(item.text());
    }

    private static String base64(Payload item) {
        return Base64.getEncoder().encodeToString(item.toByteArray());
    }
}
