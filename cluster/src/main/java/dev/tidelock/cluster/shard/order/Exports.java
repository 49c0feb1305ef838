package dev.tidelock.cluster.shard.order;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.query.Letters;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Shipment;
import dev.tidelock.engine.Space;
import dev.tidelock.engine.Stock;
import dev.tidelock.net.environment.Chance;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells the catalog's leader how much a part holds, and hands it out in pieces. Neither changes the part. */
public final class Exports {
    /** Longer than the delivery of a piece may take. */
    static final Duration ABANDONED_AFTER = Duration.ofSeconds(20);

    /**
     * Empty if the part is not there.
     *
     * @param withStakes false from release 0.6.0; see {@link OldStakes}
     */
    public record Stocks(List<Stock> all, boolean withStakes) {
        public Stocks(List<Stock> all) {
            this(all, true);
        }
    }

    /**
     * Asks for one piece of a drained part's contents.
     *
     * @param ticket from the piece before
     * @param moves with piece 0 only
     */
    public record Fetch(
            int shard, long deployment, long ticket, int number, List<Move> moves, Portion portion, int bytes) {}

    /** The record is null if this server did not hand out the piece before. */
    public record Piece(@Nullable ByteString record, long ticket, boolean more) {}

    public static final Method<Queries.PartOf, Stocks> COUNT =
            new Method<>("count", Queries.PartOf.class, Stocks.class);
    public static final Method<Queries.PartOf, Space> SPACE = new Method<>("space", Queries.PartOf.class, Space.class);
    public static final Method<Fetch, Piece> FETCH = new Method<>("export", Fetch.class, Piece.class);

    private static final Piece LOST = new Piece(null, 0, false);

    /** Keeps its latest piece, for a request that is repeated. */
    private static final class Export {
        /** Two shipments of the same moves may be cut differently, so each has its own. */
        final long ticket = Chance.random().nextLong();

        private final Shipment shipment;
        private int number = -1;
        private Piece latest = LOST;

        Export(Shipment shipment) {
            this.shipment = shipment;
        }

        synchronized Piece piece(Fetch fetch) {
            if (fetch.number() == number + 1) {
                number++;
                latest = new Piece(shipment.next(fetch.bytes()), ticket, shipment.hasMore());
            }
            return fetch.number() == number ? latest : LOST;
        }
    }

    private final Copies copies;
    private final Cache<Long, Export> open = CacheBuilder.newBuilder()
            .ticker(Time.TICKER)
            .expireAfterAccess(ABANDONED_AFTER)
            .build();

    Exports(Copies copies) {
        this.copies = copies;
    }

    void serve(Calls calls) {
        calls.serve(COUNT, part -> new Stocks(count(part)));
        calls.serve(OldStakes.READERS, part -> OldStakes.of(count(part)));
        calls.serve(
                SPACE,
                part -> Waiting.result(copies.requireHost(part.shard())
                        .<Space>look(
                                part.deployment(), (admin, done) -> done.complete(admin.space(part.deployment())))));
        calls.serve(FETCH, this::fetch);
    }

    private List<Stock> count(Queries.PartOf part) {
        return Waiting.result(copies.requireHost(part.shard())
                .<List<Stock>>look(part.deployment(), (admin, done) -> admin.count(part.deployment(), done::complete)));
    }

    private Piece fetch(Fetch fetch) {
        Export export = fetch.number() == 0 ? new Export(capture(fetch)) : open.getIfPresent(fetch.ticket());
        if (export == null) {
            return LOST;
        }
        Piece piece = export.piece(fetch);
        if (piece.more()) {
            open.put(export.ticket, export);
            // The cache would let go of an abandoned export's items only when it is next used.
            Time.after(ABANDONED_AFTER.plusSeconds(1), open::cleanUp);
        } else {
            open.invalidate(export.ticket);
        }
        return piece;
    }

    private List<Move> withLettersRead(Fetch fetch) {
        List<Move> moves = new ArrayList<>();
        Map<String, Admin.Page> latestByBuffer = new HashMap<>();
        for (Move move : fetch.moves()) {
            if (move.letter() == null) {
                moves.add(move);
                continue;
            }
            long number = move.letter().number();
            Admin.Page page = latestByBuffer.get(move.name());
            if (page == null || !page.has(number)) {
                page = page(fetch, move.name(), number);
                latestByBuffer.put(move.name(), page);
            }
            moves.add(move.with(new Move.Letter(
                    number, page.items().get((int) (number - page.first())).bytes())));
        }
        return moves;
    }

    private Admin.Page page(Fetch fetch, String buffer, long number) {
        Admin.Page page =
                Waiting.result(copies.requireHost(fetch.shard()).<Admin.Page>look(fetch.deployment(), (admin, done) -> {
                    if (!admin.page(fetch.deployment(), buffer, number, Letters.MOST_IN_A_RUN, done::complete)) {
                        done.complete(new Admin.Page(number, List.of(), number));
                    }
                }));
        if (!page.has(number)) {
            throw Waiting.unavailable("shard " + fetch.shard() + " cannot read a dead letter now");
        }
        return page;
    }

    private Shipment capture(Fetch fetch) {
        List<Move> moves = withLettersRead(fetch);
        return Waiting.result(copies.requireHost(fetch.shard()).<Shipment>look(fetch.deployment(), (admin, done) -> {
            if (!admin.export(fetch.deployment(), moves, fetch.portion(), done::complete)) {
                done.completeExceptionally(
                        Waiting.unavailable("shard " + fetch.shard() + " no longer has what was counted there"));
            }
        }));
    }
}
