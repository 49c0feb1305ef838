package dev.tidelock.engine.part;

import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Lets a part learn from its neighbours that its shard was rolled back, which its own copies cannot tell.
 *
 * <p>A part that takes part in steps raises its revision, at most once a second, and tells its neighbours once that is
 * saved. They save it too, and say it back when they greet. A neighbour is told nothing until it has done so, or a part
 * that was put back could count past the evidence.
 */
public final class Revisions {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LivePart part;
    private final Context context;
    private final int self;
    private final Chore raise;
    private final Runnable catchUp = this::catchUp;

    /** The neighbours that knew of no later revision than this leader began with. */
    private final Set<Integer> agreed = new HashSet<>(0);

    /** What waits for an operator to accept a rollback. */
    private final Set<Runnable> repairs = new LinkedHashSet<>(0);

    private long atStart;
    private long saved;
    private long latestKnown;
    private long raiseFromNanos;

    Revisions(LivePart part) {
        this.part = part;
        context = part.context;
        self = part.store.part().shard();
        raise = new Chore(context.reporting::add, () -> save(part.store.revision(self) + 1));
        atStart = part.store.revision(self);
        raiseFromNanos = part.isSpread ? context.nowNanos : Long.MAX_VALUE;
    }

    void noteStep() {
        if (context.nowNanos >= raiseFromNanos) {
            raiseFromNanos = context.nowNanos + PERIOD_NANOS;
            raise.schedule();
        }
    }

    public void greet(int neighbour) {
        tell(neighbour, true, Urgency.NOW);
    }

    public void receive(int neighbour, Messages.Revision word) {
        if (word.getOwn() > part.store.revision(neighbour)) {
            part.write(new Effect.Revision(neighbour, word.getOwn()));
        }
        boolean behind = word.getYours() > atStart && !agreed.contains(neighbour);
        if (behind) {
            latestKnown = Math.max(latestKnown, word.getYours());
            noteRollback(catchUp);
        }
        if ((!behind && agreed.add(neighbour)) || word.getAsks()) {
            tell(neighbour, false, Urgency.SOON);
        }
    }

    /**
     * A neighbour knows of something that this part saved, and lacks. So does a deposed leader, which is why the host
     * hears of it only after one more commit. {@code repair} runs once an operator has had the shard go on.
     */
    public void noteRollback(Runnable repair) {
        if (repairs.add(repair) && repairs.size() == 1) {
            confirmRollback();
        }
    }

    private void confirmRollback() {
        List<Runnable> confirmed = List.copyOf(repairs);
        context.afterCommit(() -> context.timers.after(0, () -> askHost(confirmed)));
    }

    private void askHost(List<Runnable> confirmed) {
        if (!part.isAlive()) {
            return;
        }
        if (context.host.acceptsRollback(part.store.part().connector())) {
            confirmed.forEach(repairs::remove);
            confirmed.forEach(Runnable::run);
        }
        if (!repairs.isEmpty()) {
            context.timers.after(PERIOD_NANOS, this::confirmRollback);
        }
    }

    private void catchUp() {
        atStart = latestKnown;
        save(Math.max(latestKnown, part.store.revision(self)));
        part.whereabouts.neighbours().forEach(this::greet);
    }

    private void save(long revision) {
        if (part.isAlive()) {
            part.write(new Effect.Revision(self, revision));
            context.afterCommit(false, () -> {
                saved = revision;
                context.closing.add(() -> agreed.forEach(neighbour -> tell(neighbour, false, Urgency.EVENTUALLY)));
            });
        }
    }

    private void tell(int neighbour, boolean asks, Urgency urgency) {
        Messages.Revision.Builder word = Messages.Revision.newBuilder()
                .setOwn(agreed.contains(neighbour) ? saved : 0)
                .setYours(part.store.revision(neighbour))
                .setAsks(asks);
        part.send(neighbour, Messages.Message.newBuilder().setRevision(word), urgency);
    }
}
