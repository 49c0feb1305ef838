package dev.tidelock.sim.servers.judge;

import static java.util.stream.Collectors.joining;

import dev.tidelock.sim.servers.world.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** The admin calls about one connector's name. They overlap, so it searches for an order in which each answer is true. */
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

    private record Call(String words, Span span, Meaning meaning) {}

    private record Position(BitSet placed, State state) {}

    private final String name;
    private final List<Call> calls = new ArrayList<>();

    public NameModel(String name) {
        this.name = name;
    }

    /** A call without an answer may act at any later time, or never. */
    public void add(String words, Span span, Meaning meaning) {
        calls.add(new Call(words, span, meaning));
    }

    public void check() {
        if (!explains(new Position(new BitSet(), new State(NOT_DEPLOYED, false)), new HashSet<>())) {
            World.require(
                    false,
                    "no order explains the admin answers: about " + name
                            + calls.stream()
                                    .map(call -> "\n  " + call.span() + " " + call.words())
                                    .collect(joining()));
        }
    }

    private boolean explains(Position position, Set<Position> tried) {
        long firstAnswerNanos = Span.NEVER;
        for (int i = position.placed().nextClearBit(0);
                i < calls.size();
                i = position.placed().nextClearBit(i + 1)) {
            firstAnswerNanos = Math.min(firstAnswerNanos, calls.get(i).span().answeredNanos());
        }
        if (firstAnswerNanos == Span.NEVER) {
            return true;
        }
        for (int i = position.placed().nextClearBit(0);
                i < calls.size();
                i = position.placed().nextClearBit(i + 1)) {
            if (calls.get(i).span().sentNanos() <= firstAnswerNanos) {
                BitSet placed = (BitSet) position.placed().clone();
                placed.set(i);
                for (State next : calls.get(i).meaning().apply(position.state())) {
                    boolean idle = calls.get(i).span().answeredNanos() == Span.NEVER && next.equals(position.state());
                    var after = new Position(placed, next);
                    if (!idle && tried.add(after) && explains(after, tried)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
