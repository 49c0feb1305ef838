package dev.tidelock.engine.deploy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Shipment;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Counts what a part's ends hold, and describes it for the next deployment of the connector. */
public final class Stocks {
    private record Key(End.Kind kind, String name) {}

    private Stocks() {}

    /** Without their stakes. */
    public static List<Stock> count(PartStore part) {
        return assets(part).stream().map(Asset::stock).toList();
    }

    /** As {@link #count}, with all that would be lost with each. */
    public static List<Stock> appraise(PartStore part) {
        return assets(part).stream()
                .map(asset -> asset.stock().with(asset.stakes()))
                .toList();
    }

    /** All that outlives a deployment. Only ports and the history are left of a part that has ended. */
    static List<Asset> assets(PartStore part) {
        part.checkWhole();
        List<Asset> assets = new ArrayList<>();
        Set<String> split = part.part().buffers().stream()
                .filter(buffer -> buffer.writerShard() != buffer.readerShard())
                .map(Buffer::name)
                .collect(Collectors.toSet());
        boolean ended = part.stage() == Stage.DISCARDED;
        for (EndStore stored : part.ends()) {
            boolean counted = switch (stored.end().kind()) {
                case PUT, TAKE -> stored.remembersClients();
                case PUSH ->
                    !ended
                            && stored.items().size() > 0
                            && split.contains(stored.end().name());
                case POP, CELL -> !ended;
            };
            if (counted && stored.keyed() == null) {
                assets.add(assetAt(part, stored));
            }
        }
        if (!ended) {
            part.keyed().forEach(buffer -> assets.add(new KeyedAsset(part, buffer)));
        }
        part.orphans().forEach(orphan -> assets.add(new OrphanAsset(orphan)));
        if (part.hasHistory()) {
            assets.add(new HistoryAsset(part));
        }
        return assets;
    }

    private static Asset assetAt(PartStore part, EndStore stored) {
        KeyedStore keyed = stored.keyed();
        return switch (stored.end().kind()) {
            case PUT, TAKE -> new PortAsset(stored, part.timeNanos());
            case PUSH, POP -> keyed == null ? new FifoAsset(part, stored) : new KeyedAsset(part, keyed);
            case CELL -> new CellAsset(part, stored);
        };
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
        // A move may name what has become empty since it was counted.
        Map<Key, Asset> assets = new HashMap<>();
        part.ends()
                .forEach(stored ->
                        assets.put(new Key(stored.end().kind(), stored.end().name()), assetAt(part, stored)));
        part.orphans().forEach(kept -> assets.put(new Key(kept.kind(), kept.name()), new OrphanAsset(kept)));
        assets.put(new Key(End.Kind.TAKE, Stock.HISTORY), new HistoryAsset(part));
        Map<Integer, List<Iterable<Effect>>> runs = new LinkedHashMap<>();
        for (Move move : moves) {
            Asset asset = assets.get(new Key(move.kind(), move.name()));
            Iterable<Effect> effects = asset == null ? null : asset.handOn(move, portion);
            if (effects == null) {
                return null;
            }
            runs.computeIfAbsent(move.end(), _ -> new ArrayList<>(1)).add(effects);
        }
        List<Iterable<Effect>> all = new ArrayList<>(List.of(new HistoryAsset(part).latestTime(portion)));
        runs.values().forEach(run -> all.add(Iterables.concat(run)));
        return new Packing(all);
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
        part.ends().stream()
                .filter(EndStore::remembersClients)
                .forEach(stored -> orphans.add(new PortAsset(stored, part.timeNanos()).orphan()));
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
}
