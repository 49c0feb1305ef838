package dev.tidelock.engine;

import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A saved step, with the ends that it used.
 *
 * @param number see {@link Tracers}
 */
public record TracedStep(long number, long step, boolean negotiated, List<Use> uses) {
    /** An item that passed an end, or the new content of a cell. */
    public record Use(End.Kind kind, String name, @Nullable Value value) {}
}
