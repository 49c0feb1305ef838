package dev.tidelock.cluster.shard.forward;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.Server;
import dev.tidelock.engine.Turn;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The coordinator's end. It gives errands, and leaves out of each follower's records what that one has been forwarded. Any thread may call it. */
final class Dispatcher {
    /** The cargoes of aborted rounds are never quoted, and make way for later ones. */
    private static final int MOST_CARGOES = 4096;

    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The followers for which a cargo has found a forwarder, and those of them whose routes were open. */
    private record Assigned(List<String> followers, List<String> sentTo, long sentNanos) {}

    /** One cargo's stretches of a record that begins at that offset. */
    private record Quoted(CargoId cargo, Turn.Quotes quotes, int offset) {
        void addTo(List<Abridgement.Quote> all, int arrayOffset) {
            for (int quote = 0; quote < quotes.count(); quote++) {
                all.add(new Abridgement.Quote(
                        arrayOffset + offset + quotes.recordOffset(quote),
                        cargo,
                        quotes.cargoOffset(quote),
                        quotes.length(quote)));
            }
        }
    }

    private final Routes routes = new Routes();
    private final SequencedMap<CargoId, Assigned> cargoes = new LinkedHashMap<>();

    /** By the array of each record that has yet to commit, and by the followers that have yet to be sent it. */
    private final IdentityHashMap<byte[], Map<String, List<Quoted>>> records = new IdentityHashMap<>();

    private volatile boolean hasRecords;

    private final long busyBytesPerSecond;
    private long periodBeganNanos;
    private long bytesInPeriod;
    private long bytesPerSecond;

    Dispatcher(long busyBytesPerSecond, long nowNanos) {
        this.busyBytesPerSecond = busyBytesPerSecond;
        periodBeganNanos = nowNanos;
    }

    /** Counts a frame's cargoes, and returns whether this server sends enough of those to give errands. */
    synchronized boolean count(Turn.Frame frame, long nowNanos) {
        long elapsedNanos = nowNanos - periodBeganNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            bytesPerSecond = (long) (bytesInPeriod * 1e9 / elapsedNanos);
            periodBeganNanos = nowNanos;
            bytesInPeriod = 0;
        }
        frame.cargoes().forEach(cargo -> bytesInPeriod += cargo.length());
        return bytesPerSecond >= busyBytesPerSecond;
    }

    /**
     * A forwarder gets one follower, since it also sends the items to its reader. That is itself if it can be, or one at its site.
     *
     * @param followers those of the sending shard that are in reach
     */
    synchronized @Nullable Errand errand(
            int shard,
            long term,
            Turn.Frame frame,
            Server forwarder,
            List<Server> followers,
            long ownBytesPerSecond,
            long nowNanos) {
        Assigned first =
                assigned(new CargoId(shard, term, frame.cargoes().getFirst().number()), nowNanos);
        String follower = followers.stream()
                .filter(server -> !first.followers.contains(server.id()))
                .min(Comparator.<Server, Boolean>comparing(server -> !server.equals(forwarder))
                        .thenComparing(server -> !server.site().equals(forwarder.site())))
                .map(Server::id)
                .orElse(null);
        if (follower == null) {
            return null;
        }
        boolean isOpen = routes.isOpen(forwarder.id(), follower, nowNanos);
        List<Turn.Cargo> forwarded = new ArrayList<>(frame.cargoes().size());
        for (Turn.Cargo cargo : frame.cargoes()) {
            Assigned assigned = assigned(new CargoId(shard, term, cargo.number()), nowNanos);
            if (!assigned.followers.contains(follower)) {
                assigned.followers.add(follower);
                if (isOpen) {
                    assigned.sentTo.add(follower);
                    forwarded.add(cargo);
                }
            }
        }
        boolean probes = routes.beginProbe(forwarder.id(), follower, nowNanos);
        return forwarded.isEmpty() && !probes
                ? null
                : new Errand(follower, forwarded, probes ? nowNanos : Errand.NO_PROBE, ownBytesPerSecond);
    }

    /** The array has so many bytes of headroom before the record. */
    synchronized void beginRecord(
            int shard, long term, byte[] record, int headroom, List<Turn.Quotes> all, long nowNanos) {
        Map<String, List<Quoted>> byFollower = new LinkedHashMap<>();
        for (Turn.Quotes quotes : all) {
            var cargo = new CargoId(shard, term, quotes.cargo());
            Assigned assigned = cargoes.remove(cargo);
            if (assigned == null || nowNanos - assigned.sentNanos > Restorer.KEPT_NANOS / 2) {
                continue;
            }
            for (String follower : assigned.sentTo) {
                byFollower.computeIfAbsent(follower, _ -> new ArrayList<>()).add(new Quoted(cargo, quotes, headroom));
            }
        }
        if (!byFollower.isEmpty()) {
            records.put(record, byFollower);
            hasRecords = true;
        }
    }

    /** A follower that has not been sent a record by the time that it commits is behind, and would have to keep its cargoes for long. */
    synchronized void endRecord(byte[] record, long nowNanos) {
        Map<String, List<Quoted>> unsent = records.remove(record);
        if (unsent != null) {
            unsent.keySet().forEach(follower -> routes.fail(follower, nowNanos));
            hasRecords = !records.isEmpty();
        }
    }

    /** A record is abridged only the first time that it goes to a follower, so a repeat mends whatever went wrong. */
    ByteString abridge(String follower, ByteString message, long nowNanos) {
        if (!hasRecords) {
            return message;
        }
        List<ByteBuffer> pieces = Pieces.of(message);
        List<Abridgement.Quote> quotes = takeQuotes(follower, pieces, nowNanos);
        return quotes.isEmpty() ? message : Abridgement.encode(pieces, quotes);
    }

    synchronized void probeReturned(String forwarder, String follower, long probeNanos) {
        routes.probeReturned(forwarder, follower, probeNanos);
    }

    synchronized void missed(String follower, long nowNanos) {
        routes.fail(follower, nowNanos);
    }

    private synchronized List<Abridgement.Quote> takeQuotes(String follower, List<ByteBuffer> pieces, long nowNanos) {
        List<Abridgement.Quote> quotes = new ArrayList<>(0);
        int start = 0;
        for (ByteBuffer piece : pieces) {
            Map<String, List<Quoted>> record = piece.arrayOffset() == 0 && piece.remaining() == piece.capacity()
                    ? records.get(piece.array())
                    : null;
            List<Quoted> own = record == null ? null : record.remove(follower);
            if (own != null && !routes.isResting(follower, nowNanos)) {
                for (Quoted quoted : own) {
                    quoted.addTo(quotes, start);
                }
            }
            start += piece.remaining();
        }
        // Rounds that are decided together may take turns in a record.
        quotes.sort(Comparator.comparingInt(Abridgement.Quote::offset));
        return quotes;
    }

    private Assigned assigned(CargoId cargo, long nowNanos) {
        if (cargoes.size() >= MOST_CARGOES) {
            cargoes.pollFirstEntry();
        }
        return cargoes.computeIfAbsent(cargo, _ -> new Assigned(new ArrayList<>(2), new ArrayList<>(2), nowNanos));
    }
}
