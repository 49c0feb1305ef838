package dev.tidelock.cluster.shard.state;

import dev.tidelock.cluster.LocalCopy;
import dev.tidelock.engine.KeptTakes;
import dev.tidelock.engine.ShardState;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The readers that one following copy feeds. Any thread may open and stop a feed; the apply thread does the rest. */
public final class Feeds {
    /** Each costs a look after every record, and leaders ask only for readers of megabytes a second. */
    private static final int MOST = 256;

    private final LongSupplier position;
    private final Set<Feed> open = ConcurrentHashMap.newKeySet();

    public Feeds(LongSupplier position) {
        this.position = position;
    }

    public Runnable open(LocalCopy.Reader reader, LocalCopy.Sink sink) {
        var feed = new Feed(reader, sink);
        if (open.size() < MOST) {
            open.add(feed);
        } else {
            sink.ended();
        }
        return () -> open.remove(feed);
    }

    boolean anyOpen() {
        return !open.isEmpty();
    }

    /** To be called after each record, since the next may let the shard forget its outcomes. */
    void serve(ShardState state, Runnable askAgain) {
        open.forEach(feed -> feed.serve(state, askAgain));
    }

    void endAll() {
        open.forEach(Feed::end);
    }

    private final class Feed {
        private final LocalCopy.Reader reader;
        private final LocalCopy.Sink sink;
        private @Nullable KeptTakes takes;
        private long nextSeq;

        Feed(LocalCopy.Reader reader, LocalCopy.Sink sink) {
            this.reader = reader;
            this.sink = sink;
            nextSeq = reader.firstSeq();
        }

        void serve(ShardState state, Runnable askAgain) {
            if (takes == null) {
                if (position.getAsLong() < reader.position()) {
                    return;
                }
                takes = state.takes(reader.connector(), reader.port(), reader.client());
            }
            if (takes == null || !takes.exists() || !takes.isFor(reader.tenant())) {
                end();
            } else {
                nextSeq = takes.read(nextSeq, sink);
                sink.flush(askAgain);
                if (nextSeq == KeptTakes.ON_DISK) {
                    end();
                }
            }
        }

        void end() {
            open.remove(this);
            sink.ended();
        }
    }
}
