package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets a fragment vote before its share is saved, which takes its commit off a round's path. A port that a coordinator keeps
 * using is pledged to that coordinator's term, in the log. The coordinator then saves a copy of each share that it commits on an
 * early vote, and a later leader of this shard must get those back, by {@link PledgeRecovery}, before it uses the port.
 */
final class Pledges {
    /** A stalled log must not leave the coordinator with more copies than one message can bring back. */
    private static final long UNSAVED_BYTES = 4L << 20;

    private static final int BYTES_PER_HOLD = 64;

    /** A pledge ends after a whole period without a round, since a failover would wait for its coordinator. */
    private static final long PERIOD_MILLIS = 500;

    private final Region region;
    private final Context context;
    private final Map<PortEnd, Chain> pledged = new LinkedHashMap<>();
    private final Set<PortEnd> usedThisPeriod = new HashSet<>();
    private final Chore review;
    private long unsavedBytes;

    Pledges(Region region) {
        this.region = region;
        this.context = region.context;
        this.review = new Chore(context.timers.afterMillis(PERIOD_MILLIS), this::endIdle);
    }

    /** Returns whether the vote on a share that has just been written may go at once. Pledges its ports if need be. */
    boolean admit(RoundId round, List<Integer> route, List<Hold> holds) {
        if (!holds.stream().allMatch(Pledges::isKnownToCoordinator)) {
            return false;
        }
        Chain chain = Chain.of(round);
        boolean early = unsavedBytes < UNSAVED_BYTES;
        long bytes = 0;
        PortEnd previous = null;
        for (Hold hold : holds) {
            PortEnd port = (PortEnd) hold.end();
            bytes += BYTES_PER_HOLD + (hold.value() == null ? 0 : hold.value().size());
            if (port != previous) {
                previous = port;
                early &= pledge(port, chain, round, route);
            }
        }
        if (early) {
            long added = bytes;
            unsavedBytes += added;
            context.afterCommit(false, () -> unsavedBytes -= added);
        }
        return early;
    }

    /** Each pledge's end follows its shares in the log, so it needs nobody's consent. */
    void endAll() {
        usedThisPeriod.clear();
        endIdle();
    }

    /** Whether the coordinator can write down the hold's effect. What a lossy sink does is settled only here. */
    private static boolean isKnownToCoordinator(Hold hold) {
        return hold.role() == Hold.Role.USE && hold.end() instanceof PortEnd port && !port.definition.lossy();
    }

    /** Returns whether a later leader could apply a copy of a share to the port, as the log has it now. */
    private boolean pledge(PortEnd port, Chain chain, RoundId round, List<Integer> route) {
        Chain holder = pledged.get(port);
        if (holder == null || (holder.shard() == chain.shard() && holder.term() < chain.term())) {
            pledged.put(port, chain);
            region.part.write(new Effect.Pledge(port.store.index(), round, route));
            review.schedule();
        } else if (!holder.equals(chain)) {
            return false;
        }
        usedThisPeriod.add(port);
        return region.part.isSaved(port.store.index());
    }

    private void endIdle() {
        for (Iterator<PortEnd> ports = pledged.keySet().iterator(); ports.hasNext(); ) {
            PortEnd port = ports.next();
            if (!usedThisPeriod.contains(port)) {
                ports.remove();
                region.part.write(new Effect.Unpledge(port.store.index()));
            }
        }
        usedThisPeriod.clear();
        if (!pledged.isEmpty()) {
            review.schedule();
        }
    }
}
