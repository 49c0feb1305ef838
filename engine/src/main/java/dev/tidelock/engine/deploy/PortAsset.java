package dev.tidelock.engine.deploy;

import dev.tidelock.automaton.cel.JobResult;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Stake;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.RecordWriter;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What a port keeps of its clients: outcomes, names, generations and saved requests.
 *
 * @param closedNanos the connector's logical time when its ports closed
 */
record PortAsset(EndStore stored, long closedNanos) implements Asset {
    /** A refusal needs only a few to name, and a port may have a great many. */
    private static final int MOST_STAKES = 16;

    @Override
    public Stock stock() {
        return new Stock(
                stored.end().kind(),
                stored.end().name(),
                stored.undelivered(),
                stored.ledgers().stream()
                        .mapToLong(ledger -> ledger.client().length() + ledger.heapBytes())
                        .sum(),
                0,
                false,
                stored.outcomeDiskBytes());
    }

    @Override
    public List<Stake> stakes() {
        return stored.end().kind() == End.Kind.PUT
                ? List.of()
                : unacknowledged(stored.ledgers().stream()
                        .filter(ledger ->
                                takesAhead(ledger, stored.generations().wasResumed(ledger.lane()))));
    }

    static List<Stake> unacknowledged(Stream<Ledger> readers) {
        return readers.map(ledger -> new Stake(Stake.Kind.UNACKNOWLEDGED, ledger.client(), ledger.keptItems()))
                .filter(stake -> stake.count() > 0)
                .limit(MOST_STAKES)
                .toList();
    }

    /**
     * Libraries and commands do, and they either resume a name or make one up. A plain HTTP take is answered with its item, and need
     * never say done. Nor need a worker that is gone, since its jobs have stayed in their buffer.
     */
    static boolean takesAhead(Ledger ledger, boolean resumed) {
        String name = ledger.client();
        return name.startsWith("tmp-ephemeral-")
                ? !ledger.keepsOnly(JobResult::isLeasedJob)
                : resumed || name.startsWith("tmp-") || name.startsWith("cli-");
    }

    /**
     * Outcomes keep their values as they are, since others may share them. The next deployment's logical time is 0 at {@code
     * closedNanos}, so requests keep their ages even if their parts shared no time.
     */
    @Override
    public Iterable<Effect> handOn(Move move, Portion portion) {
        int end = move.end();
        if (end == Move.NO_END) {
            return portion == Portion.STOCK ? List.of() : List.of(orphan());
        }
        RecordWriter scratch = new RecordWriter();
        List<Effect> effects = new ArrayList<>();
        Consumer<Effect> out = effect -> {
            switch (effect) {
                case Effect.Use use ->
                    effects.add(
                            new Effect.Use(end, use.lane(), use.step(), use.fingerprint(), use.value(), use.refusal()));
                case Effect.Since place
                when portion == Portion.CLIENTS ->
                    effects.add(new Effect.Since(
                            end, place.lane(), place.seq(), place.timeNanos() - closedNanos, place.onArrival()));
                default -> {
                    scratch.write(effect);
                    RecordReader.readInto(end, scratch.finish(), effects::add);
                }
            }
        };
        switch (portion) {
            case ALL -> stored.describe(0, out);
            case STOCK -> stored.describeOutcomes(out);
            case CLIENTS -> stored.describeClients(out);
        }
        return effects;
    }

    /** Its saved requests are left out, or they would fire whenever the port came back. */
    Effect.Orphan orphan() {
        RecordWriter scratch = new RecordWriter();
        Set<Chunk> chunks = new LinkedHashSet<>();
        stored.forEachChunk(chunks::add);
        stored.describe(0, effect -> {
            if (!(effect instanceof Effect.Await || effect instanceof Effect.Since || effect instanceof Effect.Note)) {
                scratch.write(effect);
            }
        });
        return new Effect.Orphan(
                stored.end().kind(), stored.end().name(), stored.undelivered(), scratch.finish(), List.copyOf(chunks));
    }
}
