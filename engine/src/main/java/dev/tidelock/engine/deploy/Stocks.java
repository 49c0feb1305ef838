package dev.tidelock.engine.deploy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Shipment;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.Uncollected;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.HistoryStore;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.KeyQueue;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.OrphanedClient;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.RecordWriter;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.DeadLetter;
import dev.tidelock.model.End;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts what a part's ends hold, and describes it for the next deployment of the connector. */
public final class Stocks {
    private record Key(End.Kind kind, String name) {}

    private Stocks() {}

    public static List<Stock> count(PartStore part) {
        part.checkWhole();
        List<Stock> stocks = new ArrayList<>();
        Set<String> split = part.part().buffers().stream()
                .filter(buffer -> buffer.writerShard() != buffer.readerShard())
                .map(Buffer::name)
                .collect(Collectors.toSet());
        for (EndStore stored : part.ends()) {
            End end = stored.end();
            boolean counted = end.kind().port()
                    ? stored.remembersClients()
                    : part.stage() != Stage.DISCARDED
                            && (end.kind() != End.Kind.PUSH
                                    || (stored.items().size() > 0 && split.contains(end.name())));
            if (counted && stored.keyed() == null) {
                stocks.add(new Stock(
                        end.kind(),
                        end.name(),
                        stored.undelivered(),
                        heapBytes(stored),
                        front(stored),
                        isFigure(stored),
                        stored.items().diskBytes()
                                + stored.ledgers().stream()
                                        .mapToLong(Ledger::diskBytes)
                                        .sum()));
            }
        }
        if (part.stage() != Stage.DISCARDED) {
            part.keyed().forEach(buffer -> stocks.add(count(buffer)));
        }
        part.orphans()
                .forEach(kept -> stocks.add(new Stock(
                        kept.kind(), kept.name(), kept.items(), kept.packed().size(), 0)));
        if (part.hasHistory()) {
            HistoryStore history = part.history();
            stocks.add(new Stock(End.Kind.TAKE, Stock.HISTORY, 0, history.heapBytes(), 0, false, history.diskBytes()));
        }
        return stocks;
    }

    /** Its items leave in no fixed order, so all count as ones that the deployment may have begun with. */
    private static Stock count(KeyedStore keyed) {
        return new Stock(
                End.Kind.POP,
                keyed.buffer.name(),
                keyed.held(),
                keyed.heapBytes(),
                -keyed.held(),
                false,
                keyed.sum(Items::diskBytes),
                span(keyed),
                keyed.log != null && keyed.log.isAllTaken());
    }

    /** A delay numbers its items as they leave, and a log as they come. Jobs and groups have the ids of their rows, and none on their way in or out. */
    private static Stock.@Nullable Span span(KeyedStore keyed) {
        if (keyed.definition instanceof Primitive.Delay) {
            return new Stock.Span(front(keyed.face()), front(keyed.face()) + keyed.held());
        }
        if (keyed.log != null) {
            Items items = keyed.outer.getFirst().items();
            return new Stock.Span(items.start(), items.end());
        }
        boolean jobs = keyed.definition instanceof Primitive.Jobs;
        boolean unnumbered = IntStream.range(jobs ? 1 : 0, keyed.outer.size() - 1)
                .anyMatch(end -> keyed.definition.counts(end)
                        && keyed.outer.get(end).items().size() > 0);
        if (unnumbered
                || keyed.definition.cancels()
                || (!jobs && keyed.queues().items() > 0)
                || keyed.rows().hasShelves()) {
            return null;
        }
        // A job's row gets its place in the inlet as its id.
        Items inlet = keyed.outer.getFirst().items();
        long next = jobs ? inlet.end() : keyed.tally().cursor();
        long first = keyed.queues().all().stream()
                .mapToLong(KeyQueue::leastTag)
                .reduce(
                        keyed.rows().stream()
                                .mapToLong(row -> row.id)
                                .findFirst()
                                .orElse(next),
                        Math::min);
        return new Stock.Span(Math.min(jobs ? inlet.start() : next, first), next);
    }

    /** All that the part holds now, its unfinished rounds included, for the same part on another shard. */
    public static Shipment copy(PartStore part) {
        part.checkWhole();
        List<Iterable<Effect>> runs = new ArrayList<>();
        part.describeContents(() -> {
            List<Effect> run = new ArrayList<>();
            runs.add(run);
            return run::add;
        });
        return new Packing(runs);
    }

