package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A place where a region meets state. Everything else in a region is stateless.
 *
 * @param name of the port, buffer or cell; unique in the connector among ends of the same kind
 * @param node the node that it writes or reads, or {@link #NO_NODE} for a cell and for the buffer's writing end into
 *     which this fragment moves dead letters
 * @param lossy for a sink: a lossy channel has been folded into it, so it drops an item for which it has no room
 * @param initial for a cell: its first content
 * @param stamps for a put port: it gives its items {@link Stamped}
 * @param turn for the output of a bag or pool, its {@linkplain Racks#turns turn}; otherwise 0
 */
public record End(
        Kind kind,
        String name,
        int node,
        boolean lossy,
        @Nullable Value initial,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean stamps,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int turn) {
    public static final int NO_NODE = -1;

    public End(Kind kind, String name, int node, boolean lossy, @Nullable Value initial) {
        this(kind, name, node, lossy, initial, false, 0);
    }

    public End at(int otherNode) {
        return new End(kind, name, otherNode, lossy, initial, stamps, turn);
    }

    /** Whether it gives the oldest item that can flow. */
    @JsonIgnore
    public boolean isRack() {
        return turn > 0;
    }

    /** Ports and buffers give sources and sinks. */
    public enum Kind {
        /** A put port: a source. */
        PUT,
        /** A take port: a sink. */
        TAKE,
        /** The writing end of a buffer: a sink. */
        PUSH,
        /** The reading end of a buffer: a source. */
        POP,
        /** Memory of a rule-based automaton. */
        CELL;

        public boolean source() {
            return this == PUT || this == POP;
        }

        public boolean sink() {
            return this == TAKE || this == PUSH;
        }

        public boolean port() {
            return this == PUT || this == TAKE;
        }
    }
}
