package dev.tidelock.engine.turn;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Bounds the answers of one kind that wait for a commit. Room comes with each commit, whatever else is short. */
public final class Quota {
    private static final int ANSWERS = 1 << 14;

    private final Context context;
    private final Set<Runnable> waiting = new LinkedHashSet<>(0);
    private int taken;

    Quota(Context context) {
        this.context = context;
    }

    /** If there is no room for an answer, {@code whenRoom} runs once there is. */
    public boolean take(Runnable whenRoom) {
        if (taken == ANSWERS) {
            waiting.add(whenRoom);
            return false;
        }
        if (++taken == ANSWERS) {
            context.afterCommit(() -> context.timers.after(0, this::renew));
        }
        return true;
    }

    private void renew() {
        taken = 0;
        List<Runnable> due = List.copyOf(waiting);
        waiting.clear();
        context.owner.runFor(null, () -> due.forEach(Runnable::run));
    }
}
