package dev.tidelock.cluster.load;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.cluster.slow.ClientContact;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Works out where this server's clients are, by matching their round trips with those to the sites. Any thread. */
public final class ClientLocator {
    /** Sites that are closer than this cannot be told apart, and little would be gained. */
    private static final long DISTINCT_NANOS = Duration.ofMillis(3).toNanos();

    /** The sites' round trips include the servers' own time, so a client's can fall short of its site's by this share. */
    private static final double SHORTFALL = 0.3;

    private static final double MOST = 2 / 3.0;

    /** One connector's part here. */
    public record Seat(String connector, int shard) {}

    private static final class Client {
        final Seat seat;
        final LongSupplier roundTripNanos;

        Client(Seat seat, LongSupplier roundTripNanos) {
            this.seat = seat;
            this.roundTripNanos = roundTripNanos;
        }
    }

    private final Set<Client> clients = ConcurrentHashMap.newKeySet();
    private final ClientContact contact = new ClientContact();

    public ClientContact contact() {
        return contact;
    }

    /** Counts a client until the result is run. Its round trip is 0 while that is not known. */
    public Runnable add(String connector, int shard, LongSupplier roundTripNanos) {
        Client client = new Client(new Seat(connector, shard), roundTripNanos);
        clients.add(client);
        return () -> clients.remove(client);
    }

    /** The site of each part that has most of its clients at one, given the round trips to the other sites. */
    public Map<Seat, String> sites(String here, Map<String, Long> nanosBySite) {
        Map<Seat, Multiset<String>> counts = new HashMap<>();
        for (Client client : clients) {
            String site = site(client.roundTripNanos.getAsLong(), here, nanosBySite);
            counts.computeIfAbsent(client.seat, _ -> HashMultiset.create()).add(site == null ? "" : site);
        }
        Map<Seat, String> sites = new HashMap<>();
        counts.forEach((seat, all) -> all.entrySet().stream()
                .filter(site -> !"".equals(site.getElement()) && site.getCount() >= MOST * all.size())
                .forEach(site -> sites.put(seat, site.getElement())));
        return sites;
    }

    /** The site that fits the round trip best; null if none fits. */
    private static @Nullable String site(long nanos, String here, Map<String, Long> nanosBySite) {
        Map.Entry<String, Long> site = nanosBySite.entrySet().stream()
                .filter(other -> other.getValue() * (1 - SHORTFALL) <= nanos || other.getValue() < DISTINCT_NANOS)
                .min(Comparator.comparingLong(other -> Math.abs(other.getValue() - nanos)))
                .orElse(Map.entry(here, 0L));
        boolean distinct = site.getKey().equals(here) ? !nanosBySite.isEmpty() : site.getValue() >= DISTINCT_NANOS;
        return nanos > 0 && distinct && nanos <= site.getValue() * 3 / 2 + DISTINCT_NANOS ? site.getKey() : null;
    }
}
