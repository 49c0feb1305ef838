package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Context;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Delays the shares that need a buffer on whose other end rounds rely, until those are over. Their requests may not live to make
 * a second try. A share holds nothing here and waits for a limited time, so rounds cannot deadlock.
 */
final class Lobby {
    private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private record Share(RoundId round, List<OwnEnd> awaited, long untilNanos, Runnable prepare) {}

    private final Region region;
    private final Context context;
    private final List<Share> shares = new ArrayList<>(0);

    Lobby(Region region) {
        this.region = region;
        this.context = region.context;
    }

    /** A coordinator's shares stay in order. */
    void enter(RoundId round, List<Messages.Need> needs, Runnable prepare) {
        List<OwnEnd> awaited = new ArrayList<>(0);
        for (Messages.Need need : needs) {
            OwnEnd end = (OwnEnd) region.own.ends.get(need.getEnd());
            if (end.isBlockedBriefly() && !awaited.contains(end)) {
                awaited.add(end);
                end.needRefused();
            }
        }
        if (awaited.isEmpty() && shares.stream().noneMatch(share -> share.round.shard() == round.shard())) {
            prepare.run();
        } else {
            shares.add(new Share(round, awaited, context.nowNanos + LONGEST_WAIT_NANOS, prepare));
            context.timers.after(LONGEST_WAIT_NANOS, region::schedule);
        }
    }

    void abort(RoundId round) {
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
            if (context.nowNanos >= share.untilNanos) {
                share.awaited.forEach(OwnEnd::awaitedInVain);
            }
            if (waiting.contains(share.round.shard()) || share.awaited.stream().anyMatch(OwnEnd::isBlockedBriefly)) {
                waiting.add(share.round.shard());
            } else {
                each.remove();
                share.prepare.run();
            }
        }
    }
}
