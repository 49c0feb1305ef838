package dev.tidelock.engine.keyed;

import static dev.tidelock.model.Primitive.Pool.ADD;
import static dev.tidelock.model.Primitive.Pool.REMOVE;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.automaton.cel.Keys;
import dev.tidelock.automaton.match.KnownMisfits;
import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.TableRow;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A row's key is its item's id. The very next step depends on each {@code add} and {@code remove}, so those take effect within their steps. That is
 * safe since no region of a pool is cut, and so no round ever uses or relies on it.
 */
final class Pool extends Racked {
    private static final int MISFITS_LEVEL = 4;

    private final String fits;
    private final Keys ids;
    private final Keys removals = new Keys(Expressions.ITEM);

    /** A search on another thread may look into it. */
    private final Map<String, Rack.Held> byId = new ConcurrentHashMap<>();

    // A step's item at `add` enters before that at `remove`, in whichever order the step uses the two.
    private long removalStepId;
    private String removedId = "";

    Pool(Primitive.Pool definition, Table table) {
        super(table);
        ids = new Keys(definition.key());
        fits = definition.fits();
        showMisfits();
    }

    @Override
    public void saveMisfits(List<Value> asking) {
        if (table.part.isRunning() && table.part.context.host.level() >= MISFITS_LEVEL) {
            writeMisfits(KnownMisfits.of(fits, table.cursor, asking).digests());
            table.wake();
        }
    }

    private void writeMisfits(ByteString digests) {
        table.write(new Effect.Misfits(table.store.face().index(), table.cursor, digests));
        showMisfits();
    }

    private void showMisfits() {
        Effect.Misfits known = table.store.misfits();
        lane.rack().setMisfits(known == null ? null : new KnownMisfits(fits, known.belowRow(), known.digests()));
    }

    @Override
    void index(long id, String key, Value item) {
        byId.put(key, lane.add(id, item));
    }

    @Override
    Rack.Held held(TableRow row) {
        return requireNonNull(byId.get(row.key));
    }

    @Override
    void discard(TableRow row, Rack.Held held) {
        super.discard(row, held);
        byId.remove(row.key);
        Effect.Misfits known = table.store.misfits();
        if (known != null && hasNoRowBelow(known.belowRow())) {
            writeMisfits(ByteString.EMPTY);
        }
    }

    private boolean hasNoRowBelow(long id) {
        TableRow oldest = table.store.rows().ceiling(0);
        return oldest == null || oldest.id >= id;
    }

    @Override
    public void used(int end, long stepId, @Nullable Value item) {
        if (end != ADD && end != REMOVE) {
            return;
        }
        Queue input = table.queues.get(end);
        String id = (end == ADD ? ids : removals).of(requireNonNull(item));
        if (end == REMOVE) {
            removalStepId = stepId;
            removedId = id;
            rowOf(id).ifPresent(this::discard);
        } else if (stepId != removalStepId || !id.equals(removedId)) {
            store(input.items.start(), id, item);
        }
        input.dropBefore(input.items.end());
        lane.refresh();
        lane.end.changed();
    }

    @Override
    public long room(int input) {
        return input == ADD ? super.room(input) : ConnectorLimits.FIFO_PLACES;
    }

    @Override
    public int groupRoom(int input, Value item) {
        return input == ADD ? roomFor(ids.of(item)) : Ends.AMPLE;
    }

    @Override
    public boolean takesResults(int input) {
        return input == REMOVE;
    }

    @Override
    public boolean waitsByDesign() {
        return true;
    }

    @Override
    public void list(@Nullable String key, Listing listing) {
        list(key == null ? table.store.rows().stream() : rowOf(key).stream(), listing);
    }

    private int roomFor(String id) {
        return byId.containsKey(id) ? Ends.DUPLICATE : Ends.AMPLE;
    }

    private Optional<TableRow> rowOf(String id) {
        return Optional.ofNullable(byId.get(id)).map(held -> table.row(held.number));
    }
}
