package dev.tidelock.cluster.catalog;

import com.google.common.base.Suppliers;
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
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest committed catalog that this server has heard of, from whatever source. It moves forward within one {@link History},
 * and leaves that only on the word of the catalog's leader, since it may be the last evidence of a loss.
 */
public final class CatalogView {
    private record Span(long from, long to) {}

    /** A version that is handed out for a while, although later ones come. */
    private record Edition(Catalog catalog, Deadline until) {}

    private record Whole(long version, Supplier<ByteString> packed, Deadline until) {}

    /** A catalog with so many connectors may take longer to pack than a call waits. */
    private static final int LARGE = 10_000;

    private static final Duration WHOLE_LIFE = Duration.ofMinutes(1);
    private static final Duration EDITION_LIFE_PER_SERVER = Duration.ofNanos(500_000);

    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    // Most servers ask for the same span, and a thousand may do so at once.
    private final ConcurrentMap<Span, ByteString> deltas =
            CacheBuilder.newBuilder().maximumSize(64).<Span, ByteString>build().asMap();
    private final ObservedMoves observedMoves = new ObservedMoves();
    private final boolean wasStored;
    private volatile Catalog catalog;
    private volatile CompletableFuture<Void> changed = new CompletableFuture<>();
    private volatile boolean confirmed;
    private volatile boolean everConfirmed;
    // Guarded by this.
    private Edition edition = new Edition(Catalog.EMPTY, Deadline.after(Duration.ZERO));

    private @Nullable Whole whole;

    public CatalogView(Catalog stored) {
        catalog = stored;
        wasStored = known();
    }

    /** Whether this server started with a view in its folder. */
    public boolean wasStored() {
        return wasStored;
    }

    /** {@link Catalog#EMPTY} until this server has found its cluster. */
    public Catalog get() {
        return catalog;
    }

    public ObservedMoves sightings() {
        return observedMoves;
    }

    public boolean known() {
        return catalog.version() > 0;
    }

    /** Whether the catalog's leader has answered since this server started. Until then the view may be very old. */
    public boolean confirmed() {
        return confirmed;
    }

    /** As {@link #confirmed}, but not taken back by {@link #doubt}. */
    public boolean wasEverConfirmed() {
        return everConfirmed;
    }

    public void confirm() {
        everConfirmed = true;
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
     * the catalog changes fast, a thousand servers would otherwise each need a delta of their own.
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

    /** For the {@link #update} of a server that has no view. A large catalog is packed once for all its tries, also while later versions come. */
    public ByteString whole() {
        return isLarge(catalog) ? recentWhole().packed().get() : sharedDeltaSince(0, 1);
    }

    private static boolean isLarge(Catalog some) {
        return some.deployments().rows().size() >= LARGE;
    }

    private synchronized Whole recentWhole() {
        Catalog now = catalog;
        if (whole == null || whole.until().passed() || !now.history().contains(whole.version())) {
            whole = new Whole(now.version(), Suppliers.memoize(() -> Codec.pack(now)), Deadline.after(WHOLE_LIFE));
        }
        return whole;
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
     * Takes what a source has later, if that is of this view's history.
     *
     * @param source gives its {@link #deltaSince} a version
     */
    public void update(LongFunction<ByteString> source) {
        boolean wasEmpty = !known();
        update(source, false);
        if (wasEmpty && isLarge(catalog)) {
            // What came may be a minute old.
            update(source, false);
        }
    }

    /** As {@link #update}, from a leader, which sends its whole catalog in place of a view that it has given up. */
    public void follow(LongFunction<ByteString> leader) {
        update(leader, true);
    }

    private void update(LongFunction<ByteString> source, boolean mayReplace) {
        Catalog own = catalog;
        ByteString packed = source.apply(own.version());
        if (!packed.isEmpty()) {
            Catalog delta = Codec.unpack(packed, Catalog.class);
            if (delta.history().contains(own.version())) {
                advance(own.merge(delta));
            } else if (mayReplace) {
                replaceIf(delta, now -> now.version() < delta.version());
            }
        }
    }

    /** Takes a whole catalog, if it is a later one of this view's history. */
    public void advance(Catalog next) {
        replaceIf(
                next,
                now -> now.version() < next.version()
                        && (now.version() == 0 || now.clusterId().equals(next.clusterId()))
                        && next.history().contains(now.version()));
    }

    /** Forgets the cluster, whose folder this server had by mistake. */
    public void clear() {
        replaceIf(Catalog.EMPTY, _ -> true);
    }

    private void replaceIf(Catalog next, Predicate<Catalog> test) {
        CompletableFuture<Void> woken;
        synchronized (this) {
            if (!test.test(catalog)) {
                return;
            }
            if (next.version() == 0) {
                edition = new Edition(next, Deadline.after(Duration.ZERO));
                deltas.clear();
                whole = null;
            }
            catalog = next;
            woken = changed;
            changed = new CompletableFuture<>();
        }
        observedMoves.review(next);
        listeners.forEach(Runnable::run);
        woken.complete(null);
    }
}
