package dev.tidelock.verify.reference;

import java.util.BitSet;
import java.util.List;

/**
 * The colouring table of a node, a port, half a buffer or any other channel, in one state.
 *
 * @param wires its inputs, then its outputs
 * @param inputs how many of the wires are inputs
 * @param channel or {@link dev.tidelock.verify.meaning.Wiring#NONE} for a node or a port
 */
record Table(Role role, int channel, List<Integer> wires, int inputs, List<Row> rows) {
    static final char FLOW = 'F';
    static final char GIVES = 'g';
    static final char REQUIRES = 'r';

    enum Role {
        NODE,
        PORT,
        PUSH,
        POP,
        AUTOMATON,
        CHANNEL
    }

    /**
     * One behaviour.
     *
     * @param colours a letter for each wire: it flows, or this side gives the reason why not, or requires one
     * @param choice which request, rule or item of a rack flows, where that can differ between rows of the same colours
     */
    record Row(String colours, int choice) {
        Row(String colours) {
            this(colours, -1);
        }

        boolean flows(int end) {
            return colours.charAt(end) == FLOW;
        }

        /** The row of the two-colour table. */
        Row withoutReasons() {
            return new Row(colours.replace(GIVES, '-').replace(REQUIRES, '-'), choice);
        }
    }

    /** Whether the row has flow on exactly those of the {@code judged} wires that are in {@code flow}. */
    boolean agrees(Row row, BitSet flow, BitSet judged) {
        for (int end = 0; end < wires.size(); end++) {
            if (judged.get(wires.get(end)) && flow.get(wires.get(end)) != row.flows(end)) {
                return false;
            }
        }
        return true;
    }
}
