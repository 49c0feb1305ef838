package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.Terms;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** How values go through one channel's rules, from its inputs and cells to its cells and outputs. */
final class Moves {
    /**
     * One assignment of a rule.
     *
     * @param target the number of a cell or of an output
     * @param sources the inputs and cells of which the value is made
     */
    record Move(Rule rule, Term term, Set<Term> sources, boolean toCell, int target) {
        boolean fillsOneOf(Set<Term> cells) {
            return toCell && cells.contains(new Term.Memory(target));
        }

        boolean readsOneOf(Set<Term> places) {
            return !Collections.disjoint(sources, places);
        }
    }

    final List<Move> all = new ArrayList<>();

    Moves(Primitive.Rules channel) {
        for (Rule rule : channel.rules()) {
            for (Rule.Assignment update : rule.updates()) {
                if (!update.term().equals(new Term.Memory(update.target()))) {
                    all.add(new Move(rule, update.term(), Terms.read(update.term()), true, update.target()));
                }
            }
            for (Rule.Assignment output : rule.outputs()) {
                Set<Term> read = Terms.read(output.term());
                all.add(new Move(rule, output.term(), read.isEmpty() ? causes(rule) : read, false, output.target()));
            }
        }
    }

    /** These inputs and cells, and all whose values can get into them. */
    Set<Term> upstreamOf(Set<Term> places) {
        Set<Term> found = new HashSet<>(places);
        for (int known = 0; known < found.size(); ) {
            known = found.size();
            all.stream().filter(move -> move.fillsOneOf(found)).forEach(move -> found.addAll(move.sources()));
        }
        return found;
    }

    /** The cell, and all into which its value can get. */
    Set<Term> downstreamOf(int cell) {
        Set<Term> found = new HashSet<>(Set.of(new Term.Memory(cell)));
        for (int known = 0; known < found.size(); ) {
            known = found.size();
            all.stream()
                    .filter(move -> move.toCell() && move.readsOneOf(found))
                    .forEach(move -> found.add(new Term.Memory(move.target())));
        }
        return found;
    }

    /** Whether it computes its value from several, or a cell's from an earlier one of that cell. */
    boolean combines(Move move) {
        return move.term() instanceof Term.Cel
                && (move.sources().size() > 1 || (move.toCell() && move.readsOneOf(downstreamOf(move.target()))));
    }

    /** A constant that goes out stands for whatever made its rule fire. */
    private static Set<Term> causes(Rule rule) {
        return Terms.union(Stream.concat(
                rule.inputs().stream().map(input -> Set.<Term>of(new Term.Input(input))),
                rule.guards().stream().map(Terms::read)));
    }
}
