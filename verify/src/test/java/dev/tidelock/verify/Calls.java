package dev.tidelock.verify;

import dev.tidelock.model.Value;

/** Makes calls that differ from others in one field. */
final class Calls {
    private Calls() {}

    static Call unanswered(Call call) {
        return new Call(
                call.op(),
                call.port(),
                call.client(),
                call.seq(),
                call.value(),
                call.sentNs(),
                Call.NEVER,
                Outcome.UNKNOWN,
                null);
    }

    static Call withValue(Call call, Value value) {
        return new Call(
                call.op(),
                call.port(),
                call.client(),
                call.seq(),
                value,
                call.sentNs(),
                call.answeredNs(),
                call.outcome(),
                call.step());
    }
}
