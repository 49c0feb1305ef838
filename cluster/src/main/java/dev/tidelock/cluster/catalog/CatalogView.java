package dev.tidelock.cluster.catalog;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;

/** The latest committed catalog that this server has heard of, from whatever source. It only moves forward. */
public final class CatalogView {
    private record Span(long from, long to) {}

    /** A version that is handed out for a while, although later ones come. */
    private record Edition(Catalog catalog, Deadline until) {}

    private static final Duration EDITION_LIFE_PER_SERVER = Duration.ofNanos(500_000);

    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    // Most followers ask for the same span, and a thousand may do so at once.
    private final ConcurrentMap<Span, ByteString> deltas =
            CacheBuilder.newBuilder().maximumSize(64).<Span, ByteString>build().asMap();
    private final Sightings sightings = new Sightings();
    private volatile Catalog catalog;
    private volatile CompletableFuture<Void> changed = new CompletableFuture<>();
    private volatile boolean confirmed;
    private volatile long confirmedNanos;
    // Guarded by this.
    private Edition edition = new Edition(Catalog.EMPTY, Deadline.after(Duration.ZERO));

    public CatalogView(Catalog stored) {
        catalog = stored;
    }

    /** {@link Catalog#EMPTY} until this server has found its cluster. */
    public Catalog get() {
        return catalog;
    }

    public Sightings sightings() {
        return sightings;
    }

    public boolean known() {
        return catalog.version() > 0;
    }

    /** Whether the catalog's leader has answered since this server started. Until then the view may be very old. */
    public boolean confirmed() {
        return confirmed;
    }

    /** A server that was paused or cut off for longer may have missed as much as one that was down. */
    public boolean confirmedWithin(Duration span) {
        return confirmed && System.nanoTime() - confirmedNanos < span.toNanos();
    }

    /** It counts from when the catalog's leader was asked, since its answer may have lain unread through a pause. */
    public void confirm(long askedNanos) {
        confirmedNanos = askedNanos;
        confirmed = true;
    }

    /** The catalog is being recovered, so what its last leader said may be lost. */
    public void doubt() {
        confirmed = false;
    }

    /** The listener must not block. */
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** Waits for a version after {@code version}, or until the patience is spent. */
    public void awaitAfter(long version, Duration patience) {
        Deadline deadline = Deadline.after(patience);
        for (var next = changed; catalog.version() <= version && !deadline.passed(); next = changed) {
            Waiting.done(next, deadline.left());
        }
    }

    /** What a server at {@code version} lacks, for its {@link #update}; empty if nothing. */
    public ByteString deltaSince(long version) {
        return delta(catalog, version);
    }

    /**
     * As {@link #deltaSince}, but only up to a recent version, which is {@code atLeast} if this server has that. While
     * the catalog changes fast, a thousand followers would otherwise each need a delta of their own.
     */
    public ByteString sharedDeltaSince(long version, long atLeast) {
        long wanted = Math.min(atLeast, catalog.version());
        Edition current = edition();
        while (current.catalog().version() < wanted) {
            Waiting.sleep(current.until().left());
            current = edition();
        }
        return delta(current.catalog(), version);
    }

    private synchronized Edition edition() {
        if (edition.catalog().version() < catalog.version() && edition.until().passed()) {
            Duration life = EDITION_LIFE_PER_SERVER.multipliedBy(
                    catalog.servers().rows().size());
            edition = new Edition(catalog, Deadline.after(life));
        }
        return edition;
    }

    private ByteString delta(Catalog now, long version) {
        return now.version() <= version
                ? ByteString.EMPTY
                : deltas.computeIfAbsent(new Span(version, now.version()), _ -> Codec.pack(now.since(version)));
    }

    /**
     * Takes what a source has later. No delta can take back the rows of a history that was given up, so then the source is
     * asked again, for all that it has.
     *
     * @param self this server's id
     * @param source gives its {@link #deltaSince} a version
     */
    public void update(String self, LongFunction<ByteString> source) {
        ByteString delta = source.apply(catalog.version());
        if (!delta.isEmpty()) {
            Catalog own = catalog;
            Catalog next = own.merge(Codec.unpack(delta, Catalog.class));
            adopt(next.replaces(self, own) ? Codec.unpack(source.apply(0), Catalog.class) : next);
        }
    }

    /** Takes a whole catalog, if it is later and of the same cluster. */
    void adopt(Catalog next) {
        CompletableFuture<Void> woken;
        synchronized (this) {
            if (next.version() <= catalog.version()
                    || (known() && !next.clusterId().equals(catalog.clusterId()))) {
                return;
            }
            catalog = next;
            woken = changed;
            changed = new CompletableFuture<>();
        }
        sightings.review(next);
        listeners.forEach(Runnable::run);
        woken.complete(null);
    }
}
