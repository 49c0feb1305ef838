package dev.tidelock.engine.commit;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.port.ClientLane;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Primitive;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the items of a stream across a cut out of its reader's log. The coordinator saves a share that has an early vote, and keeps it until
 * that is acknowledged. So this leader applies such a share, and logs and acknowledges it only once the reader is done with its items. By
 * then they are needed no more. To a later leader it is all one with a log that lagged, and {@link PledgeRecovery} mends that.
 *
 * <p>The shares are of one client, and follow each other. Any other change to the part has them logged first, in full. See
 * docs/internals/deferred-shares.md.
 */
final class DeferredShares {
    private static final long PERIOD_MILLIS = 100;

    /** The libraries say done at least twice in so many periods. */
    private static final int PATIENT_PERIODS = 10;

    /** Of the items that have been answered. They may all have to join one record. */
    private static final long MOST_BYTES = 6L << 20;

    private static final int NO_SUPPLIER = -1;

    private static final class Share {
        final Effect.Prepare record;
        final long firstSeq;
        final long lastSeq;
        final long period;
        final long bytes;

        /** Null until it is resolved. */
        @Nullable
        Runnable acknowledge;

        Share(Effect.Prepare record, List<Hold> holds, long period) {
            this.record = record;
            this.firstSeq = holds.getFirst().index();
            this.lastSeq = holds.getLast().index() + holds.getLast().steps() - 1;
            this.period = period;
            this.bytes = bytesOf(holds);
        }
    }

    private final Region region;
    private final Context context;
    private final int supplier;
    private final SequencedMap<RoundId, Share> shares = new LinkedHashMap<>(0);
    private final Consumer<Effect> beforeWrite = this::beforeWrite;
    private final Chore endPeriod;

    /** That of the latest share which could have been deferred. */
    private @Nullable ClientLane lane;

    /** The lane's last take that was logged late. A reader that has yet to pass it gains nothing. */
    private long lateSeq;

    private long answeredBytes;
    private long period;
    private long bytesInPeriod;
    private boolean flowing;

    DeferredShares(Region region) {
        this.region = region;
        this.context = region.context;
        this.supplier = supplierOf(region.own.fragment);
        this.endPeriod = new Chore(context.timers.afterMillis(PERIOD_MILLIS), this::endPeriod);
    }

    /** The neighbour that every step of the fragment needs. So a later leader that must wait for it could not have fired any anyway. */
    private static int supplierOf(Fragment fragment) {
        List<Integer> senders = fragment.cuts().stream()
                .filter(cut -> !cut.outgoing())
                .map(Cut::neighbour)
                .distinct()
                .toList();
        boolean givesItems = fragment.ends().stream()
                        .anyMatch(end -> !end.kind().sink())
                || fragment.atoms().stream()
                        .map(Fragment.Atom::primitive)
                        .anyMatch(atom -> atom instanceof Primitive.SyncSpout || atom instanceof Primitive.Rules);
        return senders.size() == 1 && !givesItems ? senders.getFirst() : NO_SUPPLIER;
    }

    /** Counts a share that its coordinator is willing to keep. Returns whether it is worth deferring, if it gets an early vote. */
    boolean suits(RoundId round, List<Hold> holds) {
        if (round.shard() != supplier
                || !(holds.getFirst().lane() instanceof ClientLane reader)
                || !(reader.end instanceof PortEnd port)
                || port.savesRequests()
                || !region.part.isRunning()) {
            return false;
        }
        for (Hold hold : holds) {
            if (!reader.equals(hold.lane()) || !hold.isUseOf(End.Kind.TAKE) || hold.refusal() != null) {
                return false;
            }
        }
        if (!reader.equals(lane)) {
            logAll();
            lane = reader;
            lateSeq = 0;
            bytesInPeriod = 0;
            flowing = false;
        }
        bytesInPeriod += bytesOf(holds);
        flowing |= bytesInPeriod >= context.host.streamBytes();
        endPeriod.schedule();
        return flowing && reader.ledger.done() >= lateSeq;
    }

    private static long bytesOf(List<Hold> holds) {
        long bytes = 0;
        for (Hold hold : holds) {
            bytes += hold.valueBytes();
        }
        return bytes;
    }

