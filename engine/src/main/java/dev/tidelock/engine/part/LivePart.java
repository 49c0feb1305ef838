package dev.tidelock.engine.part;

import static com.google.common.base.Preconditions.checkState;

import dev.tidelock.engine.PartId;
import dev.tidelock.engine.Tracers;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.FairSemaphore;
import dev.tidelock.engine.turn.Firing;
import dev.tidelock.engine.turn.LogShares;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One deployment on a leader: the state and the budgets that its regions and ends share. */
public final class LivePart {
    /** Steps that serve no port, for each period of rest. A ring that turns for ever gets no more than this. */
    private static final int IDLE_STEPS = 64;

    /** Each search that has begun holds the values that it has made, until its step fires. */
    private static final int SEARCHES_ASIDE = 8;

    public final Context context;
    public final PartId id;
    public final PartStore store;
    public final PartLocations partLocations;
    public final LogicalClock clock;
    public final TimeOfDay timeOfDay;

    /** Each move raises the term, so the other parts take it for a failover. */
    public final Chain self;

    /** Whether the connector goes on in another part. */
    public final boolean isSpread;

    public final Firing.Queue firing;
    public final LogShares.Share logShare;
    public final FairSemaphore searchesAside;
    public final RoundLoad rounds;
    public final Budget budget;
    public final Account account;
    public final BacklogQuota backlog;
    public final Tracers tracers;
    public final Witness witness;
    public final Revisions revisions;

    /** Those that keep effects from the log, and so must see each that would overtake them. */
    public final List<Consumer<Effect>> beforeWrites = new ArrayList<>(0);

    public final long inputPorts;
    public long waitingBytes;
    public long keptBytes;
    public long steps;

    /** Of the outcomes that are being written to chunks. */
    public long sealingBytes;

    /** By end, the last record with a change that no coordinator could repeat. */
    private final long[] changedInRecord;

    private final Set<Chore> resting = new LinkedHashSet<>();
    private final Chore rest;
    final List<KeyedStore> logs;
    private final boolean hasLog;
    private @Nullable Consumer<Effect> tap;
    private @Nullable SharedTakes sharedTakes;
    private long idleSteps;
    private boolean removed;

    /** Null unless it {@linkplain #holdSteps holds its steps}. */
    private @Nullable Set<Chore> held;

    /** Whether it is among {@link Context#news}, which spares each effect a look there. */
    private boolean hasNews;

    public LivePart(Context context, Budget budget, PartStore store) {
        this.context = context;
        this.id = PartId.of(store.part());
        this.firing = context.firing.new Queue(id);
        this.logShare = context.logShares.new Share(() -> waitingBytes);
        this.budget = budget;
        this.searchesAside = new FairSemaphore(SEARCHES_ASIDE, context.searchesAside);
        this.store = store;
        this.isSpread = store.part().buffers().stream().anyMatch(buffer -> buffer.writerShard() != buffer.readerShard())
                || store.part().fragments().stream()
                        .anyMatch(fragment -> !fragment.cuts().isEmpty());
        this.inputPorts = store.ends().stream()
                .filter(stored -> stored.end().kind() == End.Kind.PUT)
                .count();
        this.tracers = new Tracers(store.location().origin(), store.steps());
        this.witness = new Witness(tracers);
        this.logs = store.keyed().stream().filter(buffer -> buffer.log != null).toList();
        this.hasLog = !logs.isEmpty();
        this.partLocations = new PartLocations(store);
        this.clock = new LogicalClock(this);
        this.timeOfDay = new TimeOfDay(this);
        this.revisions = new Revisions(this);
        Effect.Locate own = store.location();
        this.self = new Chain(own.origin(), ((long) own.moves() << Integer.SIZE) + context.term());
        store.countSharing();
        this.account = new Account(budget, store);
        this.rounds = new RoundLoad(this);
        this.backlog = new BacklogQuota(
                store,
                isSpread,
                budget.quotas,
                context.timers.afterMillis(5 + store.ends().size() / 50));
        this.changedInRecord = new long[store.ends().size()];
        this.rest =
                new Chore(context.timers.afterMillis(10 + store.ends().size() / 20), () -> allowIdleSteps(IDLE_STEPS));
    }

    public long deployment() {
        return store.part().deployment();
    }

    public SharedTakes sharedTakes() {
        if (sharedTakes == null) {
            sharedTakes = new SharedTakes(store.keptChunks());
        }
        return sharedTakes;
    }

    /** A neighbour remembers that term of another leader of this part. See {@link Context#passTerm}. */
    public void noteOtherLeader(long term) {
        if (term >= self.term() && term >> Integer.SIZE == self.term() >> Integer.SIZE) {
            context.passTerm(term - self.term());
        }
    }

    public boolean isRunning() {
        return store.stage() == Stage.RUNNING && !removed;
    }

    /** Whether its ports take requests. */
    public boolean isOpen() {
        return isRunning() || isPaused();
    }

    /** See {@link dev.tidelock.engine.Admin#pause}. */
    public boolean isPaused() {
        return store.stage() == Stage.PAUSED && !removed;
    }

    /** Whether it still talks to its neighbours, as a stopped part must until its rounds are over. */
    public boolean isAlive() {
        return store.stage() != Stage.DISCARDED && store.stage() != Stage.LEFT && !removed;
    }

    /** Whether it must not change any more. */
    public boolean isGone() {
        return removed || store.stage() == Stage.LEFT;
    }

