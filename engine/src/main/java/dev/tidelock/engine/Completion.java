package dev.tidelock.engine;

import dev.tidelock.model.Value;
import java.util.List;

/**
 * One client's operations at one port that evenly spaced steps have completed, one for each value. Most often it is a single one.
 *
 * @param end the port; for an item that was set aside, the buffer or cell that it came from
 * @param client empty for an item that was set aside, whose {@code firstSeq} is 0
 * @param stride as in {@link dev.tidelock.engine.store.Effect.Run}
 * @param values as they were put, taken or set aside
 */
public record Completion(
        Kind kind, String end, String client, long firstSeq, long firstStep, int stride, List<Value> values) {
    /** Stored by its ordinal. */
    public enum Kind {
        PUT,
        TAKE,
        ASIDE
    }
}
