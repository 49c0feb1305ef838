package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Json;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The other fragments that this one sees, as its neighbours offer them: its subtree, or its neighbourhood in a mesh. */
final class Mirrors {
    private final Negotiation negotiation;
    private final Region region;

    /** By neighbour, then by shard. Several neighbours may offer the same fragment. */
    private final Map<Integer, Map<Integer, Piece>> mirrors = new TreeMap<>();

    private Map<Integer, Piece> pieces;

    Mirrors(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        this.pieces = Map.of(region.own.shard(), region.own);
    }

    /** This fragment first, then one mirror of each other. */
    Collection<Piece> pieces() {
        return pieces.values();
    }

    @Nullable
    Piece piece(int shard) {
        return pieces.get(shard);
    }

    /** With the mirrors that may yet be chosen. */
    Stream<Piece> allPieces() {
        return Stream.concat(
                Stream.of(region.own), mirrors.values().stream().flatMap(offered -> offered.values().stream()));
    }

    Stream<MirrorEnd> mirrorEnds() {
        return pieces().stream().skip(1).flatMap(piece -> piece.ends.stream()).map(MirrorEnd.class::cast);
    }

    void receive(int neighbour, Messages.Offer offer) {
        Map<Integer, Piece> offered = mirrors.computeIfAbsent(neighbour, absent -> new TreeMap<>());
        if (offer.getComplete()) {
            offered.clear();
        }
        offer.getWithdrawnShardsList().forEach(offered::remove);
        for (Messages.Sketch sketch : offer.getSketchesList()) {
            // While the tree is mending, an offer can come back to where it has been.
            if (!sketch.getRouteList().contains(region.own.shard())) {
                Piece mirror = mirror(sketch);
                offered.put(mirror.shard(), mirror);
            }
        }
        if (offer.getComplete() || offer.getWithdrawnShardsCount() + offer.getSketchesCount() > 0) {
            choosePieces();
        }
        for (Messages.EndOffer end : offer.getEndsList()) {
            Piece mirror = offered.get(end.getShard());
            if (mirror != null) {
                MirrorEnd updated = (MirrorEnd) mirror.ends.get(end.getEnd());
                boolean loanChanged = updated.update(end);
                Piece chosen = piece(end.getShard());
                if (chosen == mirror) {
                    negotiation.noteOffer(updated, end, loanChanged);
                }
                // A shortcut leaves out the fragments that may have used the end.
                if (chosen != null && end.getBusy() && (chosen == mirror || !region.isMesh())) {
                    ((MirrorEnd) chosen.ends.get(end.getEnd())).noteBusy();
                }
            }
        }
        for (Messages.Bids bids : offer.getBidsList()) {
            Piece bidder = offered.get(bids.getShard());
            if (bidder != null) {
                negotiation.noteBids(bidder, bids);
            }
        }
        for (int shard : offer.getHandingOverList()) {
            // In a mesh, the news would go round if every way passed it on.
            if (offered.containsKey(shard) && (!region.isMesh() || offered.get(shard) == piece(shard))) {
                expectHandover(shard);
            }
        }
        region.part.noteActivity();
    }

    private void expectHandover(int shard) {
        pieces().stream()
                .filter(piece -> piece.route.contains(shard))
                .forEach(piece -> piece.votes.expectHandover(region.context.nowNanos));
        negotiation.offers.reportHandover(shard);
    }

    void forget(int neighbour) {
        if (mirrors.remove(neighbour) != null) {
            choosePieces();
        }
    }

    private Piece mirror(Messages.Sketch sketch) {
        List<Integer> route = new ArrayList<>(region.own.route);
        route.addAll(sketch.getRouteList());
        Piece mirror = new Piece(Json.read(sketch.getFragment(), Fragment.class), route, sketch.getFragment());
        for (End end : mirror.fragment.ends()) {
            mirror.ends.add(new MirrorEnd(end, region, mirror, mirror.ends.size()));
        }
        return mirror;
    }

    private void choosePieces() {
        Collection<Piece> before = pieces();
        Map<Integer, Piece> chosen = new LinkedHashMap<>();
        chosen.put(region.own.shard(), region.own);
        negotiation.overlay.choose(mirrors, chosen);
        if (region.isMesh() && chosen.equals(pieces)) {
            // Only a spare way has come or gone.
            return;
        }
        pieces = chosen;
        for (Piece piece : before) {
            if (piece(piece.shard()) != piece) {
                negotiation.offers.withdraw(piece);
                negotiation.commit.coordinator.lose(piece);
            }
        }
        negotiation.offers.reportPieces();
        negotiation.notePieces(Set.copyOf(before));
    }
}
