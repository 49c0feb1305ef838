package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.proto.Messages;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Says which fragments of a region see which others: who gets this one's {@link Offers}, and whose it {@linkplain Mirrors mirrors}. */
sealed interface Overlay permits Tree, Mesh {
    Set<Integer> neighbours();

    /** Shards from the highest fragment that sees all that this one does, down to this one. */
    List<Integer> path();

    /** The neighbour may have forgotten all that it was told. */
    void greet(int neighbour);

    void receive(int neighbour, Messages.Standing standing);

    void lose(int neighbour);

    /** Whether this fragment takes that neighbour's offers. */
    boolean listensTo(int neighbour);

    /** Whether that fragment is either in sight or above this one, unless something has failed. */
    boolean expects(int shard);

    /**
     * Adds one mirror of each fragment that this one is to see.
     *
     * @param offered by neighbour, then by shard
     */
    void choose(Map<Integer, Map<Integer, Piece>> offered, Map<Integer, Piece> chosen);

    /** The neighbours that get offers now. */
    Collection<Integer> listeners();

    /** Whether any of them is to hear of that fragment. */
    boolean passesOn(Piece piece);

    /** Gives each of them its part of the offer. */
    void send(Messages.Offer.Builder offer, Urgency urgency);
}
