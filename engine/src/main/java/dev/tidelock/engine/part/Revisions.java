package dev.tidelock.engine.part;

import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Lets a part learn from its neighbours that its shard was rolled back, which its own copies cannot tell.
 *
 * <p>A part that takes part in steps raises its revision with each neighbour, at most once a second, and tells it once that is
 * saved. The neighbour saves it too, and says it back when it greets. No revision is raised until then, or a part that was
 * put back could count past the evidence.
 *
 * <p>All evidence names the {@linkplain dev.tidelock.engine.Host#recovery recovery} under which it arose. So an operator's word
 * covers what was lost before it, however late that shows, and nothing that is lost afterwards.
 */
public final class Revisions {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LivePart part;
    private final Context context;
    private final Chore raise;

    /** The neighbours that have shown this leader that they know of no later revision. */
    private final Set<Integer> agreed = new HashSet<>(0);

    /** Those whose revisions are to be raised once they have. */
    private final Set<Integer> owed = new HashSet<>(0);

    /** By neighbour, the revision that this leader has seen saved. */
    private final Map<Integer, Long> saved = new HashMap<>(0);

    /** What waits for an operator to accept a rollback, with the recovery that its evidence names. */
    private final Map<Runnable, Long> repairs = new LinkedHashMap<>(0);

    private long raiseFromNanos;

    Revisions(LivePart part) {
        this.part = part;
        context = part.context;
        raise = new Chore(
                context.reporting::add, () -> part.partLocations.neighbours().forEach(this::raise));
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

    public boolean agreesWith(int neighbour) {
        return agreed.contains(neighbour);
    }

    /** Whether there is evidence of a rollback that has not been accepted. */
    public boolean hasEvidence() {
        return !repairs.isEmpty();
    }

    public void receive(int neighbour, Messages.Revision word) {
        Effect.Revision known = part.store.revision(neighbour);
        if (word.getOwn() > known.theirs()) {
            part.write(new Effect.Revision(neighbour, known.own(), word.getOwn(), word.getOwnRecovery()));
        }
        if (word.getYours() > known.own()) {
            agreed.remove(neighbour);
            noteRollback(word.getYourRecovery(), () -> {
                saveBeyond(neighbour, word.getYours());
                agreed.add(neighbour);
            });
        } else if (agreed.add(neighbour) && owed.remove(neighbour)) {
            raise(neighbour);
        }
        if (word.getAsks()) {
            tell(neighbour, false, Urgency.SOON);
        }
    }

    /** The word of one copy of a neighbour can show a rollback, but not that there was none. */
    public void hear(Messages.KnownRevisions.Entry known) {
        if (part.isRunning()
                && !hasEvidence()
                && known.getSubject() == part.store.part().shard()
                && known.getRecovery() >= context.host.recovery()
                && known.getRevision() > part.store.revision(known.getWitness()).own()) {
            noteRollback(known.getRecovery(), () -> {});
        }
    }

    /**
     * A neighbour knows of something that this part saved under that recovery, and lacks. So does a deposed leader, which is
     * why the host hears of it only after one more commit. {@code repair} runs once an operator has had the shard go on.
     */
    public void noteRollback(long recovery, Runnable repair) {
        if (repairs.put(repair, recovery) == null && repairs.size() == 1) {
            confirmRollback();
        }
    }

    private void confirmRollback() {
        Map<Runnable, Long> confirmed = new LinkedHashMap<>(repairs);
        context.afterCommit(() -> context.timers.after(0, () -> askHost(confirmed)));
    }

    private void askHost(Map<Runnable, Long> confirmed) {
        if (!part.isAlive()) {
            return;
        }
        boolean accepted =
                context.host.acceptsRollback(part.store.part().connector(), Collections.max(confirmed.values()));
        if (accepted) {
            repairs.keySet().removeAll(confirmed.keySet());
            confirmed.keySet().forEach(Runnable::run);
        }
        if (!repairs.isEmpty()) {
            context.timers.after(accepted ? 0 : PERIOD_NANOS, this::confirmRollback);
        }
    }

    private void raise(int neighbour) {
        if (agreed.contains(neighbour)) {
            saveBeyond(neighbour, 0);
        } else {
            owed.add(neighbour);
        }
    }

    private void saveBeyond(int neighbour, long revision) {
        if (part.isAlive()) {
            Effect.Revision known = part.store.revision(neighbour);
            long next = Math.max(revision, known.own()) + 1;
            part.write(new Effect.Revision(neighbour, next, known.theirs(), known.theirRecovery()));
            context.afterCommit(false, () -> {
                saved.put(neighbour, next);
                context.closing.add(() -> tell(neighbour, false, Urgency.EVENTUALLY));
            });
        }
    }

    private void tell(int neighbour, boolean asks, Urgency urgency) {
        Effect.Revision known = part.store.revision(neighbour);
        Messages.Revision.Builder word = Messages.Revision.newBuilder()
                .setOwn(saved.getOrDefault(neighbour, 0L))
                .setOwnRecovery(context.host.recovery())
                .setYours(known.theirs())
                .setYourRecovery(known.theirRecovery())
                .setAsks(asks);
        part.send(neighbour, Messages.Message.newBuilder().setRevision(word), urgency);
    }
}
