package dev.tidelock.automaton.search;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * The symbolic constraint automaton of some fragments of one region. It holds no state of the connector, and finds
 * transitions by colouring outwards from the longest-waiting source.
 *
 * <p>Ends are numbered through the fragments in order. A cut wire whose other half is not among the fragments carries
 * no flow and gives no reason. It is deterministic, and used by one thread.
 */
public interface Automaton {
    /** Compiles a fragment's expressions. No automaton compiles them again while they are referred to. */
    static List<Expression> compileExpressions(Fragment fragment) {
        List<Expression> compiled = new ArrayList<>();
        for (Wiring.Atom atom : new Wiring(List.of(fragment), false).atoms) {
            if (atom.behaviour() instanceof Expression expression) {
                compiled.add(expression.probe());
            } else if (atom.behaviour() instanceof RuleTable rules) {
                compiled.addAll(rules.expressions());
            }
        }
        return compiled;
    }

    static Automaton of(List<Fragment> fragments, Ends ends) {
        return new SearchAutomaton(fragments, ends);
    }

    /**
     * Says that the end may have become ready or certain, or changed its items or content, other than by a step that
     * {@link #next} returned. All ends of a new automaton count as woken.
     */
    void wake(int end);

    /** Has it search again wherever a search has run past its limit. Returns whether one has. */
    boolean wakeUndecided();

    /**
     * Finds an allowed, connected step, or returns false if there is none. The caller makes the step's uses visible
     * through {@link Ends} before it calls again.
     */
    default boolean next(Step step) {
        return next(step, Patience.ENDLESS);
    }

    /** As {@link #next(Step)}, or it throws {@link Patience.RanOut}. Nothing is lost then, but the next call starts over. */
    boolean next(Step step, Patience patience);

    /**
     * Searches other ends, such as a copy of the automaton's own. Another thread may do so, if meanwhile nothing is called but
     * {@code explain}. Every change since the copy was made must be woken afterwards.
     */
    boolean next(Step step, Ends seen, Patience patience);

    /** Why no step uses this end, supposing that it is ready. Empty if one could. */
    default List<Obstacle> explain(int end) {
        return explain(end, Patience.ENDLESS);
    }

    /** As {@link #explain(int)}, or it throws {@link Patience.RanOut}. */
    List<Obstacle> explain(int end, Patience patience);

    /**
     * Says that a {@linkplain Step#propose proposed} step will fire, before its uses are made visible. Those that it serves go to
     * the back of their queues.
     */
    void accept();

    /** Whether a step might use several sources. */
    boolean hasJoins();

    /** Whether {@link #repeatsWith} can hold for any item. */
    boolean mayRepeat();

    /**
     * Whether the step that {@link #next} has just found would be found again, with that item in place of its own, if its ends stayed
     * ready and no other end changed. If so, its first use is its only source, and its other uses are sinks that get the item unchanged.
     * It may say no when in doubt. It reads the item with no limit of time, so the caller bounds the item's size.
     */
    boolean repeatsWith(Value item);

    /** Explains other ends. Any thread may do so at any time. */
    List<Obstacle> explain(int end, Ends seen, Patience patience);
}
