package dev.tidelock.compiler;

import java.util.List;

/**
 * What a holder is and whom it serves, in terms that no node's name or position enters.
 *
 * @param sort tells buffers from cells, and cells by their own names
 * @param puts the ports whose items can reach it
 * @param takes the ports that its items can reach
 * @param gates the ports whose items are drained together with its own
 * @param wayIn a digest of all channels and ports from which items come, its own channel included
 * @param wayOut the same for where they go
 * @param wayOutShape {@code wayOut} without the names of ports
 * @param surroundings digests of what is around it in any direction, the widest view first
 * @param mainName its name if that has only nodes of the main component, and otherwise empty
 */
record Profile(
        Succession.Holder holder,
        String sort,
        PortSet puts,
        PortSet takes,
        PortSet gates,
        long wayIn,
        long wayOut,
        long wayOutShape,
        List<Long> surroundings,
        String mainName,
        int circuit) {

    /** The readers of its items. What nobody reads serves those whom it lets through. */
    PortSet owners() {
        return takes.isEmpty() ? gates : takes;
    }

    /** The same for holders between which nothing could choose. */
    List<Long> likeness() {
        return List.of(wayIn, wayOut, surroundings.getFirst(), holder.capacity());
    }
}
