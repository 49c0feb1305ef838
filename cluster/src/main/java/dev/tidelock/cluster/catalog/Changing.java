package dev.tidelock.cluster.catalog;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The replacement of a running connector's parts by those of another layout.
 *
 * <pre>
 * Running -> Freezing -> Filling -> Switching -> Running
 *            Freezing, Filling -> Resuming -> Running      if it is refused, or the new parts do not match their heirs
 *            Filling -> Freezing                           if its heirs are not known, or no longer fit the old parts
 *            Freezing, Filling -> Stranded                 if it can go neither on nor back
 * </pre>
 */
public sealed interface Changing extends State {
    /** The layout that is replaced. */
    Layout old();

    /** The layout that replaces it. */
    Layout next();

    @Override
    default Layout layout() {
        return next();
    }

    @Override
    default List<Layout> layouts() {
        return List.of(next(), old());
    }

    @Override
    default String word() {
        return "changing";
    }

    @Override
    default boolean isCertain() {
        return false;
    }

    @Override
    default Layout installed() {
        return old();
    }

    @Override
    Changing withLayouts(UnaryOperator<Layout> change);

    /** Pauses the old parts, and decides where their items go. Their ports stay open. */
    record Freezing(Layout old, Layout next) implements Changing {
        @Override
        public Layout layout() {
            return old;
        }

        @Override
        public List<Layout> layouts() {
            return List.of(old, next);
        }

        @Override
        public Changing withLayouts(UnaryOperator<Layout> change) {
            return new Freezing(change.apply(old), change.apply(next));
        }
    }

    /**
     * Has the new parts fetch their items and outcomes, and checks them. They fire nothing.
     *
     * @param heirs null if the leader that decided did not log them
     */
    record Filling(Layout old, Layout next, @Nullable Heirs heirs) implements Changing {
        @Override
        public Layout serving(String port) {
            return old.ports().containsKey(port) ? old : next;
        }

        @Override
        public Changing withLayouts(UnaryOperator<Layout> change) {
            return new Filling(change.apply(old), change.apply(next), heirs);
        }
    }

    /** Passes the clients on to the new parts, lets those fire, and erases the old ones. */
    record Switching(Layout old, Layout next, Fetch fetch) implements Changing, Fetching {
        @Override
        public Layout layout() {
            return next;
        }

        @Override
        public String word() {
            return "running";
        }

        @Override
        public boolean isCertain() {
            return true;
        }

        @Override
        public Layout installed() {
            return next;
        }

        @Override
        public State with(Fetch later) {
            return new Switching(old, next, later);
        }

        @Override
        public Changing withLayouts(UnaryOperator<Layout> change) {
            return new Switching(change.apply(old), change.apply(next), fetch);
        }
    }

    /**
     * Some new parts have fired, and the others cannot be had. It is tried again, since an operator may put back a later backup.
     *
     * @param at where it stopped
     * @param why with the commands that end it
     */
    record Stranded(Changing at, String why) implements Changing {
        @Override
        public Layout old() {
            return at.old();
        }

        @Override
        public Layout next() {
            return at.next();
        }

        @Override
        public Layout layout() {
            return at.layout();
        }

        @Override
        public List<Layout> layouts() {
            return at.layouts();
        }

        @Override
        public Layout serving(String port) {
            return at.serving(port);
        }

        @Override
        public Changing withLayouts(UnaryOperator<Layout> change) {
            return new Stranded(at.withLayouts(change), why);
        }
    }
}
