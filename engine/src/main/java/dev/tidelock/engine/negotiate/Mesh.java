package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.model.Neighbourhood;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * An overlay with no root. A fragment's offers spread along the wires that its steps may take, and no further, so each fragment sees
 * just its {@link Neighbourhood}. Where they come by several ways, it uses the shortest, and keeps the others for when that fails.
 */
final class Mesh implements Overlay {
    /** A neighbour that has answered a greeting. */
    private static final class Listener {
        /** The fragments whose sketches it has. */
        final Set<Integer> shards = new HashSet<>();

        boolean isNew = true;
    }

    private final Negotiation negotiation;
    private final Region region;
    private final Set<Integer> neighbours = new TreeSet<>();
    private final Set<Integer> near;

    /** By neighbour, the other fragments of which it hears from this one. */
    private final Map<Integer, Set<Integer>> onward = new HashMap<>();

    private final Map<Integer, Listener> listeners = new TreeMap<>();
    private final Set<Integer> ungreeted = new TreeSet<>();
    private final Chore tell;

    Mesh(Negotiation negotiation, Neighbourhood neighbourhood) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        this.near = Set.copyOf(neighbourhood.shards());
        this.tell = new Chore(region.context.reporting::add, this::tell);
        region.own.fragment.cuts().forEach(cut -> neighbours.add(cut.neighbour()));
        neighbourhood.onward().forEach(way -> onward.put(way.neighbour(), Set.copyOf(way.shards())));
    }

    @Override
    public Set<Integer> neighbours() {
        return neighbours;
    }

    @Override
    public List<Integer> path() {
        return region.own.route;
    }

    @Override
    public void greet(int neighbour) {
        ungreeted.add(neighbour);
        tell.schedule();
    }

    @Override
    public void receive(int neighbour, Messages.Standing standing) {
        if (standing.getAsks()) {
            greet(neighbour);
        }
        if (standing.getAsks() || !listeners.containsKey(neighbour)) {
            listeners.put(neighbour, new Listener());
            negotiation.offers.repeat();
        }
    }

    @Override
    public void lose(int neighbour) {
        listeners.remove(neighbour);
        negotiation.mirrors.forget(neighbour);
    }

    @Override
    public boolean listensTo(int neighbour) {
        return listeners.containsKey(neighbour);
    }

    @Override
    public boolean expects(int shard) {
        return near.contains(shard);
    }

    @Override
    public void choose(Map<Integer, Map<Integer, Piece>> offered, Map<Integer, Piece> chosen) {
        Map<Integer, Piece> shortest = new TreeMap<>();
        offered.values()
                .forEach(pieces -> pieces.forEach((shard, piece) -> shortest.merge(shard, piece, this::better)));
        chosen.putAll(shortest);
    }

    /** Rounds would be given up for a change between equals. */
    private Piece better(Piece one, Piece other) {
        int longer = one.route.size() - other.route.size();
        return longer > 0 || (longer == 0 && other.equals(negotiation.piece(other.shard()))) ? other : one;
    }

    @Override
    public Collection<Integer> listeners() {
        return listeners.keySet();
    }

    @Override
    public boolean passesOn(Piece piece) {
        return piece.isOwn() || onward.values().stream().anyMatch(shards -> shards.contains(piece.shard()));
    }

    @Override
    public void send(Messages.Offer.Builder offer, Urgency urgency) {
        tell();
        listeners.forEach((neighbour, listener) -> {
            Messages.Offer share = shareFor(neighbour, listener, offer);
            if (!share.equals(Messages.Offer.getDefaultInstance())) {
                region.sendAlong(
                        List.of(neighbour), Messages.Message.newBuilder().setOffer(share), urgency);
            }
        });
    }

    /** Sketches are repeated for a new listener. The others keep their mirrors, and with them their rounds. */
    private Messages.Offer shareFor(int neighbour, Listener listener, Messages.OfferOrBuilder offer) {
        Messages.Offer.Builder share = Messages.Offer.newBuilder().setComplete(listener.isNew);
        listener.isNew = false;
        offer.getWithdrawnShardsList().stream().filter(listener.shards::remove).forEach(share::addWithdrawnShards);
        for (Messages.Sketch sketch : offer.getSketchesList()) {
            int shard = sketch.getRouteList().getLast();
            boolean isFor = shard == region.own.shard()
                    || onward.getOrDefault(neighbour, Set.of()).contains(shard);
            if (isFor && !sketch.getRouteList().contains(neighbour) && listener.shards.add(shard)) {
                share.addSketches(sketch);
            }
        }
        for (Messages.EndOffer end : offer.getEndsList()) {
            if (listener.shards.contains(end.getShard())) {
                share.addEnds(end);
            }
        }
        for (Messages.Bids bids : offer.getBidsList()) {
            if (listener.shards.contains(bids.getShard())) {
                share.addBids(bids);
            }
        }
        offer.getHandingOverList().stream().filter(listener.shards::contains).forEach(share::addHandingOver);
        return share.build();
    }

    private void tell() {
        for (int neighbour : ungreeted) {
            Messages.Standing.Builder standing =
                    Messages.Standing.newBuilder().setAsks(!listeners.containsKey(neighbour));
            region.send(neighbour, Messages.Message.newBuilder().setStanding(standing));
        }
        ungreeted.clear();
    }
}
