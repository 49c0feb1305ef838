package dev.tidelock.compiler.compare;

import dev.tidelock.model.Primitive;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a holder is and whom it serves, in terms that no node's name or position enters.
 *
 * @param sort tells buffers from cells, and cells by their own names
 * @param keyed null for fifos and cells
 * @param puts the ports whose items can reach it
 * @param takes the ports that its items can reach
 * @param gates the ports whose items are drained together with its own
 * @param wayIn a digest of all channels and ports from which items come, its own channel included
 * @param wayOut the same for where they go
 * @param wayOutShape {@code wayOut} without the names of ports
 * @param surroundings digests of what is around it in any direction, the widest view first
 * @param treatment the expressions that its items have passed, and will
 * @param course all the expressions that could fail on its items
 * @param total whether it holds only {@link Totals}, or what is made of them
 * @param places where it is in a circuit of tokens, in each of {@link Circuits#VIEWS}; empty if no token comes to it
 * @param mainName its name if that has only nodes of the main component, and otherwise empty
 * @param tokens a sum of digests of the items with which it starts
 */
record Profile(
        Succession.Holder holder,
        int vertex,
        String sort,
        Primitive.@Nullable Keyed keyed,
        PortSet puts,
        PortSet takes,
        PortSet gates,
        long wayIn,
        long wayOut,
        long wayOutShape,
        List<Long> surroundings,
        Treatment treatment,
        Hurdles.Course course,
        boolean total,
        List<Long> places,
        String mainName,
        long tokens,
        int circuit) {

    /**
     * Routes from the put ports and to the take ports, known by the expressions that judge or rewrite items on them.
     *
     * @param commonAfter a digest of {@code after} without the routes to ports that the other connector lacks
     */
    record Treatment(PortSet before, PortSet after, long commonAfter, Joins.Debts debts) {
        boolean sameWayOut(Treatment heir) {
            return after.digest == heir.after.digest;
        }

        /** New routes do not count. */
        boolean sameWayIn(Treatment heir) {
            return before.digest == heir.before.digest || (!before.isEmpty() && !before.exceeds(heir.before));
        }
    }

    /** Whether what is handed over ends as in the old connector, or as if it had been put to the new. */
    boolean goesOnIn(Profile heir) {
        return treatment.sameWayOut(heir.treatment) || treatment.sameWayIn(heir.treatment) || sameTotalIn(heir);
    }

    /** Whether it is a total that means the same as before at each port that stays. Other ports may come and go. */
    boolean sameTotalIn(Profile heir) {
        return total && heir.total && treatment.commonAfter == heir.treatment.commonAfter;
    }

    /** The settings of a keyed buffer that say when its items leave. */
    List<Long> times() {
        return switch (keyed) {
            case null -> List.of();
            case Primitive.Delay delay -> List.of(delay.millis());
            case Primitive.Join join -> List.of(join.millis());
            case Primitive.Jobs jobs -> List.of(jobs.leaseMillis(), (long) jobs.tries());
        };
    }

    /** The readers of its items. What nobody reads serves those whom it lets through. */
    PortSet owners() {
        return takes.isEmpty() ? gates : takes;
    }

    /** The same for holders between which nothing could choose. */
    List<Long> likeness() {
        return List.of(wayIn, wayOut, surroundings.getFirst(), holder.capacity());
    }
}
