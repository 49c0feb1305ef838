package dev.tidelock.engine.keyed;

import dev.tidelock.automaton.search.Ends;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.buffer.Coupling;
import dev.tidelock.engine.buffer.Sought;
import dev.tidelock.engine.end.Dispenser;
import dev.tidelock.engine.proto.Messages.RetryAnswer;
import dev.tidelock.engine.proto.Messages.WorkReport;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One kind of keyed buffer: it moves items from its inlets, through its {@link Table}, to its outlets. A {@link KeyedBuffer} calls it,
 * on the leader only, and makes it afresh in each term.
 *
 * <p>All that it must remember is in the table and the queues. It learns of steps only from what they have left there, so any state
 * between two calls can be saved, moved and taken up again.
 */
interface Kind {
    /** From {@link #advance}: time alone will change nothing. */
    long NEVER = Long.MAX_VALUE;

    /** From {@link #advance}: it has run out of its slice, with work left. */
    long AT_ONCE = Long.MIN_VALUE;

    /** It looks again this soon, while a queue {@linkplain Queue#awaitsSealing awaits sealing}. */
    long SEALING_NANOS = 5_000_000;

    static Kind of(Table table, Supplier<WorkTrail> trail) {
        return switch (table.store.definition) {
            case Primitive.Delay delay -> new Delay(delay, table);
            case Primitive.Join join -> new Join(join, table);
            case Primitive.Mailbox mailbox -> new Mailbox(mailbox, table);
            case Primitive.Log log -> new Log(log, table);
            case Primitive.Bag bag -> new Bag(bag, table).start();
            case Primitive.Pool pool -> new Pool(pool, table).start();
            case Primitive.Jobs jobs -> new Jobs(jobs, table, trail.get());
        };
    }

    /** {@link Table#dueNanos} has changed. It must write nothing here. */
    default void reorderWaits() {}

    /** A step has used that end, with that item if this leader knows it. It must write nothing here, unless no round can use the buffer. */
    default void used(int end, long stepId, @Nullable Value item) {}

    /** See {@link KeyedBuffer#noteReport}. It must write nothing here. */
    default void noteReport(WorkReport report) {}

    /** Likewise. */
    default void noteAnswer(RetryAnswer answer) {}

    /** See {@link Coupling#expect}. */
    default void expect(int input, Value item, int change) {}

    /** Takes in what steps have done. It is called before their record is cut, and also while the part is paused. */
    default void absorb() {}

    /** Called in place of {@link #absorb} while that must wait. Stores what a later leader needs to do it alike. */
    default void saveUnabsorbed() {}

    /** Does what is due, and fills the outlets. Returns the table's time at which it is next needed. */
    long advance();

    /** Null unless it {@linkplain Primitive.Keyed#servesByName serves its first output's port by name}. That output's queue stays empty. */
    default @Nullable Dispenser dispenser() {
        return null;
    }

    /** Whether that input's steps may come in runs. They must all count against {@link #room}, and {@link #used} hears of none. */
    default boolean takesRuns(int input) {
        return false;
    }

    /** If so, the private queue is the {@link RowPager}'s. */
    default boolean hasRows() {
        return true;
    }

    /** Whether items at that input finish work, so that no backlog may keep them out. */
    default boolean takesResults(int input) {
        return false;
    }

    /** See {@link Coupling#refusal}. */
    default @Nullable String refusal(int input, Value item) {
        return null;
    }

    /** Whether work waits until undecided rounds are over. */
    default boolean awaitsRounds() {
        return false;
    }

    /** Whether a step at the one end can at once change what the other can do. */
    boolean affects(int used, int other);

    /** How many more things it holds than the queues that {@linkplain Primitive.Keyed#counts count}. */
    default long surplus() {
        return 0;
    }

    /** See {@link Coupling#room}, and likewise for the next seven. */
    long room(int input);

    default int groupRoom(int input, Value item) {
        return Ends.AMPLE;
    }

    default IntSupplier groupGauge(int input, Value item) {
        return () -> Ends.AMPLE;
    }

    default boolean isPartner(int input, Value item) {
        return false;
    }

    /** Only a join's room depends on the item. */
    default boolean isScarce() {
        return false;
    }

    default boolean isCrowded() {
        return false;
    }

    default boolean hasMore(int end) {
        return false;
    }

    default boolean isExact(int end) {
        return true;
    }

    default boolean isStale(int end) {
        return false;
    }

    /** Whether a step at that end which is under way counts as earlier than a cancel. */
    default boolean goesBeforeCancels(int end) {
        return false;
    }

    /** How long something has waited inside for a reader, if that is longer than its outlets show. What waits by design has no age. */
    default long hiddenAgeMillis() {
        return 0;
    }

    /** Those that are a backlog though it may no longer hold them, since their reader has only taken them ahead. */
    default long unacknowledgedItems() {
        return 0;
    }

    /** Whether its items are no backlog, however many there are. */
    default boolean waitsByDesign() {
        return false;
    }

    /** Whether that attempt at a job may lie between its inlets and its outlets. No item that stays may keep this true of another. */
    boolean mayHold(Sought attempt);

    /** Adds what it holds: all of it, or that of one key. */
    void list(@Nullable String key, Listing listing);

    /** Null unless it is a log. */
    default PartReport.@Nullable Log reportLog() {
        return null;
    }

    /** How many things are in each state, by words such as "open". */
    Map<String, Long> census();
}