    /** Whether the port's pledge should outlast its rounds. */
    boolean flowsAt(LiveEnd port) {
        return flowing && lane != null && lane.end.equals(port);
    }

    boolean has(RoundId round) {
        return shares.containsKey(round);
    }

    void add(Effect.Prepare record, List<Hold> holds) {
        context.count(Counter.DEFERRED_SHARES);
        if (shares.isEmpty()) {
            region.part.beforeWrites.add(beforeWrite);
        }
        shares.put(record.round(), new Share(record, holds, period));
        region.part.writeUnlogged(record);
    }

    /** Returns false unless the share is deferred, and stays so. It is then acknowledged when it has been logged. */
    boolean resolve(Effect.Resolve resolve, Runnable acknowledge) {
        Share share = shares.get(resolve.round());
        if (share == null || resolve.prefix() != Round.WHOLE) {
            return false;
        }
        share.acknowledge = acknowledge;
        region.part.writeUnlogged(resolve);
        requireNonNull(lane).noteUnlogged();
        answeredBytes += share.bytes;
        while (answeredBytes > MOST_BYTES) {
            logFirst();
        }
        return true;
    }

    void logAll() {
        while (!shares.isEmpty()) {
            lateSeq = first().lastSeq;
            logFirst();
        }
    }

    private void logFirst() {
        Share share = removeFirst(Counter.LATE_SHARES);
        log(share.record);
        if (share.acknowledge != null) {
            log(new Effect.Resolve(share.record.round(), Round.WHOLE));
            share.acknowledge.run();
        }
    }

    private void beforeWrite(Effect effect) {
        ClientLane reader = requireNonNull(lane);
        switch (effect) {
            case Effect.Done done -> {
                if (done.end() == reader.ledger.end() && done.lane() == reader.id) {
                    skipThrough(done);
                }
            }
            case Effect.Revision _ -> {}
            // A share that was logged came before all of these, and so does its end.
            case Effect.Resolve resolve when !has(resolve.round()) && first().acknowledge == null -> {}
            default -> logAll();
        }
    }

    private void skipThrough(Effect.Done done) {
        Share last = null;
        while (!shares.isEmpty() && first().firstSeq <= done.seq()) {
            last = removeFirst(Counter.SKIPPED_SHARES);
            requireNonNull(last.acknowledge).run();
        }
        if (last != null) {
            log(new Effect.SkipTakes(done.end(), done.lane(), done.seq()));
            log(new Effect.Mark(last.record.round()));
            for (Effect.Held held : last.record.held()) {
                logAfter(done.seq(), held);
            }
        }
    }

    private void logAfter(long seq, Effect.Held held) {
        switch (held) {
            case Effect.SavedHold hold -> {
                if (hold.index() > seq) {
                    log(hold.use());
                }
            }
            case Effect.SavedRun(int _, var indexes, Effect.Run run) -> {
                int skipped = Math.clamp(seq + 1 - indexes.get(0), 0, run.count());
                if (skipped < run.count()) {
                    log(new Effect.Run(
                            run.step(skipped),
                            run.count() - skipped,
                            run.stride(),
                            null,
                            run.sinks(),
                            run.fingerprints(),
                            run.items().subList(skipped, run.count())));
                }
            }
        }
    }

    private void endPeriod() {
        period++;
        flowing = bytesInPeriod >= context.host.streamBytes();
        bytesInPeriod = 0;
        if (!flowing || (!shares.isEmpty() && period - first().period > PATIENT_PERIODS)) {
            logAll();
        }
        if (flowing) {
            endPeriod.schedule();
        }
    }

    private Share first() {
        return shares.firstEntry().getValue();
    }

    private Share removeFirst(Counter fate) {
        context.count(fate);
        Share share = shares.pollFirstEntry().getValue();
        answeredBytes -= share.acknowledge == null ? 0 : share.bytes;
        if (shares.isEmpty()) {
            region.part.beforeWrites.remove(beforeWrite);
        }
        return share;
    }

    private void log(Effect applied) {
        context.journal.log(region.part.store, applied);
    }
}
