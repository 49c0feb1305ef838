package dev.tidelock.compiler;

import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule.Assignment;
import dev.tidelock.model.Term;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Looks into terms and guards: for the inputs and cells that they read, and for expressions. */
public final class Terms {
    private Terms() {}

    /** An argument that its expression never names is only waited for, like a credit. */
    public static Set<Term> read(Term term) {
        return switch (term) {
            case Term.Input _, Term.Memory _ -> Set.of(term);
            case Term.Empty _, Term.Constant _ -> Set.of();
            case Term.Cel cel ->
                union(IntStream.range(0, cel.arguments().size())
                        .filter(index -> names(cel.expression(), cel.variables().get(index)))
                        .mapToObj(index -> read(cel.arguments().get(index))));
        };
    }

    public static Set<Term> read(Guard guard) {
        return switch (guard) {
            case Guard.Equal equal -> union(Stream.of(read(equal.left()), read(equal.right())));
            case Guard.Not not -> union(not.guards().stream().map(Terms::read));
            case Guard.Fits fits -> Set.copyOf(fits.arguments());
        };
    }

    public static Set<Term> union(Stream<Set<Term>> sets) {
        return sets.flatMap(Set::stream).collect(Collectors.toSet());
    }

    /** Whether the channel has an expression. */
    public static boolean canFail(Primitive primitive) {
        return switch (primitive) {
            case Primitive.Filter _, Primitive.Transformer _ -> true;
            case Primitive.Rules rules ->
                rules.rules().stream()
                        .flatMap(rule -> Stream.concat(
                                rule.guards().stream().flatMap(Terms::terms),
                                Stream.concat(rule.outputs().stream(), rule.updates().stream())
                                        .map(Assignment::term)))
                        .anyMatch(Term.Cel.class::isInstance);
            default -> false;
        };
    }

    private static Stream<Term> terms(Guard guard) {
        return switch (guard) {
            case Guard.Equal equal -> Stream.of(equal.left(), equal.right());
            case Guard.Not not -> not.guards().stream().flatMap(Terms::terms);
            case Guard.Fits fits -> fits.arguments().stream();
        };
    }

    private static boolean names(String expression, String variable) {
        return Pattern.compile("(?<!\\w)" + Pattern.quote(variable) + "(?!\\w)")
                .matcher(expression)
                .find();
    }
}
