package dev.tidelock.engine;

import dev.tidelock.engine.link.Links;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.RoundId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Moves phase 2's messages one hop along their routes, or hands them over where they end. It keeps no state. */
final class Relay {
    private final Region region;
    private final int shard;

    Relay(Region region) {
        this.region = region;
        this.shard = region.context.shard();
    }

    /** Passes each neighbour the shares that lie behind it, and prepares this fragment's own. */
    void forward(Messages.Prepare prepare) {
        Map<Integer, List<Messages.Share>> byNeighbour = new TreeMap<>();
        for (Messages.Share share : prepare.getSharesList()) {
            if (share.getRouteList().getLast() == shard) {
                boolean votesLast = prepare.getSharesCount() == 1;
                region.voter.prepare(
                        Wire.roundId(region.id, prepare.getRound()), share, Wire.items(prepare), votesLast);
            } else {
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
            region.sendAlong(way, Messages.Message.newBuilder().setPrepare(behind), Urgency.NOW);
        }
    }

    /** Sends a notice on its way, or acts on one that has arrived. */
    void forward(Messages.Notice notice) {
        if (notice.getRouteList().getLast() == shard) {
            deliver(notice);
        } else {
            // Nothing waits for the acknowledgement of a whole run.
            send(notice, notice.getKind() == Messages.Notice.Kind.ACKNOWLEDGEMENT);
        }
    }

    /** @param mayWait whether a frame will soon leave the same way. News of a short run never waits for it. */
    void send(Messages.Notice notice, boolean mayWait) {
        boolean whole = notice.getPrefix() == Round.WHOLE;
        List<Integer> ahead = wayAhead(notice.getRouteList());
        // News of a short run must not overtake the offers that say what it left behind, so every fragment reads it.
        List<Integer> way = whole || notice.getKind() == Messages.Notice.Kind.QUESTION ? ahead : ahead.subList(0, 1);
        Urgency urgency = mayWait && whole ? Urgency.SOON : Urgency.NOW;
        region.context.closing.add(
                () -> region.sendAlong(way, Messages.Message.newBuilder().setNotice(notice), urgency));
    }

    private void deliver(Messages.Notice notice) {
        List<Integer> route = notice.getRouteList();
        RoundId round = Wire.roundId(region.id, notice.getRound());
        switch (notice.getKind()) {
            case VOTE -> region.decider.vote(round, route.getFirst(), notice.getPrefix(), notice.getVoterTerm());
            case DECISION -> region.voter.decided(round, notice.getPrefix(), route.reversed());
            case ACKNOWLEDGEMENT -> {
                region.commits.acknowledge(round, route.getFirst());
                region.decider.acknowledge(round, route.getFirst());
            }
            case QUESTION -> region.commits.answer(round, route.reversed());
            case RECALL -> region.earlyVotes.recall(round, notice.getVoterTerm(), route.reversed());
            case COPIES -> region.voter.recalled(round.shard(), notice.getVoterTerm(), notice.getCopies());
            case KIND_UNSPECIFIED, UNRECOGNIZED -> throw new IllegalArgumentException("unknown notice " + notice);
        }
    }

    private List<Integer> wayAhead(List<Integer> route) {
        return route.subList(route.indexOf(shard) + 1, route.size());
    }

    /** Items that none of the shares gets are left blank, which keeps the numbers of the others. */
    private static Messages.Prepare narrow(Messages.Prepare prepare, List<Messages.Share> shares) {
        List<Messages.Item> items = Wire.items(prepare);
        BitSet needed = new BitSet();
        for (int share = 0; share < shares.size() && needed.nextClearBit(1) <= items.size(); share++) {
            Wire.needs(shares.get(share)).forEach(need -> needed.set(need.getItem()));
        }
        Messages.Prepare.Builder narrowed = prepare.toBuilder().clearShares().addAllShares(shares);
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
