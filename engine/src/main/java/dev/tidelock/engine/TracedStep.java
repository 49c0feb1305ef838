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
public record TracedStep(long number, long step, boolean negotiated, long epochMillis, List<Use> uses) {
    /**
     * An item that passed an end, or the new content of a cell.
     *
     * @param completion at a port. A shard of release 0.5.0 does not tell it.
     */
    public record Use(
            End.Kind kind,
            String name,
            @Nullable Value value,
            @Nullable Completion completion) {
        public Use(End.Kind kind, String name, @Nullable Value value) {
            this(kind, name, value, null);
        }

        public Use by(@Nullable Completion known) {
            return new Use(kind, name, value, known);
        }
    }
}
