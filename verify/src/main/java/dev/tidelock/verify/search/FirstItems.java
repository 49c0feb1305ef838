package dev.tidelock.verify.search;

import dev.tidelock.model.Primitive;
import dev.tidelock.verify.meaning.CellFailures;
import dev.tidelock.verify.meaning.CellFailures.Cell;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Follows which totals are still the item that they started with. Updates must be undone last first. */
final class FirstItems {
    private final Map<Cell, Boolean> isFirst = new HashMap<>();
    private final Deque<Boolean> earlier = new ArrayDeque<>();
    private long hash;

    FirstItems(Wiring wiring) {
        for (int channel = 0; channel < wiring.channelCount(); channel++) {
            if (wiring.primitive(channel) instanceof Primitive.Rules automaton) {
                for (int cell = 0; cell < automaton.cells().size(); cell++) {
                    if (CellFailures.startsWithItem(automaton.rules(), cell)) {
                        isFirst.put(new Cell(channel, cell), false);
                    }
                }
            }
        }
    }

    boolean has(Cell cell) {
        return isFirst.getOrDefault(cell, false);
    }

    long hash() {
        return hash;
    }

    void apply(Move.Update update) {
        Cell cell = new Cell(update.channel(), update.cell());
        if (isFirst.containsKey(cell)) {
            Item before = update.before();
            Item after = update.after();
            earlier.push(has(cell));
            set(cell, after != null && (before == null || (has(cell) && after.meansTheSame(before))));
        }
    }

    void undo(Move.Update update) {
        Cell cell = new Cell(update.channel(), update.cell());
        if (isFirst.containsKey(cell)) {
            set(cell, earlier.pop());
        }
    }

    private void set(Cell cell, boolean first) {
        if (has(cell) != first) {
            isFirst.put(cell, first);
            hash ^= Values.mix(Values.mix(cell.channel(), cell.index()), -1);
        }
    }
}
