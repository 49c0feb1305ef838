package dev.tidelock.engine.turn;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.link.SentCargoes;
import dev.tidelock.engine.store.Concatenation;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.HeapPlace;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordWriter;
import dev.tidelock.engine.store.Store;
import dev.tidelock.engine.store.WrittenRecord;
import dev.tidelock.model.End;
import dev.tidelock.model.Json;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The leader's way to change durable state: each effect applies at once, and joins the turn's record. */
public final class Journal {
    /** A turn stops firing here, so that one record stays small and new requests are heard. */
    private static final int RECORD_BYTES = 4 << 20;

    /** A reference takes about a quarter of this. */
    private static final int LEAST_RECALLED_BYTES = 32;

    private static final long STEPS_RESERVED_AT_ONCE = 1 << 20;

    /** A reservation ends at a number whose remainder by this is that of the term which made it. */
    private static final long TERMS_TOLD_APART = 1 << 10;

    private final Store store;
    private final long term;
    private final LongSupplier openRecord;
    private final RecordWriter record = new RecordWriter();
    private List<Effect> effects = new ArrayList<>();
    private @Nullable PartStore selected;
    private final long skippedTerms;
    private long nextStep;
    private long writes;

    /** The last record that has reserved step ids. */
    long reservingRecord;

    Journal(Store store, long term, LongSupplier openRecord) {
        this.openRecord = openRecord;
        this.store = store;
        this.term = term;
        // A leader in between may have drawn ids for records that never committed, and that `recover` can still bring
        // back.
        this.nextStep = store.stepLimit() + STEPS_RESERVED_AT_ONCE * distance(store.stepLimit(), term);
        this.skippedTerms = store.skippedTerms();
    }

    public static boolean isNegotiated(long stepId) {
        return (stepId & 1) != 0;
    }

    /** A step id is the shard, a number that no earlier term can have saved, and whether the step crosses a cut. */
    public long newStepId(boolean negotiated) {
        return newStepIds(1, negotiated);
    }

    /** Returns the first of so many. See {@link Effect.Run#step}. */
    public long newStepIds(int count, boolean negotiated) {
        long first = nextStep + 1;
        nextStep += count;
        if (nextStep >= store.stepLimit()) {
            write(new Effect.ReserveSteps(nextStep + STEPS_RESERVED_AT_ONCE + distance(nextStep, term)));
            reservingRecord = openRecord.getAsLong();
        }
        return ((((long) store.shard() << Store.STEP_NUMBER_BITS) | first) << 1) | (negotiated ? 1 : 0);
    }

    private static long distance(long from, long to) {
        return Math.floorMod(to - from, TERMS_TOLD_APART);
    }

    /** See {@link dev.tidelock.engine.Admin#skipStepIds}. */
    public void skipStepIds(double share) {
        nextStep += (long) (share * ((1L << Store.STEP_NUMBER_BITS) - nextStep));
    }

    /** Raises the terms of later leaders by so many. Returns false if this leader has done that already. */
    boolean skipTerms(long count) {
        boolean further = skippedTerms + count > store.skippedTerms();
        if (further) {
            write(new Effect.SkipTerms(skippedTerms + count));
        }
        return further;
    }

    public PartStore install(Part part) {
        return install(part, Json.write(part));
    }

    public PartStore install(Part part, ByteString json) {
        write(new Effect.Install(part, json));
        selected = store.part(part.deployment());
        selected.writtenInRecord = openRecord.getAsLong();
        return selected;
    }

    public void write(PartStore part, Effect effect) {
        select(part);
        switch (effect) {
            case Effect.Use use -> recallLeaving(part, use.end(), 1);
            case Effect.Run run
            when run.source() != null -> recallLeaving(part, run.source().end(), run.count());
            default -> {}
        }
        write(effect);
    }

    /** Adds to the record what the leader's state has already. */
    public void log(PartStore part, Effect applied) {
        select(part);
        record.write(applied);
        effects.add(applied);
    }

    /** Spares the record the bytes of a value that every copy has there. */
    public void recall(PartStore part, Value value, HeapPlace place) {
        select(part);
        record.recall(value, place);
    }

    /** Likewise for an end's item, unless that is in a chunk. */
    public void recall(PartStore part, EndStore end, long index) {
        if (end.items().firstLooseFrom(index) == index) {
            recall(part, end.items().at(index), new HeapPlace(end.index(), index, HeapPlace.QUEUED));
        }
    }

    /** Makes a value that costs the record only those of its pieces that it lacks. */
    public Value concatenate(PartStore part, Concatenation pieces) {
        select(part);
        return record.concatenate(pieces);
    }

    /** So a buffer's item is logged once, however many records lie between its coming and its going. */
    private void recallLeaving(PartStore part, int end, int count) {
        EndStore source = part.ends().get(end);
        if (source.end().kind() != End.Kind.POP) {
            return;
        }
        Items items = source.items();
        for (long index = items.start(); index < items.start() + count; index++) {
            if (items.firstLooseFrom(index) == index
                    && (source.keyed() != null || items.at(index).size() >= LEAST_RECALLED_BYTES)) {
                record.recall(items.at(index), new HeapPlace(end, index, HeapPlace.QUEUED));
            }
        }
    }

    private void select(PartStore part) {
        if (selected != part) {
            selected = part;
            part.writtenInRecord = openRecord.getAsLong();
            write(new Effect.Select(part.part().deployment()));
        }
    }

    /** How many effects it has begun to apply in this term. */
    public long writes() {
        return writes;
    }

    boolean isEmpty() {
        return record.isEmpty();
    }

    public boolean isFull() {
        return size() > RECORD_BYTES;
    }

    public int size() {
        return record.size();
    }

    public List<Turn.Quotes> quotesOf(SentCargoes cargoes) {
        return cargoes.quotesIn(record);
    }

    public WrittenRecord finishRecord() {
        selected = null;
        WrittenRecord finished = new WrittenRecord(record, effects);
        effects = new ArrayList<>(effects.size());
        return finished;
    }

    private void write(Effect effect) {
        writes++;
        store.apply(effect);
        record.write(effect);
        effects.add(effect);
    }
}
