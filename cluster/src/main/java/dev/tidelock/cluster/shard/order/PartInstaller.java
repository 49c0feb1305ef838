package dev.tidelock.cluster.shard.order;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.Delivery;
import dev.tidelock.engine.Portion;
import dev.tidelock.net.environment.Chance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One attempt to install one part, at the leader of its shard. It fetches what the part inherits from the old shards and passes it on piece by
 * piece, so that no message, record or heap has all of it.
 */
final class PartInstaller {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** For all parts of a connector together, since they are installed at once. */
    private static final int BYTES_UNDER_WAY = 2 << 20;

    private static final int LEAST_PIECE_BYTES = 64 << 10;

    private final LeaderCalls leaders;
    private final Orders orders;
    private final Orders.Install order;
    private final AwaitedParts.Encoded part;
    private final long attempt = Chance.random().nextLong();
    private final List<ByteString> pieces = new ArrayList<>();
    private int deliveries;

    PartInstaller(LeaderCalls leaders, Orders orders, Orders.Install order, AwaitedParts.Encoded part) {
        this.part = part;
        this.leaders = leaders;
        this.orders = orders;
        this.order = order;
    }

    /** Returns once the part has its portion. Throws if a leader that had some of it is gone; another attempt then begins again. */
    void install() {
        int pieceBytes = Math.max(LEAST_PIECE_BYTES, BYTES_UNDER_WAY / Math.max(1, order.heirs()));
        long gathered = 0;
        for (Orders.Consignment consignment : order.consignments()) {
            int source = consignment.source();
            long ticket = 0;
            boolean more = true;
            for (int number = 0; more; number++) {
                if (gathered >= pieceBytes) {
                    if (deliver(false)) {
                        return;
                    }
                    gathered = 0;
                }
                var fetch = new Exports.Fetch(
                        source,
                        Objects.requireNonNullElse(consignment.forebear(), order.forebear()),
                        ticket,
                        number,
                        number == 0 ? consignment.moves() : List.of(),
                        order.portion(),
                        pieceBytes);
                Exports.Piece piece = leaders.call(source, Exports.FETCH, fetch, PATIENCE);
                if (piece.record() == null) {
                    throw interrupted(source);
                }
                pieces.add(piece.record());
                gathered += piece.record().size();
                ticket = piece.ticket();
                more = piece.more();
            }
        }
        deliver(true);
    }

    /** Whether the part has its portion. */
    private boolean deliver(boolean last) {
        Delivery delivery = new Delivery(
                order.target().deployment(),
                attempt,
                deliveries,
                deliveries == 0 ? part.part() : null,
                order.portion(),
                List.copyOf(pieces),
                last,
                deliveries == 0 ? part.json() : ByteString.EMPTY);
        pieces.clear();
        deliveries++;
        Delivery.Receipt receipt = orders.obey(order.target(), (admin, done) -> {
            admin.install(delivery, done::complete);
            // An install that can still be given up must not fire, since its outcomes would go with it.
            if (last && order.portion() == Portion.ALL) {
                admin.freeze(order.target().deployment(), true, () -> {});
            }
        });
        if (receipt == Delivery.Receipt.LOST) {
            throw interrupted(order.target().shard());
        }
        return receipt == Delivery.Receipt.STARTED;
    }

    private static RuntimeException interrupted(int shard) {
        return Waiting.unavailable("shard " + shard + " changed its leader while items were being moved");
    }
}
