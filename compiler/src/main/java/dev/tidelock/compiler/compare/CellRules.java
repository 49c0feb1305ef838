package dev.tidelock.compiler.compare;

import com.google.common.collect.Sets;
import dev.tidelock.compiler.Terms;
import dev.tidelock.compiler.compare.Moves.Move;
import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a channel's own rules do to the item in one of its cells, as labels of the expressions and conditions on its way.
 * They are plain for a cell that no input's value reaches, such as a state or a count.
 */
final class CellRules {
    private final Primitive.Rules channel;
    private final Moves moves;
    private final Term cell;
    private final boolean register;

    /** The inputs and cells from which its content comes, and the cells to which it goes. Both have the cell itself. */
    private final Set<Term> upstream;

    private final Set<Term> downstream;
    private final boolean holdsItems;

    /** The rules that write it, if it is a register. */
    private final Set<Rule> replacing;

    CellRules(Primitive.Rules channel, Moves moves, int cell, boolean register) {
        this.channel = channel;
        this.moves = moves;
        this.cell = new Term.Memory(cell);
        this.register = register;
        upstream = moves.upstreamOf(Set.of(this.cell));
        downstream = moves.downstreamOf(cell);
        holdsItems = upstream.stream().anyMatch(Term.Input.class::isInstance);
        Set<Term> own = Set.of(this.cell);
        replacing = rulesOf(moves.all.stream().filter(move -> register && move.fillsOneOf(own)));
    }

    boolean fillsLike(CellRules other) {
        return isSame(other) || storing() == other.storing();
    }

    boolean readsLike(CellRules other) {
        return isSame(other)
                || (register == other.register
                        && releasing() == other.releasing()
                        && Stream.concat(moves.all.stream(), other.moves.all.stream())
                                .filter(move -> !move.toCell())
                                .map(Move::target)
                                .distinct()
                                .allMatch(output -> giving(output).equals(other.giving(output))));
    }

    private boolean isSame(CellRules other) {
        return cell.equals(other.cell) && channel.equals(other.channel);
    }

    /** For the way into the cell. */
    private long storing() {
        return sum(moves.all.stream()
                .filter(move -> move.fillsOneOf(upstream) && !(move.term() instanceof Term.Empty))
                .map(move -> Hashes.of(label(move), guards(move, this::judgesNewcomer))));
    }

    /** For the way from the cell to an output, if there is one. An item that leaves unread goes with what its rule gives. */
    OptionalLong giving(int output) {
        Set<Rule> releasing = rulesOf(emptying());
        List<Move> exits = moves.all.stream()
                .filter(move -> !move.toCell() && move.target() == output)
                .filter(move -> move.readsOneOf(downstream) || releasing.contains(move.rule()))
                .toList();
        if (exits.isEmpty()) {
            return OptionalLong.empty();
        }
        Set<Term> way = Sets.intersection(
                downstream, moves.upstreamOf(Terms.union(exits.stream().map(Move::sources))));
        // Nothing could empty a register for an edit of the rules that compute it from itself, so those are its way in.
        Set<Term> later = register ? Sets.difference(way, upstream) : way;
        return OptionalLong.of(sum(Stream.concat(
                        exits.stream(),
                        moves.all.stream().filter(move -> move.fillsOneOf(later) && move.readsOneOf(way)))
                .map(move -> Hashes.of(label(move), guardsOnHeld(move, way)))));
    }

    /** For the conditions on which the item is let go, whether or not an output gets it. */
    private long releasing() {
        return sum(emptying().map(move -> guardsOnHeld(move, downstream)));
    }

    private Stream<Move> emptying() {
        return moves.all.stream().filter(move -> move.fillsOneOf(downstream) && move.term() instanceof Term.Empty);
    }

    private static Set<Rule> rulesOf(Stream<Move> chosen) {
        return chosen.map(Move::rule).collect(Collectors.toSet());
    }

    private boolean judgesNewcomer(Set<Term> read) {
        return read.stream()
                .anyMatch(place -> place instanceof Term.Input || (upstream.contains(place) && !place.equals(cell)));
    }

    /** A condition that compares a register with what is to replace it judges the newcomer, like a threshold. */
    private long guardsOnHeld(Move move, Set<Term> way) {
        boolean replaces = replacing.contains(move.rule());
        return guards(move, read -> !Collections.disjoint(read, way) && !(replaces && judgesNewcomer(read)));
    }

    private long guards(Move move, Predicate<Set<Term>> counts) {
        return sum(move.rule().guards().stream()
                .filter(guard -> counts.test(Terms.read(guard)))
                .map(this::label));
    }

    private long label(Move move) {
        return Hashes.of(move.toCell() ? label(new Term.Memory(move.target())) : FlowGraph.PLAIN, label(move.term()));
    }

    /** Plain if it only asks whether a cell is full. */
    private long label(Guard guard) {
        return switch (guard) {
            case Guard.Equal(Term.Memory _, Term.Empty _), Guard.Equal(Term.Empty _, Term.Memory _) -> FlowGraph.PLAIN;
            case Guard.Equal(Term left, Term right) -> label(left) + label(right);
            case Guard.Fits(String expression) -> Hashes.of(expression);
            case Guard.Not(List<Guard> guards) -> {
                long all = sum(guards.stream().map(this::label));
                yield all == FlowGraph.PLAIN ? all : Hashes.of(Hashes.of("not"), all);
            }
        };
    }

    private long label(Term term) {
        return switch (term) {
            case Term.Cel cel ->
                cel.arguments().stream()
                        .mapToLong(this::label)
                        .reduce(Hashes.of(cel.variables() + cel.expression()), Hashes::of);
            case Term.Constant constant -> Hashes.of(constant.value().toString());
            case Term.Input input -> Hashes.of("input " + input.index());
            case Term.Memory memory ->
                Hashes.of("cell " + channel.cells().get(memory.cell()).name());
            case Term.Empty _ -> FlowGraph.PLAIN;
        };
    }

    private long sum(Stream<Long> labels) {
        return holdsItems ? labels.distinct().mapToLong(Long::longValue).sum() : FlowGraph.PLAIN;
    }
}
