package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** A condition of a rule. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Guard {
    /** Both terms are empty, or both are the same JSON value (numbers compare across types) or the same bytes. */
    record Equal(Term left, Term right) implements Guard {}

    /** Not all of {@code guards} hold. */
    record Not(List<Guard> guards) implements Guard {}

    /** The CEL expression over {@code a} and {@code b}, the two inputs, is true. One that fails is not. Only a {@linkplain Primitive.Pool#picker picker} has it. */
    record Fits(String expression) implements Guard {
        public static final List<String> VARIABLES = List.of("a", "b");

        public List<Term> arguments() {
            return List.of(new Term.Input(Primitive.Pool.ASK), new Term.Input(Primitive.Pool.HELD));
        }
    }
}
