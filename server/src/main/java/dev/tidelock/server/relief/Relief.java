package dev.tidelock.server.relief;

import dev.tidelock.client.proto.Feed;
import dev.tidelock.cluster.Leadership;
import dev.tidelock.cluster.LocalCopy;
import dev.tidelock.cluster.Output;
import dev.tidelock.cluster.Venue;
import dev.tidelock.server.metrics.Metrics;
import dev.tidelock.server.ports.PortClient;
import dev.tidelock.server.ports.PortResponse;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Has followers send heavy readers their items, so that a leader sends each only to its followers. Any thread. */
public final class Relief {
    private final Venue venue;
    private final Metrics metrics;
    private final Followers followers;

    public Relief(Venue venue, Metrics metrics) {
        this.venue = venue;
        this.metrics = metrics;
        followers = new Followers(venue.self(), System::nanoTime);
    }

    /** Counts a response towards this server's load. */
    public void sent(int bytes) {
        metrics.sentToStream(bytes);
        venue.output().sentToClient(bytes);
    }

    /** On the leader, for a reader that accepts feeds. Null if they are off. */
    public @Nullable ReaderRelief relieve(
            int shard, String near, ScheduledExecutorService thread, Consumer<PortResponse> reader) {
        return Output.HEAVY_READER_BYTES_PER_SECOND == 0 ? null : new Reservation(shard, near, thread, reader).relief;
    }

    /** On a follower. Null if it has no such copy, or would end up sending more than the leader that it relieves. */
    public @Nullable FeedSession feed(
            PortClient client, Feed feed, ScheduledExecutorService thread, Consumer<PortResponse> reader) {
        LocalCopy copy = venue.copy(feed.getShard());
        if (copy == null
                || venue.leadership(feed.getShard()) != null
                || venue.output().bytesPerSecond() >= feed.getMostBytesPerSecond()) {
            return null;
        }
        var session = new FeedSession(thread, reader);
        session.start(
                copy,
                new LocalCopy.Reader(
                        client.connector(),
                        client.port(),
                        client.client(),
                        client.tenant(),
                        feed.getFirstSeq(),
                        feed.getPosition()));
        return session;
    }

    /** One reader's place at a follower, and its timer, while it has them. */
    private final class Reservation implements ReaderRelief.Surroundings {
        private final int shard;
        private final String near;
        private final ScheduledExecutorService thread;
        private final ReaderRelief relief;
        private Followers.@Nullable Place place;
        private @Nullable Future<?> ticking;
        private String lastFailed = "";

        Reservation(int shard, String near, ScheduledExecutorService thread, Consumer<PortResponse> reader) {
            this.shard = shard;
            this.near = near;
            this.thread = thread;
            relief = new ReaderRelief(this, Output.HEAVY_READER_BYTES_PER_SECOND, reader);
        }

        @Override
        public long nowNanos() {
            return System.nanoTime();
        }

        @Override
        public @Nullable Feed reserve(long firstSeq, long bytesPerSecond) {
            LocalCopy copy = venue.copy(shard);
            if (copy == null) {
                return null;
            }
            String site = Objects.requireNonNullElse(
                    venue.directory().siteOf(near), venue.self().site());
            place = followers
                    .assign(venue.directory().copies(shard), site, lastFailed, bytesPerSecond)
                    .orElse(null);
            if (place == null) {
                return null;
            }
            metrics.feedsOffered(1);
            ticking = thread.scheduleWithFixedDelay(
                    relief::tick, ReaderRelief.TICK_MILLIS, ReaderRelief.TICK_MILLIS, TimeUnit.MILLISECONDS);
            // A leader sends a reader's items to the reader and to each follower.
            long sent = venue.directory().copies(shard).size() * bytesPerSecond;
            long load = Math.max(venue.output().bytesPerSecond(), Math.max(sent, bytesPerSecond));
            return Feed.newBuilder()
                    .setServer(place.server().address())
                    .setShard(shard)
                    .setPosition(copy.position())
                    .setFirstSeq(firstSeq)
                    .setMostBytesPerSecond(load - bytesPerSecond)
                    .build();
        }

        @Override
        public boolean beginMove(long bytesPerSecond) {
            place = followers.resize(Objects.requireNonNull(place), bytesPerSecond);
            return followers.beginMove(place, venue.directory().copies(shard));
        }

        @Override
        public void giveBack(boolean failed) {
            if (place != null && ticking != null) {
                ticking.cancel(false);
                followers.giveBack(place, failed);
                metrics.feedsOffered(-1);
                lastFailed = failed ? place.server().id() : "";
                place = null;
            }
        }

        @Override
        public void announceCommits() {
            LocalCopy copy = venue.copy(shard);
            if (copy != null) {
                copy.announceCommits();
            }
        }

        @Override
        public boolean isBackedUp() {
            Leadership leadership = venue.leadership(shard);
            return leadership != null && leadership.isBackedUp();
        }

        @Override
        public void lapsed() {
            metrics.feedLapsed();
        }
    }
}