    /** Null if a move asks for what the part does not have. Only ports have a {@link Portion#CLIENTS}. */
    public static @Nullable Shipment export(PartStore part, List<Move> moves, Portion portion) {
        Map<Key, EndStore> ends = new HashMap<>();
        part.ends()
                .forEach(stored ->
                        ends.put(new Key(stored.end().kind(), stored.end().name()), stored));
        Map<Key, Effect.Orphan> orphans = new HashMap<>();
        part.orphans().forEach(kept -> orphans.put(new Key(kept.kind(), kept.name()), kept));
        Map<Integer, List<Iterable<Effect>>> runs = new LinkedHashMap<>();
        RecordWriter scratch = new RecordWriter();
        for (Move move : moves) {
            EndStore stored = ends.get(new Key(move.kind(), move.name()));
            Effect.Orphan orphan = orphans.get(new Key(move.kind(), move.name()));
            List<Iterable<Effect>> run = runs.computeIfAbsent(move.end(), _ -> new ArrayList<>(1));
            if (move.end() == Move.INTO_HISTORY) {
                run.add(portion == Portion.CLIENTS ? List.of() : history(part, move.total()));
            } else if (orphan != null) {
                run.add(portion == Portion.CLIENTS ? List.of() : adopt(orphan, move.end()));
            } else if (stored == null) {
                return null;
            } else if (move.total() == Move.INTO_CELL) {
                run.add(List.of(EndStore.filling(move.end(), open(Objects.requireNonNull(move.letter())), 0)));
            } else if (stored.keyed() != null) {
                KeyedStore buffer = stored.keyed();
                boolean emptied = move.count() == 0 && buffer.held() > 0;
                run.add(emptied ? buffer.describeEmptiedFor(move.end()) : buffer.describeFor(move.end()));
            } else if (move.kind().port() && move.end() == Move.NO_END) {
                run.add(portion == Portion.STOCK ? List.of() : List.of(orphan(stored, scratch)));
            } else if (move.kind().port() || move.kind() == End.Kind.CELL) {
                run.add(describe(stored, move.end(), portion, part.timeNanos(), scratch));
            } else {
                Items items = stored.items();
                long first = move.skip()
                        + (move.kind() == End.Kind.POP
                                ? items.start()
                                : -stored.credit().offset());
                if (first < items.start() || first + move.count() > items.end()) {
                    return null;
                }
                run.add(items(items, first, move));
            }
        }
        return new Packing(runs.values().stream().map(Iterables::concat).toList());
    }

    /** A part that has ended goes on dropping its steps, so its successor may keep them no longer. */
    private static List<Effect> history(PartStore part, long keepMillis) {
        List<Effect> effects = new ArrayList<>();
        part.history().describeForHeir(part.stage() == Stage.DISCARDED ? 0 : keepMillis, effects::add);
        return effects;
    }

    /** A shipment that begins with those effects. */
    public static Shipment prefix(List<Effect> effects, Shipment rest) {
        Shipment first = new Packing(List.of(effects));
        return new Shipment() {
            @Override
            public boolean hasMore() {
                return first.hasMore() || rest.hasMore();
            }

            @Override
            public ByteString next(int bytes) {
                return (first.hasMore() ? first : rest).next(bytes);
            }
        };
    }

    /** All that the ports hold, in the form in which a part with no ends keeps it. */
    public static List<Effect.Orphan> orphans(PartStore part) {
        List<Effect.Orphan> orphans = new ArrayList<>(part.orphans());
        RecordWriter scratch = new RecordWriter();
        part.ends().stream().filter(EndStore::remembersClients).forEach(stored -> orphans.add(orphan(stored, scratch)));
        return orphans;
    }

    /** Ends every saved request. */
    public static void withdraw(PartStore part, Consumer<Effect> out) {
        part.ends().stream()
                .flatMap(stored -> stored.ledgers().stream())
                .flatMap(ledger -> ledger.savedRequests().stream())
                .toList()
                .forEach(saved ->
                        out.accept(new Effect.Withdraw(saved.end(), saved.lane(), saved.firstSeq(), saved.lastSeq())));
    }