    /** Gives the listener every effect from now on. */
    public void tap(@Nullable Consumer<Effect> listener) {
        tap = listener;
    }

    public void write(Effect effect) {
        if ((hasLog || timeOfDay.isOwedToLog()) && mayBringItem(effect)) {
            // Each copy dates a log's item as it applies the step.
            var _ = timeOfDay.use();
        }
        writeAsDated(effect);
    }

    /** For steps that another shard has made at that time of day, or 0 if it is not known. */
    public void write(Effect.Resolve steps, long epochMillis) {
        if (hasLog && epochMillis > 0) {
            timeOfDay.backdate(epochMillis, () -> writeAsDated(steps));
        } else {
            write(steps);
        }
    }

    private static boolean mayBringItem(Effect effect) {
        return effect instanceof Effect.Use
                || effect instanceof Effect.Run
                || effect instanceof Effect.Resolve
                || effect instanceof Effect.Append;
    }

    private void writeAsDated(Effect effect) {
        checkState(!removed, "%s changes a part that is gone", effect);
        noteNews();
        // Each may remove itself.
        for (int index = beforeWrites.size() - 1; index >= 0; index--) {
            beforeWrites.get(index).accept(effect);
        }
        context.journal.write(store, effect);
        if (tap != null) {
            tap.accept(effect);
        }
        int changedEnd = switch (effect) {
            case Effect.Use use -> {
                revisions.noteStep();
                yield use.end();
            }
            case Effect.Run run -> {
                revisions.noteStep();
                run.sinks().forEach(sink -> changedInRecord[sink.end()] = context.openRecord());
                yield run.source() == null ? -1 : run.source().end();
            }
            case Effect.TakeSealed take -> take.end();
            case Effect.TakeQueued take -> {
                revisions.noteStep();
                yield take.end();
            }
            case Effect.Resolve _ -> {
                revisions.noteStep();
                yield -1;
            }
            case Effect.AddClient add -> add.end();
            case Effect.Enter _, Effect.Locate _ -> {
                context.relinking.add(deployment());
                yield -1;
            }
            default -> -1;
        };
        if (changedEnd >= 0) {
            changedInRecord[changedEnd] = context.openRecord();
        }
    }

    /** Whether all that this leader has written of it has committed. */
    public boolean isSaved() {
        return context.isSaved(store.writtenInRecord);
    }

    /** Applies an effect that is saved elsewhere. The caller must see to the log, by joining {@link #beforeWrites}. */
    public void writeUnlogged(Effect effect) {
        noteNews();
        store.applyUnlogged(effect);
        if (tap != null) {
            tap.accept(effect);
        }
        revisions.noteStep();
    }

    /** Something has happened that its report may show. */
    public void noteNews() {
        if (!hasNews) {
            hasNews = true;
            context.news.add(deployment());
        }
    }

    /** It has been sampled. */
    public void awaitNews() {
        hasNews = false;
    }

    public void send(int neighbour, Messages.Message.Builder message, Urgency urgency) {
        context.links.send(partLocations.shardOf(neighbour), address(message, neighbour), urgency);
    }

    public Messages.Message address(Messages.Message.Builder message, int neighbour) {
        return partLocations.address(message.setHistoryTime(witness.nextTime()), neighbour);
    }

    /** To be called in the turn of the steps, and before the part ends or leaves, so that a later leader goes on from the right number. */
    public void saveStepCount() {
        if (tracers.steps() > store.steps() && isAlive()) {
            write(new Effect.Steps(tracers.steps()));
        }
    }

    /** Whether the log has every change to the end that no coordinator could repeat. */
    public boolean isSaved(int end) {
        return context.isSaved(changedInRecord[end]);
    }

    /** This leader has let go of the part, which must not change any more. */
    public void close() {
        removed = true;
        account.close();
        searchesAside.close();
    }

    /**
     * Something has come from outside, which may set items moving through all the buffers. It is not for what the part's own steps
     * can cause, such as crossing a limit, or a ring would never rest.
     */
    public void noteActivity() {
        allowIdleSteps(IDLE_STEPS + 2L * changedInRecord.length);
    }

    /** While its history cannot take another step, all its regions rest. */
    public void holdSteps(boolean holds) {
        Set<Chore> waiting = held;
        if (holds != (waiting != null)) {
            held = holds ? new LinkedHashSet<>() : null;
            if (waiting != null) {
                waiting.forEach(Chore::schedule);
            }
        }
    }

    /** If so, the region is run again when its rest is over. */
    public boolean isResting(Chore region) {
        if (held != null) {
            held.add(region);
            return true;
        }
        return !resting.isEmpty() && resting.contains(region);
    }

    /**
     * Only a region that overdraws the budget rests, so one that spins cannot keep the others from their ports.
     *
     * @param advancesItem whether the step empties a place of a buffer on no ring; such steps run out, so they are free
     */
    public void noteStep(Chore region, boolean servesPort, boolean advancesItem) {
        if (servesPort) {
            noteActivity();
        } else if (!advancesItem && --idleSteps < 0) {
            resting.add(region);
            rest.schedule();
        }
    }

    private void allowIdleSteps(long steps) {
        idleSteps = Math.max(idleSteps, steps);
        if (!resting.isEmpty()) {
            resting.forEach(Chore::schedule);
            resting.clear();
        }
    }
}
