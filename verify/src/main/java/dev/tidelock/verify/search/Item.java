package dev.tidelock.verify.search;

import com.google.common.base.Ascii;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Filters;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value that occurs in a history or its search. Each exists once for its connector, so that lookups are not repeated. */
public final class Item {
    /** What the history does with all values that mean the same. */
    public static final class Ledger {
        /** The completed takes that got it. */
        final List<Op> takes = new ArrayList<>(1);
        /** The puts of it that were not refused. */
        int puts;
        /** How many of those the search has yet to fire, and how many copies are in buffers and cells. */
        int outstanding;

        /** A guess at when it has to be through the buffers. */
        long neededNs = Long.MAX_VALUE;

        boolean initial;

        /** Whether it can only have come from one put. */
        public boolean unique() {
            return puts == 1 && !initial;
        }

        /** Whether a buffer starts with it. */
        public boolean initial() {
            return initial;
        }
    }

    private final Value value;
    private final Ledger ledger;
    private Filters.@Nullable Shape shape;

    Item(Value value, Ledger ledger) {
        this.value = value;
        this.ledger = ledger;
    }

    public Value value() {
        return value;
    }

    public Ledger ledger() {
        return ledger;
    }

    public boolean meansTheSame(Item other) {
        return ledger.equals(other.ledger);
    }

    Filters.Verdict verdict(Filters filters, int channel) {
        if (shape == null) {
            shape = filters.shape(value);
        }
        return filters.verdict(channel, value, shape);
    }

    @Override
    public String toString() {
        return Ascii.truncate(value.toString(), 60, "...");
    }
}
