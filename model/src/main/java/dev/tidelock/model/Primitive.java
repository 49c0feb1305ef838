package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The behaviour of a channel. Inputs and outputs are numbered from 0, each on their own. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Primitive {
    /** Passes its input to its output. */
    record Sync() implements Primitive {}

    /** Takes from both inputs in one step. */
    record SyncDrain() implements Primitive {}

    /** Takes from exactly one of its two inputs. */
    record AsyncDrain() implements Primitive {}

    /** Gives JSON {@code null} to both outputs in one step. */
    record SyncSpout() implements Primitive {}

    /** Passes its input, and loses it only if it cannot be passed. */
    record Lossy() implements Primitive {}

    /** Passes an item for which the CEL expression over {@code value} holds, and takes and drops any other. */
    record Filter(String expression) implements Primitive {}

    /** Gives the result of the CEL expression over {@code value}. */
    record Transformer(String expression) implements Primitive {}

    /** Passes its input to exactly one of its outputs. */
    record Router() implements Primitive {}

    /** Passes input 0, or input 1 when input 0 cannot flow. */
    record PriorityMerger() implements Primitive {}

    /** A buffer. It takes if not full and gives if not empty, both judged before the step. */
    record Fifo(int capacity, List<Value> initial) implements Primitive {}

    /** A rule-based automaton: in a step, at most one of its rules fires. */
    record Rules(List<Cell> cells, List<Rule> rules) implements Primitive {}

    /** Memory of a rule-based automaton; it starts empty if {@code initial} is null. */
    record Cell(String name, @Nullable Value initial) {}
}
