package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.link.Links;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Moves phase 2's messages one hop along their routes. It keeps no state. */
final class Relay {
    private final Region region;
    private final Topology topology;
    private final int shard;

    Relay(Region region, Topology topology) {
        this.topology = topology;
        this.region = region;
        this.shard = region.part.self.shard();
    }

    /** Passes each neighbour the shares that lie behind it. */
    void forward(Messages.Prepare prepare) {
        if (prepare.getSharesCount() == 1 && endsHere(prepare.getShares(0).getRouteList())) {
            return;
        }
        Map<Integer, List<Messages.Share>> byNeighbour = new TreeMap<>();
        for (Messages.Share share : prepare.getSharesList()) {
            if (!endsHere(share.getRouteList())) {
                byNeighbour
                        .computeIfAbsent(wayAhead(share.getRouteList()).getFirst(), hop -> new ArrayList<>())
                        .add(share);
            }
        }
        for (List<Messages.Share> shares : byNeighbour.values()) {
            List<Integer> way = wayAhead(shares.getFirst().getRouteList());
            for (Messages.Share share : shares.subList(1, shares.size())) {
                way = Links.commonWay(way, wayAhead(share.getRouteList()));
            }
            Messages.Prepare behind = shares.size() == prepare.getSharesCount() ? prepare : narrow(prepare, shares);
            // A share that needs no vote goes with its decision.
            boolean awaitsVote = shares.size() > 1 || shares.getFirst().getBallotTerm() == 0;
            region.sendAlong(
                    way,
                    Messages.Message.newBuilder().setPrepare(behind),
                    awaitsVote ? Urgency.NOW : Urgency.EVENTUALLY);
        }
    }

    /** Sends a notice on its way. Nothing waits for the acknowledgement of a whole run. */
    void forward(Messages.Notice notice) {
        send(notice, notice.getKind() == Messages.Notice.Kind.ACKNOWLEDGEMENT);
    }

    /** Asks along the way that the coordinator's prepare came, and along the tree too if that now leads another way. */
    void askCoordinator(Messages.Notice.Builder notice, List<Integer> route) {
        forward(notice.clone().addAllRoute(route.reversed()).build());
        List<Integer> path = topology.path();
        int coordinator = path.indexOf(route.getFirst());
        if (coordinator >= 0 && !path.subList(coordinator, path.size()).equals(route)) {
            forward(notice.addAllRoute(path.subList(coordinator, path.size()).reversed())
                    .build());
        }
        List<Integer> other = topology.routeTo(route.getFirst());
        if (other != null && !other.equals(route.reversed())) {
            forward(notice.clearRoute().addAllRoute(other).build());
        }
    }

    /** @param mayWait whether a frame will soon leave the same way. News of a short run never waits for it. */
    void send(Messages.Notice notice, boolean mayWait) {
        send(notice, mayWait && notice.getPrefix() == Round.WHOLE ? Urgency.SOON : Urgency.NOW);
    }

    void send(Messages.Notice notice, Urgency urgency) {
        boolean whole = notice.getPrefix() == Round.WHOLE;
        List<Integer> ahead = wayAhead(notice.getRouteList());
        // News of a short run must not overtake the offers that say what it left behind, so every fragment reads it.
        List<Integer> way = whole || notice.getKind() == Messages.Notice.Kind.QUESTION ? ahead : ahead.subList(0, 1);
        region.context.closing.add(
                () -> region.sendAlong(way, Messages.Message.newBuilder().setNotice(notice), urgency));
    }

    boolean endsHere(List<Integer> route) {
        return route.getLast() == shard;
    }

    private List<Integer> wayAhead(List<Integer> route) {
        return route.subList(route.indexOf(shard) + 1, route.size());
    }

    /** Items that none of the shares gets are left blank, which keeps the numbers of the others. */
    private static Messages.Prepare narrow(Messages.Prepare prepare, List<Messages.Share> shares) {
        Messages.Prepare.Builder narrowed = Messages.Prepare.newBuilder()
                .setRound(prepare.getRound())
                .setCargo(prepare.getCargo())
                .addAllShares(shares);
        for (Messages.Share share : shares) {
            if (share.getNeedsAllItems()) {
                return narrowed.build();
            }
        }
        List<Messages.Item> items = Wire.items(prepare);
        BitSet needed = new BitSet();
        for (int share = 0; share < shares.size() && needed.nextClearBit(1) <= items.size(); share++) {
            Wire.needs(shares.get(share))
                    .forEach(need -> needed.set(need.getItem(), need.getItem() + Math.max(1, need.getRun())));
        }
        if (needed.nextClearBit(1) <= items.size()) {
            Messages.Cargo.Builder cargo = Messages.Cargo.newBuilder();
            for (int index = 0; index < items.size(); index++) {
                cargo.addItems(needed.get(index + 1) ? items.get(index) : Messages.Item.getDefaultInstance());
            }
            narrowed.setCargo(cargo.build().toByteString());
        }
        return narrowed.build();
    }
}
