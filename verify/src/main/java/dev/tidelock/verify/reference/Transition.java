package dev.tidelock.verify.reference;

import dev.tidelock.verify.reference.Table.Row;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A transition of the product, without its data: a two-colour row from every table, such that they agree on all wires.
 *
 * @param rows in the order of the tables
 */
record Transition(BitSet flow, List<Row> rows) {
    /** The whole product, built by joining one table after another. It includes idling. */
    static List<Transition> product(List<Table> tables) {
        List<Transition> product = List.of(new Transition(new BitSet(), List.of()));
        BitSet joined = new BitSet();
        for (Table table : tables) {
            List<Row> rows =
                    table.rows().stream().map(Row::withoutReasons).distinct().toList();
            List<Transition> larger = new ArrayList<>();
            for (Transition partial : product) {
                rows.stream()
                        .filter(row -> table.agrees(row, partial.flow(), joined))
                        .forEach(row -> larger.add(partial.with(table, row)));
            }
            table.wires().forEach(joined::set);
            product = larger;
        }
        return product;
    }

    private Transition with(Table table, Row row) {
        BitSet wider = (BitSet) flow.clone();
        for (int end = 0; end < table.wires().size(); end++) {
            wider.set(table.wires().get(end), row.flows(end));
        }
        List<Row> longer = new ArrayList<>(rows);
        longer.add(row);
        return new Transition(wider, longer);
    }
}
