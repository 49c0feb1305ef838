package dev.tidelock.engine.keyed;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import dev.tidelock.automaton.cel.Keys;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.engine.buffer.Sought;
import dev.tidelock.engine.proto.Messages.RetryAnswer;
import dev.tidelock.engine.proto.Messages.WorkReport;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the ends {@code cancel} and {@code cancelled} to a kind, which sees only its {@linkplain Primitive.Keyed#plainEnd plain} ends.
 *
 * <p>A cancel stays at the front of its inlet until its last piece has left, and each piece leaves in the record that drops its rows.
 * So a new leader simply goes on. Meanwhile the kind takes in nothing that came later, and gives out nothing that could be cancelled.
 */
final class Cancelling implements Kind {
    /** The inlet is emptied after each run of steps, unless items must be read from the disk. */
    private static final int INLET_PLACES = 4096;

    private static final Keys KEYS = new Keys("value");

    private final Table table;
    private final Primitive.Keyed definition;
    private final Cancellable kind;
    private final Queue inlet;
    private final Queue outlet;
    private final CancelOrder order;

    /** By the buffer's end; negative for its own two. */
    private final int[] plain;

    Cancelling(Table table, Cancellable kind, Queue inlet, Queue outlet) {
        this.table = table;
        this.definition = table.store.definition;
        this.kind = kind;
        this.inlet = inlet;
        this.outlet = outlet;
        this.order = table.cancels;
        this.plain = IntStream.range(0, table.store.outer.size() - 1)
                .map(definition::plainEnd)
                .toArray();
    }

    @Override
    public void used(int end, long stepId, @Nullable Value item) {
        if (isCancel(end)) {
            order.noteCancel(stepId);
        } else if (plain[end] >= 0) {
            order.noteItem(stepId);
            kind.used(plain[end], stepId, item);
        }
    }

    @Override
    public void absorb() {
        order.save();
        kind.absorb();
    }

    @Override
    public void saveUnabsorbed() {
        order.save();
        kind.saveUnabsorbed();
    }

    @Override
    public long advance() {
        long dueNanos = kind.advance();
        while (order.isPending() && dueNanos != AT_ONCE) {
            if (outlet.awaitsSealing()) {
                return Math.min(dueNanos, table.nowNanos() + SEALING_NANOS);
            }
            if (!givePiece()) {
                break;
            }
            kind.absorb();
            dueNanos = table.isSliceOver() ? AT_ONCE : kind.advance();
        }
        return dueNanos;
    }

    /** Returns false if it must wait. */
    private boolean givePiece() {
        Value cancel = inlet.nearFront(inlet.items.start());
        if (cancel == null) {
            return false;
        }
        String key = KEYS.of(cancel);
        Piece piece = new Piece();
        if (!kind.gather(key, piece)) {
            return false;
        }
        List<List<Value>> held = new ArrayList<>();
        for (Piece.Share share : piece.shares) {
            List<Value> own = table.pager.itemsOf(share.row(), share.count());
            if (own == null) {
                // The next batch replaces the last, so it must have all.
                piece.shares.forEach(each -> {
                    var _ = table.pager.want(each.row(), each.count());
                });
                return false;
            }
            held.add(own);
        }
        List<Value> items = new ArrayList<>();
        for (int place = 0; place < held.size(); place++) {
            table.recall(piece.shares.get(place).row());
            items.addAll(kind.cancel(piece.shares.get(place).row(), held.get(place)));
        }
        outlet.add(table.render(JsonText.group(key, items).text(piece.isFull ? ",\"more\":true" : "")));
        if (!piece.isFull) {
            inlet.dropBefore(inlet.items.start() + 1);
        }
        return true;
    }

    private boolean isCancel(int end) {
        return end == table.inputs;
    }

    @Override
    public boolean affects(int used, int other) {
        return isCancel(used) || (plain[used] >= 0 && plain[other] >= 0 && kind.affects(plain[used], plain[other]));
    }

    /** No backlog keeps a cancel out, but its piece needs a place on the disk. */
    @Override
    public long room(int input) {
        if (!isCancel(input)) {
            return kind.room(input);
        }
        return outlet.fillsDisk() || outlet.isOverLimit() ? 0 : INLET_PLACES - inlet.items.size();
    }

    @Override
    public boolean hasMore(int end) {
        return order.isPending() || (plain[end] >= 0 && kind.hasMore(plain[end]));
    }

    @Override
    public boolean isExact(int end) {
        return isCancel(end) ? room(end) > 0 : !order.isPending() && (plain[end] < 0 || kind.isExact(plain[end]));
    }

    /** A step may not be planned behind a cancel on what the buffer held before it. */
    @Override
    public boolean isStale(int end) {
        if (plain[end] < 0) {
            return isCancel(end) && kind.holdsOffCancels();
        }
        return kind.isStale(plain[end]) || (goesBeforeCancels(end) && (order.isPending() || inlet.undecided() > 0));
    }

    @Override
    public boolean goesBeforeCancels(int end) {
        boolean offers = end == table.store.inputs() && !(definition instanceof Primitive.Join);
        return plain[end] >= 0 && (offers || kind.takesResults(plain[end]));
    }

    @Override
    public void list(@Nullable String key, Listing listing) {
        ByteString start = JsonText.startOfGroup(key);
        listing.scan(
                outlet,
                outlet.items.start(),
                piece -> piece.bytes().startsWith(start),
                piece -> JsonText.withState("cancelled", piece));
        kind.list(key, listing);
    }

    @Override
    public Map<String, Long> census() {
        return ImmutableMap.<String, Long>builder()
                .putAll(kind.census())
                .put("being cancelled", inlet.items.size())
                .put("waiting at cancelled", outlet.items.size())
                .buildOrThrow();
    }

    @Override
    public boolean takesResults(int input) {
        return isCancel(input) || kind.takesResults(input);
    }

    @Override
    public boolean takesRuns(int input) {
        return !isCancel(input) && kind.takesRuns(input);
    }

    @Override
    public @Nullable String refusal(int input, Value item) {
        return isCancel(input) ? null : kind.refusal(input, item);
    }

    @Override
    public void expect(int input, Value item, int change) {
        if (!isCancel(input)) {
            kind.expect(input, item, change);
        }
    }

    @Override
    public int groupRoom(int input, Value item) {
        return isCancel(input) ? Ends.AMPLE : kind.groupRoom(input, item);
    }

    @Override
    public IntSupplier groupGauge(int input, Value item) {
        return input >= table.inputs ? () -> Ends.AMPLE : kind.groupGauge(input, item);
    }

    @Override
    public boolean isPartner(int input, Value item) {
        return input < table.inputs && kind.isPartner(input, item);
    }

    @Override
    public boolean isScarce() {
        return kind.isScarce();
    }

    @Override
    public boolean isCrowded() {
        return order.isPending() || kind.isCrowded();
    }

    @Override
    public boolean awaitsRounds() {
        return order.isPending() || kind.awaitsRounds();
    }

    @Override
    public boolean hasRows() {
        return kind.hasRows();
    }

    @Override
    public long surplus() {
        return kind.surplus();
    }

    @Override
    public long hiddenAgeMillis() {
        return kind.hiddenAgeMillis();
    }

    @Override
    public void reorderWaits() {
        kind.reorderWaits();
    }

    @Override
    public boolean mayHold(Sought attempt) {
        return kind.mayHold(attempt);
    }

    @Override
    public void noteReport(WorkReport report) {
        kind.noteReport(report);
    }

    @Override
    public void noteAnswer(RetryAnswer answer) {
        kind.noteAnswer(answer);
    }
}
