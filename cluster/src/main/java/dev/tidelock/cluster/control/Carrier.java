package dev.tidelock.cluster.control;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.Exports;
import dev.tidelock.cluster.shard.LeaderCalls;
import dev.tidelock.cluster.shard.Orders;
import dev.tidelock.engine.Delivery;
import dev.tidelock.model.Part;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One attempt to install one part. It fetches what the part inherits from the old shards and passes it on piece by
 * piece, so that no message, record or heap has all of it.
 */
final class Carrier {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** For all parts of a connector together, since they are installed at once. */
    private static final int BYTES_UNDER_WAY = 2 << 20;

    private static final int LEAST_PIECE_BYTES = 64 << 10;

    private final LeaderCalls leaders;
    private final Orders.Target target;
    private final Part part;
    private final long attempt = ThreadLocalRandom.current().nextLong();
    private final List<ByteString> pieces = new ArrayList<>();
    private int deliveries;

    Carrier(LeaderCalls leaders, Orders.Target target, Part part) {
        this.leaders = leaders;
        this.target = target;
        this.part = part;
    }

    /** Returns once the part runs. Throws if a leader that had some of it is gone; another attempt then begins again. */
    boolean install(Inheritance inheritance, long oldDeployment) {
        int pieceBytes = Math.max(LEAST_PIECE_BYTES, BYTES_UNDER_WAY / Math.max(1, inheritance.heirs()));
        long gathered = 0;
        for (Inheritance.Consignment consignment : inheritance.consignments(part.shard())) {
            int source = consignment.source();
            long ticket = 0;
            boolean more = true;
            for (int number = 0; more; number++) {
                if (gathered >= pieceBytes) {
                    if (deliver(false)) {
                        return true;
                    }
                    gathered = 0;
                }
                var fetch = new Exports.Fetch(
                        source,
                        oldDeployment,
                        ticket,
                        number,
                        number == 0 ? consignment.moves() : List.of(),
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
        return deliver(true);
    }

    /** Whether the part runs. */
    private boolean deliver(boolean last) {
        Delivery delivery = new Delivery(
                part.deployment(), attempt, deliveries, deliveries == 0 ? part : null, List.copyOf(pieces), last);
        pieces.clear();
        deliveries++;
        Delivery.Receipt receipt =
                leaders.call(part.shard(), Orders.INSTALL, new Orders.Install(target, delivery), PATIENCE);
        if (receipt == Delivery.Receipt.LOST) {
            throw interrupted(part.shard());
        }
        return receipt == Delivery.Receipt.STARTED;
    }

    private static RuntimeException interrupted(int shard) {
        return Waiting.unavailable("shard " + shard + " changed its leader while items were being moved");
    }
}
