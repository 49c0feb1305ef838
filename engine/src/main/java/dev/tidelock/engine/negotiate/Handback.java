package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.VoteTiming;
import dev.tidelock.engine.turn.Context;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Gives a child back the steps that lie wholly behind it. Once a claim or a reservation has brought their ends here, a steady
 * stream would keep them here for ever, and be in doubt if this shard were cut off. So their ends are left alone for a moment.
 */
final class Handback {
    private static final long FIRST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A step that passes through this fragment's wires stays here, so trying again must soon cost it little. */
    private static final int BACKOFF = 8;

    /** An end has had only such steps since the ticket, and is let go when that has lasted so long. */
    private record Streak(long sinceTicket, long nanos) {}

    private final Context context;
    private final View view;
    private final Map<LiveEnd, Streak> streaks = new HashMap<>(0);

    Handback(Context context, View view) {
        this.context = context;
        this.view = view;
    }

    /** A step with these ends has been planned. */
    void noteStep(List<LiveEnd> ends) {
        if (!Reservations.areBehindOneChild(ends)) {
            if (!streaks.isEmpty()) {
                ends.forEach(streaks::remove);
            }
            return;
        }
        long nowTicket = context.ticket();
        for (LiveEnd end : ends) {
            Streak streak = streaks.get(end);
            if (streak == null || ((MirrorEnd) end).busyTicket > streak.sinceTicket()) {
                streaks.put(end, new Streak(nowTicket, FIRST_NANOS));
            } else if (nowTicket - streak.sinceTicket() > streak.nanos()) {
                streaks.put(end, new Streak(nowTicket, BACKOFF * streak.nanos()));
                leaveAlone(end, ends);
            }
        }
    }

    /** For as long as the rounds under way take to end, and the child to offer what it has made of the end. */
    private void leaveAlone(LiveEnd end, List<LiveEnd> step) {
        int index = end.viewIndex;
        view.withhold(index, true);
        context.timers.after(
                VoteTiming.claimNanos(step.stream().map(used -> used.piece).toList()), () -> {
                    view.withhold(index, false);
                    end.region.schedule();
                });
    }
}
