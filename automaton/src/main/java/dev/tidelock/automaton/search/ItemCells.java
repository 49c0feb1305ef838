package dev.tidelock.automaton.search;

import dev.tidelock.model.Guard;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Tells the cells of an atom that hold items from those that are its own state, which no put could replace if they were emptied. */
final class ItemCells {
    private record Update(int target, boolean readsInput, BitSet readsCells, boolean onlyIfEmpty) {}

    private ItemCells() {}

    /**
     * A cell holds items if a rule fills it from an input, or from another such cell, and none computes it from its own content.
     * Where content can come back through other cells, that rule must be for when the cell is empty.
     */
    static BitSet of(List<Rule> rules) {
        List<Update> updates = updates(rules);
        Map<Integer, BitSet> flows = flows(updates);
        BitSet totals = new BitSet();
        updates.stream()
                .filter(update -> update.readsCells().get(update.target()))
                .forEach(update -> totals.set(update.target()));
        List<Update> refills = updates.stream()
                .filter(update -> !totals.get(update.target()))
                .filter(update -> update.onlyIfEmpty()
                        || !fedBy(List.of(update.target()), flows).get(update.target()))
                .toList();
        List<Integer> filled =
                refills.stream().filter(Update::readsInput).map(Update::target).toList();
        BitSet holders = fedBy(filled, flows(refills));
        filled.forEach(holders::set);
        return holders;
    }

    private static List<Update> updates(List<Rule> rules) {
        return rules.stream()
                .flatMap(rule -> rule.updates().stream()
                        .filter(update -> !update.term().equals(new Term.Memory(update.target())))
                        .map(update -> describe(rule, update)))
                .toList();
    }

    /** By cell, those that are made from it. */
    private static Map<Integer, BitSet> flows(List<Update> updates) {
        Map<Integer, BitSet> flows = new HashMap<>();
        for (Update update : updates) {
            update.readsCells().stream()
                    .forEach(cell ->
                            flows.computeIfAbsent(cell, _ -> new BitSet()).set(update.target()));
        }
        return flows;
    }

    private static BitSet fedBy(List<Integer> sources, Map<Integer, BitSet> flows) {
        BitSet fed = new BitSet();
        Deque<Integer> next = new ArrayDeque<>(sources);
        while (!next.isEmpty()) {
            BitSet targets = flows.getOrDefault(next.remove(), new BitSet());
            targets.stream().filter(cell -> !fed.get(cell)).forEach(next::add);
            fed.or(targets);
        }
        return fed;
    }

    private static Update describe(Rule rule, Rule.Assignment update) {
        BitSet cells = new BitSet();
        leaves(update.term()).forEach(leaf -> {
            if (leaf instanceof Term.Memory(int cell)) {
                cells.set(cell);
            }
        });
        Term target = new Term.Memory(update.target());
        boolean onlyIfEmpty = rule.guards().stream()
                .anyMatch(guard -> guard instanceof Guard.Equal(Term left, Term right)
                        && ((left.equals(target) && right instanceof Term.Empty)
                                || (right.equals(target) && left instanceof Term.Empty)));
        return new Update(
                update.target(), leaves(update.term()).anyMatch(Term.Input.class::isInstance), cells, onlyIfEmpty);
    }

    private static Stream<Term> leaves(Term term) {
        return term instanceof Term.Cel cel ? cel.arguments().stream().flatMap(ItemCells::leaves) : Stream.of(term);
    }
}
