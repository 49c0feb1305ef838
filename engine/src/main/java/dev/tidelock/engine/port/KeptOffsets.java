package dev.tidelock.engine.port;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Seek;
import dev.tidelock.engine.end.Cursors;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.OutcomeFormat;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.LogItems;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of the items that a subscriber has taken and not acknowledged. The log may have dropped those, so a seek that
 * acknowledges must spare the ones at or after its target, or be refused. Outcomes go only from the oldest on, so it spares
 * all from the first of those on, and the cursor goes behind them.
 */
final class KeptOffsets {
    /** For an item that this log did not give, but a buffer that the port had before a change. It is older than any. */
    private static final long FOREIGN = -1;

    private static final long NONE = Long.MAX_VALUE;
    private static final long RETRY_MILLIS = 100;

    /**
     * What a seek does.
     *
     * @param offset of the next item that the subscriber reads
     * @param done the last outcome that goes
     */
    record Move(long offset, long cursor, long done) {}

    private final Context context;
    private final Ledger ledger;
    private final Cursors cursors;
    private final Seek seek;

    /** The scan began after this outcome, and has reached that one. */
    private long done = -1;

    private long seq;

    /** Of all that have an offset. */
    private long least;

    // Of those from the first at or after the target on.
    private long firstSeq;
    private long first;
    private long last;
    private long lastGapEnd;
    private long leastWanted;
    private boolean rises;

    private @Nullable Chunk knownChunk;
    private long knownOrigin;

    KeptOffsets(Context context, Ledger ledger, Cursors cursors, Seek seek) {
        this.context = context;
        this.ledger = ledger;
        this.cursors = cursors;
        this.seek = seek;
    }

    /** Whether it has seen all kept outcomes. If not, it runs {@code again} once the disk has answered. */
    boolean scan(Runnable again) {
        if (done != ledger.done()) {
            done = ledger.done();
            seq = done + 1;
            least = firstSeq = first = leastWanted = NONE;
            last = lastGapEnd = FOREIGN;
            rises = true;
        }
        while (seq < ledger.nextSeq()) {
            List<Effect> outcomes = outcomesFromSeq(again);
            if (outcomes == null || !outcomes.stream().allMatch(outcome -> pass(outcome, again))) {
                return false;
            }
        }
        return true;
    }

    /** Of the first item that the subscriber reads, if that is a kept one. */
    OptionalLong firstSpared() {
        return first == NONE ? OptionalLong.empty() : OptionalLong.of(first);
    }

    /** Whether the seek asks for a kept item that the log has dropped. */
    boolean hasOnlyCopies(Cursors.Finding finding) {
        return switch (seek.to()) {
            case OLDEST, TIME -> finding instanceof Cursors.Found && leastWanted < cursors.oldest();
            case OFFSET ->
                first == seek.number()
                        && first < cursors.oldest()
                        && (first == least || (lastGapEnd <= first && last + 1 >= cursors.oldest()));
            case NEWEST -> false;
        };
    }

    /** Null if the spared items, and then the log's, would not be what the seek asks for. */
    @Nullable
    Move sparing() {
        long oldest = cursors.oldest();
        boolean passFilter = seek.where().isEmpty() || seek.where().equals(cursors.filterOf(ledger.client()));
        long cursor = Math.max(oldest, last + 1);
        return rises && lastGapEnd <= oldest && passFilter
                ? new Move(firstSpared().orElse(cursor), cursor, firstSeq - 1)
                : null;
    }

    Cursors.Refused wouldDrop() {
        return new Cursors.Refused(
                Problem.CONFLICT,
                "%s has yet to acknowledge items that the log no longer keeps, and this seek would drop them. Take them first, or seek to offset %d to go on without them"
                        .formatted(ledger.client(), cursors.oldest()),
                cursors.oldest());
    }

    /** The oldest offset of a refusal is one that the subscriber can seek to and lose nothing. */
    Cursors.Refused withOldest(Cursors.Refused gone) {
        return least < gone.oldest() ? new Cursors.Refused(gone.problem(), gone.reason(), least) : gone;
    }

    private @Nullable List<Effect> outcomesFromSeq(Runnable again) {
        Effect kept = ledger.find(seq);
        if (!(kept instanceof Effect.AppendOutcomes run)) {
            return List.of(kept);
        }
        List<Value> items = itemsOf(run.outcomes().chunk(), again);
        return items == null
                ? null
                : OutcomeFormat.unpack(run.outcomes(), items)
                        .subList(run.skip(), run.outcomes().count());
    }

    private boolean pass(Effect outcome, Runnable again) {
        if (outcome instanceof Effect.TakeSealed(int _, int _, long _, Chunk chunk, int index)) {
            if (!chunk.equals(knownChunk)) {
                cursors.originOf(chunk).ifPresent(origin -> {
                    knownChunk = chunk;
                    knownOrigin = origin;
                });
            }
            if (chunk.equals(knownChunk)) {
                note(knownOrigin + index);
            } else {
                List<Value> items = itemsOf(chunk, again);
                if (items == null) {
                    return false;
                }
                note(items.get(index));
            }
        } else if (outcome instanceof Effect.Use use && use.refusal() == null && use.value() != null) {
            note(use.value());
        }
        seq++;
        return true;
    }

    private void note(Value item) {
        boolean hasOffset = LogItems.isOne(item);
        if (hasOffset && seq > cursors.foreignThrough(ledger.client()) && LogItems.offset(item) < cursors.next()) {
            note(LogItems.offset(item));
        } else if (seek.to() != Seek.Target.TIME || !hasOffset || LogItems.epochMillis(item) >= seek.number()) {
            note(FOREIGN);
        }
    }

    private void note(long offset) {
        least = offset == FOREIGN ? least : Math.min(least, offset);
        if (seek.to() != Seek.Target.OFFSET || offset >= seek.number()) {
            firstSeq = Math.min(firstSeq, seq);
            leastWanted = Math.min(leastWanted, offset);
        }
        if (firstSeq != NONE && offset != FOREIGN) {
            first = first == NONE ? offset : first;
            rises &= offset > last;
            lastGapEnd = offset == last + 1 ? lastGapEnd : offset;
            last = offset;
        }
    }

    private @Nullable List<Value> itemsOf(Chunk chunk, Runnable again) {
        List<Value> items = context.chunks.get(chunk);
        if (items == null) {
            context.chunks.load(
                    chunk, again, () -> context.timers.afterMillis(RETRY_MILLIS).accept(again));
        }
        return items;
    }
}
