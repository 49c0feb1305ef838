package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.automaton.search.Prospects;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Whether any step could serve a port's request, if the expected ends were ready. */
record Question(int port, Ends ends, IntPredicate expected) {
    Prospects.Chance answer(Prospects prospects, Patience patience) {
        return prospects.given(ends, expected, patience).chance(port);
    }

    /** A copy for another thread. It leaves out the limits that depend on an item, which can only add steps. */
    Question copy(View view) {
        BitSet supposed = new BitSet();
        IntStream.range(0, view.size()).filter(expected).forEach(supposed::set);
        List<State> states = IntStream.range(0, view.size())
                .mapToObj(end -> state(end, view.end(end).kind()))
                .toList();
        return new Question(port, new Copy(states), supposed::get);
    }

    private State state(int end, End.Kind kind) {
        boolean ready = ends.ready(end);
        List<Value> items = new ArrayList<>(0);
        for (Value item; ready && kind.source() && (item = ends.item(end, items.size())) != null; ) {
            items.add(item);
        }
        Rack rack = ends.rack(end);
        return new State(
                ready,
                ends.certain(end),
                items,
                rack == null ? null : rack.snapshot(),
                ready && kind == End.Kind.CELL ? ends.cell(end) : null);
    }

    private record State(
            boolean ready,
            boolean certain,
            List<Value> items,
            @Nullable Rack rack,
            @Nullable Value content) {}

    private record Copy(List<State> states) implements Ends {
        @Override
        public boolean ready(int end) {
            return states.get(end).ready();
        }

        @Override
        public boolean drops(int end) {
            return false;
        }

        @Override
        public boolean certain(int end) {
            return states.get(end).certain();
        }

        @Override
        public long since(int end) {
            return 0;
        }

        @Override
        public @Nullable Value item(int end, int choice) {
            List<Value> items = states.get(end).items();
            return choice < items.size() ? items.get(choice) : null;
        }

        @Override
        public @Nullable Rack rack(int end) {
            return states.get(end).rack();
        }

        @Override
        public @Nullable Value cell(int end) {
            return states.get(end).content();
        }
    }
}
