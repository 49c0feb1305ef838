package dev.tidelock.verify.reference;

import dev.tidelock.verify.reference.Table.Role;
import dev.tidelock.verify.reference.Table.Row;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * The reasons for no flow that three-colouring gives around a candidate. A reason has an origin, or is part of a cycle
 * that runs with the direction of flow, which says only that no item can arrive.
 */
final class Reasons {
    /** A reason on a wire, given by its node or by its other side. */
    private record Reason(int wire, boolean fromNode) {}

    private final List<Table> tables;
    private final BitSet flow;
    private final BiPredicate<Table, Row> usable;
    private final BitSet everyWire = new BitSet();
    private final Set<Reason> given = new HashSet<>();

    Reasons(List<Table> tables, BitSet flow, BiPredicate<Table, Row> usable) {
        this.tables = tables;
        this.flow = flow;
        this.usable = usable;
        tables.forEach(table -> table.wires().forEach(everyWire::set));
        boolean grew = true;
        while (grew) {
            grew = given.addAll(following(given, false)) || given.addAll(selfSupporting());
        }
    }

    boolean fromNode(int wire) {
        return given.contains(new Reason(wire, true));
    }

    /** The largest set of reasons at outputs that follow from each other and from those already given. */
    private Set<Reason> selfSupporting() {
        Set<Reason> assumed = new HashSet<>();
        for (Table table : tables) {
            table.wires()
                    .subList(table.inputs(), table.wires().size())
                    .forEach(wire -> assumed.add(new Reason(wire, table.role() == Role.NODE)));
        }
        while (true) {
            Set<Reason> premises = new HashSet<>(given);
            premises.addAll(assumed);
            if (!assumed.retainAll(following(premises, true))) {
                return assumed;
            }
        }
    }

    private Set<Reason> following(Set<Reason> premises, boolean outputsOnly) {
        Set<Reason> conclusions = new HashSet<>();
        for (Table table : tables) {
            boolean node = table.role() == Role.NODE;
            // An automaton can give an item before it has got one, so a cycle through it may well have a source.
            Set<Reason> known = table.role() == Role.AUTOMATON ? given : premises;
            for (Row row : table.rows()) {
                boolean applies = usable.test(table, row) && table.agrees(row, flow, everyWire);
                for (int end = 0; end < table.wires().size(); end++) {
                    applies &= row.colours().charAt(end) != Table.REQUIRES
                            || known.contains(new Reason(table.wires().get(end), !node));
                }
                for (int end = outputsOnly ? table.inputs() : 0;
                        applies && end < table.wires().size();
                        end++) {
                    if (row.colours().charAt(end) == Table.GIVES) {
                        conclusions.add(new Reason(table.wires().get(end), node));
                    }
                }
            }
        }
        return conclusions;
    }
}
