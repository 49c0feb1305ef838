package dev.tidelock.server.ports;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tidelock.engine.Opening;
import dev.tidelock.server.api.Receipt;

/** The generations in which this server's single requests were last answered. Any thread may call it. */
final class KnownGenerations {
    private static final int BYTES = 4 << 20;
    private static final int ENTRY_BYTES = 256;

    private record Name(String port, String client) {
        static Name of(PortClient client) {
            return new Name(client.address(), client.client());
        }
    }

    private record Known(long generation, long sinceNanos) {}

    private final Cache<Name, Known> known = CacheBuilder.newBuilder()
            .maximumWeight(BYTES)
            .<Name, Known>weigher((name, _) ->
                    ENTRY_BYTES + 2 * (name.port().length() + name.client().length()))
            .build();

    /** Only what was known before a request came shows that it is not from before that generation. */
    long before(Receipt receipt, PortClient client) {
        Known found = known.getIfPresent(Name.of(client));
        return found == null || found.sinceNanos() - receipt.arrivedNanos() > 0
                ? Opening.ANY_GENERATION
                : found.generation();
    }

    void learn(PortClient client, long generation) {
        known.asMap()
                .merge(
                        Name.of(client),
                        new Known(generation, System.nanoTime()),
                        (old, next) -> old.generation() == generation ? old : next);
    }

    void forget(PortClient client) {
        known.invalidate(Name.of(client));
    }
}
