package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.proto.Messages;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Repeats offers to the neighbours above the parent. Their rounds then come the same way, so a step across a wire that
 * closes a ring does not wait for the rest of the ring.
 */
final class Shortcuts {
    private final Negotiation negotiation;

    /** By neighbour, the fragments that are offered to it. */
    private final Map<Integer, Set<Integer>> offered = new HashMap<>(0);

    Shortcuts(Negotiation negotiation) {
        this.negotiation = negotiation;
    }

    /** The offer has just gone to the parent. */
    void send(List<Integer> higherNeighbours, Messages.OfferOrBuilder offer, Urgency urgency) {
        if (offer.getComplete()) {
            offered.clear();
        }
        for (int neighbour : higherNeighbours) {
            Messages.Offer share = shareFor(neighbour, offer);
            if (!share.equals(Messages.Offer.getDefaultInstance())) {
                negotiation.region.sendAlong(
                        List.of(neighbour), Messages.Message.newBuilder().setOffer(share), urgency);
            }
        }
    }

    private Messages.Offer shareFor(int neighbour, Messages.OfferOrBuilder offer) {
        Set<Integer> shards = offered.computeIfAbsent(neighbour, _ -> new HashSet<>());
        Messages.Offer.Builder share = Messages.Offer.newBuilder().setComplete(offer.getComplete());
        for (int shard : offer.getWithdrawnShardsList()) {
            if (shards.remove(shard)) {
                share.addWithdrawnShards(shard);
            }
        }
        for (Messages.Sketch sketch : offer.getSketchesList()) {
            // Of several fragments on a route that could offer it, only the last does.
            if (sketch.getRouteList().stream().skip(1).noneMatch(shard -> hasWire(shard, neighbour))) {
                shards.add(sketch.getRouteList().getLast());
                share.addSketches(sketch);
            }
        }
        for (Messages.EndOffer end : offer.getEndsList()) {
            if (shards.contains(end.getShard())) {
                share.addEnds(end);
            }
        }
        return share.build();
    }

    private boolean hasWire(int shard, int neighbour) {
        Piece piece = negotiation.piece(shard);
        return piece != null && piece.fragment.cuts().stream().anyMatch(cut -> cut.neighbour() == neighbour);
    }
}
