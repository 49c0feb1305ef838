package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.SpillSpace;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Those of a port's ledgers that did not fit a copy's heap. Each lies on a {@link RowShelf}, as the effects that rebuild it. */
final class LedgerShelves {
    /** A port with fewer clients keeps them in the heap. */
    static final int FEWEST = 1024;

    /** A ledger's objects, with its first page. */
    static final int LEDGER_BYTES = 700;

    /** What a leader's budget counts for a client. */
    static final int BUDGETED_BYTES = 1024;

    /** A heavier one may share its values with others, and has shelves of its own. */
    private static final int LIGHT_BYTES = 4 << 10;

    private final TableRows rows;
    private long heapBytes;

    LedgerShelves() {
        this(new TableRows(), 0);
    }

    private LedgerShelves(TableRows rows, long heapBytes) {
        this.rows = rows;
        this.heapBytes = heapBytes;
    }

    static boolean isLight(Ledger ledger) {
        return contentBytes(ledger) <= LIGHT_BYTES;
    }

    LedgerShelves copy() {
        return new LedgerShelves(rows.copy(), heapBytes);
    }

    int size() {
        return rows.size();
    }

    /** What they would take of the heap. */
    long heapBytes() {
        return heapBytes;
    }

    boolean has(int lane) {
        return rows.has(lane);
    }

    /** It stays in the heap until {@link #write}. */
    void add(Ledger ledger) {
        RecordWriter record = RecordWriter.forSeries();
        ledger.describe(record::write);
        ledger.savedRequests().forEach(record::write);
        ledger.savedPlace().ifPresent(record::write);
        long bytes = LEDGER_BYTES + ledger.client().length() + contentBytes(ledger);
        heapBytes += bytes;
        rows.put(new TableRow(ledger.lane(), "", 0, new long[] {bytes}, List.of(new Value(record.finish(), true))));
    }

    void write(SpillSpace space) throws IOException {
        rows.shelve(space);
    }

    /** Gives the ledger as a part of a store again. */
    Ledger remove(int lane, Sharing sharing, KeptChunks keptChunks) {
        TableRow row = rows.remove(lane);
        heapBytes -= row.mark(0);
        return read(row, sharing, keptChunks);
    }

    /** Copies that are no part of any store, made one at a time. */
    Stream<Ledger> copies() {
        return rows.stream().map(row -> read(row, new Sharing(), new KeptChunks()));
    }

    List<Integer> lanes() {
        return rows.stream().map(row -> (int) row.id).toList();
    }

    private static long contentBytes(Ledger ledger) {
        long[] bytes = {ledger.heapBytes() + ledger.listBytes()};
        ledger.forEachSavedPut(value -> bytes[0] += value.heapBytes());
        return bytes[0];
    }

    private static Ledger read(TableRow row, Sharing sharing, KeptChunks keptChunks) {
        List<Effect> effects = new ArrayList<>();
        RecordReader.read(row.heapItems.getFirst().bytes(), effects::add);
        var client = (Effect.AddClient) requireNonNull(effects.getFirst());
        Ledger ledger = new Ledger(client.end(), client.lane(), client.name(), client.done(), sharing, keptChunks);
        for (Effect effect : effects.subList(1, effects.size())) {
            switch (effect) {
                case Effect.Use outcome -> ledger.settle(outcome);
                case Effect.TakeSealed take -> ledger.settle(take);
                case Effect.AppendOutcomes run -> ledger.settle(run);
                case Effect.Await requests -> ledger.save(requests);
                case Effect.Since place -> ledger.place(place);
                default -> throw new IllegalStateException("not of a ledger: " + effect);
            }
        }
        return ledger;
    }
}
