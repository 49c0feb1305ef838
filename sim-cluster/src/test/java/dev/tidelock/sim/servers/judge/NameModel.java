package dev.tidelock.sim.servers.judge;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** The admin calls about one connector's name, and the states that they can lead to. */
public final class NameModel {
    public static final int NOT_DEPLOYED = -1;

    /** {@code shape} numbers the connector that runs. */
    public record State(int shape, boolean forgotten) {
        public boolean runs() {
            return shape != NOT_DEPLOYED;
        }
    }

    /** What a call can have made of a state, given its answer. None if the answer would be untrue. */
    @FunctionalInterface
    public interface Meaning extends Function<State, List<State>> {
        static Meaning onlyIf(Predicate<State> holds) {
            return state -> holds.test(state) ? List.of(state) : List.of();
        }
    }

    private final CallOrder<State> calls;

    public NameModel(String name) {
        calls = new CallOrder<>(name);
    }

    /** See {@link CallOrder#add}. */
    public void add(String words, Span span, Meaning meaning) {
        calls.add(words, span, meaning);
    }

    public void check() {
        calls.check(new State(NOT_DEPLOYED, false));
    }
}
