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
 * @param rules null for buffers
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
        @Nullable CellRules rules,
        boolean total,
        List<Long> places,
        String mainName,
        long tokens,
        int circuit) {

    /** Whether a cell's own rules bring items into the heir as they do into it. */
    boolean isFilledLike(Profile heir) {
        return rules == null || (heir.rules != null && rules.fillsLike(heir.rules));
    }

    boolean isReadLike(Profile heir) {
        return rules == null || (heir.rules != null && rules.readsLike(heir.rules));
    }

    boolean givesTo(int output) {
        return rules == null || rules.giving(output).isPresent();
    }

    /** How long a keyed buffer keeps an item, or for how many tries. A lease promises the item nothing. */
    long limit() {
        return keyed == null ? 0 : times().getLast();
    }

    boolean isQueue() {
        return rules == null && (keyed == null || keyed instanceof Primitive.Delay);
    }

    boolean isRack() {
        return keyed != null && keyed.isRack();
    }

    boolean countsTries() {
        return keyed instanceof Primitive.Jobs;
    }

    /** The settings of a keyed buffer that say when its items leave. */
    List<Long> times() {
        return switch (keyed) {
            case null -> List.of();
            case Primitive.Bag _, Primitive.Pool _ -> List.of(0L);
            case Primitive.Delay delay -> List.of(delay.millis());
            case Primitive.Log log -> List.of(log.millis());
            case Primitive.Join join -> List.of(join.millis());
            case Primitive.Mailbox mailbox -> List.of(mailbox.millis());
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
