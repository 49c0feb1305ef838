package dev.tidelock.automaton.search;

import com.google.protobuf.ByteString;
import dev.tidelock.automaton.match.Rack;
import dev.tidelock.model.Value;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The terminals as one search is to see them: as they are, or as they might be. */
public interface View {
    /** Any item. Every test of it may come out either way. It is compared by identity. */
    Value UNKNOWN = new Value(ByteString.EMPTY, true);

    /** Any item, or none. */
    Value UNKNOWN_CONTENT = new Value(ByteString.copyFromUtf8("?"), true);

    @SuppressWarnings("ReferenceEquality")
    static boolean unknown(@Nullable Value value) {
        return value == UNKNOWN || value == UNKNOWN_CONTENT;
    }

    @SuppressWarnings("ReferenceEquality")
    static boolean perhapsEmpty(@Nullable Value value) {
        return value == UNKNOWN_CONTENT;
    }

    boolean usable(int terminal);

    /** See {@link Ends#groupRoom}. */
    default int groupRoom(int sink, Value item) {
        return Ends.AMPLE;
    }

    /** See {@link Ends#keepsOut}. */
    default boolean keepsOut(int sink, int origin, @Nullable Value item) {
        return false;
    }

    /** Whether a lossy sink would lose what it got. */
    default boolean drops(int sink) {
        return false;
    }

    /** See {@link Ends#rack}. */
    default @Nullable Rack rack(int source) {
        return null;
    }

    /** See {@link Ends#awake}. */
    default int awake(int source) {
        return Integer.MAX_VALUE;
    }

    @Nullable
    Value item(int terminal, int choice);

    @Nullable
    Value cell(int end);

    /** What can fire now. */
    record Actual(Circuit circuit, Ends ends) implements View {
        @Override
        public boolean usable(int terminal) {
            return terminal < circuit.ends && ends.ready(terminal);
        }

        @Override
        public boolean keepsOut(int sink, int origin, @Nullable Value item) {
            return ends.keepsOut(sink, origin, item);
        }

        @Override
        public boolean drops(int sink) {
            return ends.drops(sink);
        }

        @Override
        public int groupRoom(int sink, Value item) {
            return ends.groupRoom(sink, item);
        }

        @Override
        public @Nullable Rack rack(int source) {
            return ends.rack(source);
        }

        @Override
        public int awake(int source) {
            return ends.awake(source);
        }

        @Override
        public @Nullable Value item(int terminal, int choice) {
            return ends.item(terminal, choice);
        }

        @Override
        public @Nullable Value cell(int end) {
            return ends.cell(end);
        }
    }

    /** What could fire if every terminal that cannot serve as a reason, or is doubted, did its utmost. */
    record Possible(Circuit circuit, Ends ends, BitSet doubted) implements View {
        boolean known(int terminal) {
            return terminal < circuit.ends
                    && !doubted.get(terminal)
                    && ends.certain(terminal)
                    && (ends.ready(terminal)
                            || (circuit.kind[terminal] != Kind.CELL
                                    && !circuit.end(terminal).lossy()));
        }

        @Override
        public boolean usable(int terminal) {
            return !known(terminal) || ends.ready(terminal);
        }

        @Override
        public int groupRoom(int sink, Value item) {
            return known(sink) ? ends.groupRoom(sink, item) : Ends.AMPLE;
        }

        @Override
        public @Nullable Rack rack(int source) {
            return known(source) ? ends.rack(source) : null;
        }

        @Override
        public @Nullable Value item(int terminal, int choice) {
            if (known(terminal)) {
                return ends.item(terminal, choice);
            }
            return choice == 0 ? UNKNOWN : null;
        }

        @Override
        public @Nullable Value cell(int end) {
            return known(end) ? ends.cell(end) : UNKNOWN_CONTENT;
        }
    }
}
