package dev.tidelock.cluster.shard.order;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.model.Json;
import dev.tidelock.model.Part;
import dev.tidelock.net.environment.Chance;
import dev.tidelock.net.environment.Time;
import org.jspecify.annotations.Nullable;

/** New parts that were sent while their connector still ran, so that its ports need not wait for that. Nothing here is logged. */
final class AwaitedParts {
    /** It is encoded beside the engine's thread, which a wide one would keep from its other parts. */
    record Encoded(@Nullable Part part, ByteString json) {
        static Encoded of(@Nullable Part part) {
            return new Encoded(part, part == null ? ByteString.EMPTY : Json.write(part));
        }
    }

    private final Cache<Long, Encoded> byTicket = CacheBuilder.newBuilder()
            .ticker(Time.TICKER)
            .expireAfterWrite(Exports.ABANDONED_AFTER)
            .build();

    long add(Part part) {
        long ticket = Chance.random().nextLong();
        byTicket.put(ticket, Encoded.of(part));
        Time.after(Exports.ABANDONED_AFTER.plusSeconds(1), byTicket::cleanUp);
        return ticket;
    }

    /** Throws if the order names a ticket that this server does not have. */
    Encoded of(Orders.Install order) {
        if (order.ticket() == null) {
            return Encoded.of(order.part());
        }
        Encoded awaited = byTicket.asMap().remove(order.ticket());
        if (awaited == null) {
            throw Waiting.unavailable("shard " + order.target().shard() + " has not been sent its new part");
        }
        return awaited;
    }
}
