package dev.tidelock.sim.servers.judge;

import static java.util.stream.Collectors.joining;

import dev.tidelock.sim.servers.world.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Calls about one connector's name. They overlap, so it searches for an order in which each answer is true of the state {@code S}. */
public final class CallOrder<S> {
    private record Call<S>(String words, Span span, Function<S, List<S>> meaning) {}

    private record Position<S>(BitSet placed, S state) {}

    private final String name;
    private final List<Call<S>> calls = new ArrayList<>();

    public CallOrder(String name) {
        this.name = name;
    }

    /**
     * A call without an answer may act at any later time, or never.
     *
     * @param meaning what the call can have made of a state, given its answer; none if the answer would be untrue
     */
    public void add(String words, Span span, Function<S, List<S>> meaning) {
        calls.add(new Call<>(words, span, meaning));
    }

    public void check(S first) {
        if (!explains(new Position<>(new BitSet(), first), new HashSet<>())) {
            World.require(
                    false,
                    "no order explains the admin answers: about " + name
                            + calls.stream()
                                    .map(call -> "\n  " + call.span() + " " + call.words())
                                    .collect(joining()));
        }
    }

    private boolean explains(Position<S> position, Set<Position<S>> tried) {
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
                for (S next : calls.get(i).meaning().apply(position.state())) {
                    boolean idle = calls.get(i).span().answeredNanos() == Span.NEVER && next.equals(position.state());
                    var after = new Position<>(placed, next);
                    if (!idle && tried.add(after) && explains(after, tried)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
