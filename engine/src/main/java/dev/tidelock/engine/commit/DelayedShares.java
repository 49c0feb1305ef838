package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Delays the shares that need a buffer on whose other end rounds rely, until those are over or their coordinator is out of reach. If
 * the share's own coordinator relies on buffers too, each could wait for the other. Then only the one that outranks the other waits.
 */
final class DelayedShares {
    /** One would do for a coordinator that plans at once. */
    private static final int ROUND_TRIPS_TO_RETRY = 2;

    private record Refusal(RoundId round, long nanos) {}

    private record Share(RoundId round, List<OwnEnd> awaited, Runnable prepare) {}

    private final Region region;
    private final List<Share> shares = new ArrayList<>(0);

    /** By end, the last share that might not wait for it. */
    private final Map<OwnEnd, Refusal> refusals = new LinkedHashMap<>(0);

    DelayedShares(Region region) {
        this.region = region;
    }

    /** A coordinator's shares stay in order. */
    void enter(RoundId round, boolean reliesOnBuffers, List<Messages.Need> needs, Runnable prepare) {
        List<OwnEnd> awaited = new ArrayList<>(0);
        for (Messages.Need need : needs) {
            if (!(region.own.offeredEnds().get(need.getEnd()) instanceof OwnEnd end) || !end.isBlockedBriefly()) {
                continue;
            }
            if (reliesOnBuffers && !end.outranksBlocker(Chain.of(round))) {
                refusals.put(end, new Refusal(round, region.context.nowNanos));
            } else if (!awaited.contains(end)) {
                awaited.add(end);
                end.needRefused();
            }
        }
        if (awaited.isEmpty()
                && (shares.isEmpty() || shares.stream().noneMatch(share -> share.round.shard() == round.shard()))) {
            prepare.run();
        } else {
            shares.add(new Share(round, awaited, prepare));
        }
    }

    /** The decision of a round that was refused shows how soon its coordinator can try again. */
    void decided(RoundId round) {
        if (refusals.isEmpty() && shares.isEmpty()) {
            return;
        }
        refusals.forEach((end, refusal) -> {
            if (refusal.round.equals(round)) {
                long roundTripNanos = region.context.nowNanos - refusal.nanos + region.context.commitNanos;
                end.expectRetryWithin(ROUND_TRIPS_TO_RETRY * roundTripNanos);
            }
        });
        refusals.values().removeIf(refusal -> refusal.round.equals(round));
        shares.stream()
                .filter(share -> share.round.equals(round))
                .forEach(share -> share.awaited.forEach(OwnEnd::needMet));
        if (shares.removeIf(share -> share.round.equals(round))) {
            region.schedule();
        }
    }

    void admit() {
        if (shares.isEmpty() || !region.part.isAlive()) {
            return;
        }
        Set<Integer> waiting = new HashSet<>();
        for (Iterator<Share> each = shares.iterator(); each.hasNext(); ) {
            Share share = each.next();
            if (waiting.contains(share.round.shard()) || share.awaited.stream().anyMatch(OwnEnd::isBlockedBriefly)) {
                waiting.add(share.round.shard());
                share.awaited.forEach(OwnEnd::needRefused);
            } else {
                each.remove();
                share.awaited.forEach(OwnEnd::needMet);
                share.prepare.run();
            }
        }
    }
}
