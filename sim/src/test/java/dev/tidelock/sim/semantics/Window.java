package dev.tidelock.sim.semantics;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.search.Automaton;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Value;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An automaton over some fragments, and what it sees of a world. */
final class Window implements Ends {
    final List<End> ends;
    final Automaton automaton;
    final BitSet uncertain = new BitSet();
    /** Uncertain ends that seem not to be ready, whatever they are. */
    final BitSet hidden = new BitSet();

    private final long[] since;
    private World world;
    private long clock;

    Window(List<Fragment> fragments, World world) {
        this.world = world;
        ends = fragments.stream().flatMap(fragment -> fragment.ends().stream()).toList();
        since = new long[ends.size()];
        automaton = Automaton.of(fragments, this);
    }

    /** Moves on to another world, and wakes no more ends than the automaton's contract asks. */
    void show(World next, BitSet used) {
        for (int index = 0; index < ends.size(); index++) {
            End end = ends.get(index);
            boolean news = next.waiting(end)
                    && (!world.waiting(end)
                            || !next.offers(end).equals(world.offers(end))
                            || !next.entries(end).equals(world.entries(end)));
            if (news || used.get(index)) {
                since[index] = ++clock;
            }
            if (news && !used.get(index)) {
                automaton.wake(index);
            }
        }
        world = next;
    }

    @Override
    public boolean ready(int end) {
        return !hidden.get(end) && (ends.get(end).lossy() || world.waiting(ends.get(end)));
    }

    @Override
    public boolean drops(int end) {
        return !world.waiting(ends.get(end));
    }

    @Override
    public @Nullable Rack rack(int end) {
        return ends.get(end).isRack() ? world.rack(ends.get(end)) : null;
    }

    @Override
    public int groupRoom(int end, Value item) {
        return world.holdsIdOf(ends.get(end), item) ? DUPLICATE : AMPLE;
    }

    @Override
    public boolean certain(int end) {
        return !uncertain.get(end);
    }

    @Override
    public long since(int end) {
        return since[end];
    }

    @Override
    public @Nullable Value item(int end, int choice) {
        if (!ready(end)) {
            throw new AssertionError("read the end " + ends.get(end) + ", which is not ready");
        }
        List<Value> offers = world.offers(ends.get(end));
        return choice < offers.size() ? offers.get(choice) : null;
    }

    @Override
    public @Nullable Value cell(int end) {
        return item(end, 0);
    }
}
