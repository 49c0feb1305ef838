package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** An item that a rule computes, or no item. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Term {
    /** No item: the content of an empty cell. */
    record Empty() implements Term {}

    record Constant(Value value) implements Term {}

    /** The item at an input that flows in this rule. */
    record Input(int index) implements Term {}

    /** The content of a cell before the step. */
    record Memory(int cell) implements Term {}

    /** A CEL expression in which each of {@code variables} is bound to its argument. Empty if an argument is. */
    record Cel(String expression, List<String> variables, List<Term> arguments) implements Term {}
}
