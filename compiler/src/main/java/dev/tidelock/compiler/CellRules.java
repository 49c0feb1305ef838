package dev.tidelock.compiler;

import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a channel's own rules do to the items in its cells, as labels that are plain if they only pass them on. Cells that hold a
 * state or a count play no part.
 *
 * @param storing the expressions and conditions that an item passes on its way into a cell
 * @param giving those on its way out
 */
record CellRules(long storing, long giving) {
    static final CellRules PLAIN = new CellRules(FlowGraph.PLAIN, FlowGraph.PLAIN);

    static CellRules of(Primitive.Rules channel, int cell) {
        List<Rule> rules = channel.rules();
        Set<Integer> itemCells = rules.stream()
                .flatMap(rule -> rule.updates().stream())
                .filter(update -> has(update.term(), leaf -> isFromElsewhere(leaf, update.target())))
                .map(Rule.Assignment::target)
                .collect(Collectors.toSet());
        if (!itemCells.contains(cell)) {
            return PLAIN;
        }
        Predicate<Term> held = leaf -> leaf instanceof Term.Memory memory && itemCells.contains(memory.cell());
        Stream<Long> storing = rules.stream().map(rule -> {
            List<Term> stored = rule.updates().stream()
                    .filter(update -> itemCells.contains(update.target()) && !(update.term() instanceof Term.Empty))
                    .map(Rule.Assignment::term)
                    .toList();
            return label(stored, rule.guards(), Term.Input.class::isInstance);
        });
        Stream<Long> giving = rules.stream().map(rule -> {
            List<Term> given = Stream.concat(
                            rule.outputs().stream().map(Rule.Assignment::term),
                            rule.updates().stream()
                                    .filter(update ->
                                            has(update.term(), leaf -> isFromElsewhere(leaf, update.target())))
                                    .map(Rule.Assignment::term))
                    .filter(term -> has(term, held))
                    .toList();
            return label(given, rule.guards(), held);
        });
        return new CellRules(sum(storing.distinct()), sum(giving.distinct()));
    }

    private static boolean isFromElsewhere(Term leaf, int cell) {
        return leaf instanceof Term.Input || (leaf instanceof Term.Memory memory && memory.cell() != cell);
    }

    private static long label(List<Term> terms, List<Guard> guards, Predicate<Term> item) {
        return terms.isEmpty()
                ? FlowGraph.PLAIN
                : sum(terms.stream().map(CellRules::label))
                        + sum(guards.stream().map(guard -> label(guard, item)));
    }

    private static long label(Guard guard, Predicate<Term> item) {
        return switch (guard) {
            case Guard.Equal equal ->
                has(equal.left(), item) || has(equal.right(), item)
                        ? label(equal.left()) + label(equal.right())
                        : FlowGraph.PLAIN;
            case Guard.Not not -> -sum(not.guards().stream().map(each -> label(each, item)));
        };
    }

    private static long label(Term term) {
        return switch (term) {
            case Term.Cel cel ->
                Hashes.of(
                        Hashes.of(cel.expression()),
                        sum(cel.arguments().stream().map(CellRules::label)));
            case Term.Constant constant -> Hashes.of(constant.value().toString());
            case Term.Empty _, Term.Input _, Term.Memory _ -> FlowGraph.PLAIN;
        };
    }

    /** Whether one of the term's leaves is such a one. */
    static boolean has(Term term, Predicate<Term> leaf) {
        return term instanceof Term.Cel cel
                ? cel.arguments().stream().anyMatch(argument -> has(argument, leaf))
                : leaf.test(term);
    }

    private static long sum(Stream<Long> labels) {
        return labels.mapToLong(Long::longValue).sum();
    }
}
