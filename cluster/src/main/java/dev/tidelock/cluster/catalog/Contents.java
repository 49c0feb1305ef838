package dev.tidelock.cluster.catalog;

import com.google.common.collect.Iterables;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Guard;
import dev.tidelock.model.Part;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The heap that a part takes for what its size does not tell: expressions, rules, initial items and long names. */
public final class Contents {
    /** A leader's two stores each keep the part as objects and as JSON, and an initial item once more. */
    private static final int COPIES = 5;

    private static final int TERM_BYTES = 150;
    private static final int USUAL_NAME_LENGTH = 64;

    private final Set<Term.Cel> expressions = new HashSet<>();
    private long bytes;

    private Contents() {}

    /** The most that one of a connector's parts takes. Any fragment of a cut region may have to search all of it. */
    public static long mostOf(List<Part> parts) {
        long most = 0;
        for (Part part : parts) {
            Set<Integer> cut = part.fragments().stream()
                    .filter(fragment -> !fragment.cuts().isEmpty())
                    .map(Fragment::region)
                    .collect(Collectors.toSet());
            var contents = new Contents();
            part.buffers().forEach(buffer -> buffer.initial().forEach(contents::add));
            part.fragments().forEach(contents::add);
            parts.stream()
                    .filter(other -> other.shard() != part.shard() && !cut.isEmpty())
                    .flatMap(other -> other.fragments().stream())
                    .filter(fragment -> cut.contains(fragment.region()))
                    .forEach(contents::add);
            most = Math.max(most, contents.bytes);
        }
        return most;
    }

    private void add(Fragment fragment) {
        fragment.nodes().forEach(this::addName);
        fragment.ends().forEach(end -> addName(end.name()));
        for (Fragment.Atom atom : fragment.atoms()) {
            switch (atom.primitive()) {
                case Primitive.Filter filter -> addExpression(filter.expression(), List.of());
                case Primitive.Transformer transformer -> addExpression(transformer.expression(), List.of());
                case Primitive.InletCheck check -> addExpression(check.buffer().key(), List.of());
                case Primitive.Rules automaton -> {
                    automaton.cells().forEach(cell -> add(cell.initial()));
                    automaton.rules().forEach(this::add);
                }
                default -> {}
            }
        }
    }

    private void add(Rule rule) {
        bytes += TERM_BYTES;
        Iterables.concat(rule.outputs(), rule.updates()).forEach(assignment -> add(assignment.term()));
        rule.guards().forEach(this::add);
    }

    private void add(Guard guard) {
        switch (guard) {
            case Guard.Equal equal -> List.of(equal.left(), equal.right()).forEach(this::add);
            case Guard.Fits fits -> addExpression(fits.expression(), Guard.Fits.VARIABLES);
            case Guard.Not not -> {
                bytes += TERM_BYTES;
                not.guards().forEach(this::add);
            }
        }
    }

    private void add(Term term) {
        bytes += TERM_BYTES;
        if (term instanceof Term.Constant constant) {
            add(constant.value());
        } else if (term instanceof Term.Cel cel) {
            addExpression(cel.expression(), cel.variables());
            cel.arguments().forEach(this::add);
        }
    }

    private void add(@Nullable Value value) {
        bytes += value == null ? 0 : value.heapBytes() + (long) COPIES * value.size();
    }

    private void addName(String name) {
        bytes += (long) COPIES * Math.max(0, name.length() - USUAL_NAME_LENGTH);
    }

    /** Channels with one expression share its compiled form, but not its text. */
    private void addExpression(String text, List<String> variables) {
        addName(text);
        if (expressions.add(new Term.Cel(text, variables, List.of()))) {
            bytes += Expressions.heapBytes(text);
        }
    }
}