    /** Drops what the buffers and cells hold. */
    public static void empty(PartStore part, Consumer<Effect> out) {
        part.keyed().forEach(buffer -> buffer.empty(out));
        for (EndStore stored : part.ends()) {
            if (stored.holdsValue()) {
                out.accept(new Effect.Use(stored.index(), 0, 0, 0, null, null));
            } else if (stored.items().size() > 0) {
                out.accept(new Effect.Restart(stored.index(), stored.items().end()));
            }
        }
    }

    private static long front(EndStore stored) {
        Value content = stored.content();
        return content == null ? stored.items().start() + stored.credit().offset() : content.fingerprint();
    }

    /** What a leader happens to have loaded must not decide a change, so a buffer with chunks is never known to begin with one. */
    private static boolean isFigure(EndStore stored) {
        Items items = stored.items();
        Value first = items.size() > 0 && !items.hasChunks() ? items.at(items.start()) : stored.content();
        return first != null && first.isFigure();
    }

    private static long heapBytes(EndStore stored) {
        Value content = stored.content();
        return (content == null ? 0 : content.heapBytes())
                + stored.items().heapBytes()
                + stored.ledgers().stream()
                        .mapToLong(ledger -> ledger.client().length() + ledger.heapBytes())
                        .sum();
    }

    private static Iterable<Effect> items(Items items, long first, Move move) {
        return Iterables.concat(
                move.total() == Move.LATER ? List.of() : List.of(new Effect.Restart(move.end(), -move.total())),
                items.describe(move.end(), first, first + move.count()),
                move.letter() == null ? List.of() : List.of(new Effect.Append(move.end(), open(move.letter()))));
    }

    private static Value open(Move.Letter letter) {
        return DeadLetter.open(new Value(letter.sealed(), true)).item();
    }

    /**
     * A port or a cell, as if it were {@code end}. Outcomes keep their values as they are, since others may share them. The next
     * deployment's logical time is 0 at {@code closedNanos}, so requests keep their ages even if their parts shared no time.
     */
    private static List<Effect> describe(
            EndStore stored, int end, Portion portion, long closedNanos, RecordWriter scratch) {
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
        switch (stored.end().kind().port() ? portion : Portion.ALL) {
            case ALL -> stored.describe(0, out);
            case STOCK -> stored.describeOutcomes(out);
            case CLIENTS -> stored.describeClients(out);
        }
        return effects;
    }

    /** Its saved requests are left out, or they would fire whenever the port came back. */
    private static Effect.Orphan orphan(EndStore port, RecordWriter scratch) {
        Set<Chunk> chunks = new LinkedHashSet<>();
        port.forEachChunk(chunks::add);
        port.describe(0, effect -> {
            if (!(effect instanceof Effect.Await || effect instanceof Effect.Since || effect instanceof Effect.Note)) {
                scratch.write(effect);
            }
        });
        return new Effect.Orphan(
                port.end().kind(), port.end().name(), port.undelivered(), scratch.finish(), List.copyOf(chunks));
    }

    private static List<Effect> adopt(Effect.Orphan orphan, int end) {
        if (end == Move.NO_END) {
            return List.of(orphan);
        }
        List<Effect> effects = new ArrayList<>();
        RecordReader.readInto(end, orphan.state(), effects::add);
        return effects;
    }

    public static List<Uncollected> uncollected(PartStore part) {
        List<Uncollected> found = new ArrayList<>();
        for (EndStore stored : part.ends()) {
            for (Ledger ledger : stored.end().kind() == End.Kind.TAKE ? stored.ledgers() : List.<Ledger>of()) {
                if (ledger.keptItems() > 0 && stored.generations().wasResumed(ledger.lane())) {
                    found.add(new Uncollected(stored.end().name(), ledger.client(), ledger.keptItems()));
                }
            }
        }
        for (Effect.Orphan orphan : part.orphans()) {
            if (orphan.kind() == End.Kind.TAKE && orphan.items() > 0) {
                OrphanedClient.in(orphan, _ -> true).stream()
                        .filter(client -> client.ledger.keptItems() > 0 && client.wasResumed())
                        .forEach(client -> found.add(
                                new Uncollected(orphan.name(), client.ledger.client(), client.ledger.keptItems())));
            }
        }
        return found;
    }

    public static List<String> usedLogs(PartStore part) {
        return part.keyed().stream()
                .filter(keyed -> keyed.log != null
                        && (!keyed.log.cursors().isEmpty()
                                || requireNonNull(span(keyed)).next() > 0))
                .map(keyed -> keyed.buffer.name())
                .toList();
    }
}
