package dev.tidelock.cluster.shard.query;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.memory.WorkPool;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.Admin;
import dev.tidelock.model.DeadLetter;
import dev.tidelock.model.Value;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Reads through the dead letters of one deployment, a run at a time, and buffer by buffer. */
public final class Letters {
    /** About what the copies of one page take. */
    private static final int HEAP_BYTES = 8 << 20;

    public static final int MOST_IN_A_RUN = 2000;

    private static final int RUN_BYTES = 1 << 20;

    /** Any item that was put has less, with its cause. Only a join or jobs makes a larger one. */
    private static final int USUAL_ITEM_BYTES = (2 << 20) + (64 << 10);

    private static final int COPIES_TO_LIST = 8;

    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** Asks for the letters of a buffer from that number on, without the items that have over so many bytes. */
    public record From(Queries.PartOf part, String buffer, long number, int mostBytes) {}

    /** A letter as it is stored, but that an item which is too large is omitted. */
    public record Sealed(long number, String id, ByteString bytes, boolean opaque, int omittedBytes) {
        private static Sealed of(long number, Value stored, int mostBytes) {
            boolean omitted = stored.size() > mostBytes;
            Value sent =
                    omitted ? new DeadLetter(Value.NULL, DeadLetter.open(stored).cause()).seal() : stored;
            return new Sealed(number, DeadLetter.id(stored), sent.bytes(), sent.opaque(), omitted ? stored.size() : 0);
        }

        public DeadLetter open() {
            return DeadLetter.open(new Value(bytes, opaque));
        }

        private Dead.Letter shown(boolean asText) {
            DeadLetter letter = open();
            boolean omitted = omittedBytes > 0;
            Queries.Item item = Queries.Item.of(letter.item());
            DeadLetter.Cause cause = letter.cause();
            return cause == null
                    ? new Dead.Letter(id, item.json(asText), item.opaque(), omitted, null, null, null, null, null)
                    : new Dead.Letter(
                            id,
                            item.json(asText),
                            item.opaque(),
                            omitted,
                            cause.buffer(),
                            cause.expression(),
                            cause.error(),
                            Instant.ofEpochMilli(cause.epochMillis()).toString(),
                            null);
        }
    }

    /** Letters that follow each other, and whether the buffer has more. */
    public record Run(List<Sealed> letters, boolean more) {
        static Run of(Admin.Page page, int mostBytes) {
            List<Sealed> letters = new ArrayList<>();
            for (long bytes = 0; letters.size() < page.items().size() && bytes < RUN_BYTES; ) {
                letters.add(
                        Sealed.of(page.first() + letters.size(), page.items().get(letters.size()), mostBytes));
                bytes += letters.getLast().bytes().size() + letters.getLast().omittedBytes();
            }
            boolean more = page.first() + letters.size() < page.end();
            if (more && letters.isEmpty()) {
                throw Waiting.unavailable("some dead letters cannot be read from disk now");
            }
            return new Run(letters, more);
        }
    }

    private final LeaderCalls leaders;
    private final long deployment;
    private final List<Layout.BufferPlace> buffers;
    private int buffer;
    private long number = Long.MIN_VALUE;

    public Letters(LeaderCalls leaders, Layout layout) {
        this.leaders = leaders;
        this.deployment = layout.id();
        this.buffers = layout.buffers().stream()
                .filter(Layout.BufferPlace::holdsDeadLetters)
                .toList();
    }

    /** The lease grows for a large item, which is omitted only if this heap could never list it. */
    public Dead.Page list(Dead.Listing request, WorkPool.Lease memory) {
        memory.resize(HEAP_BYTES);
        if (request.after() != null) {
            resume(request.after());
        }
        List<Sealed> letters = List.of();
        while (letters.isEmpty() && hasMore()) {
            int from = buffer;
            letters = new ArrayList<>(next());
            int largeBytes = letters.isEmpty() ? 0 : letters.getLast().omittedBytes();
            if (largeBytes > 0 && makeRoom(memory, HEAP_BYTES + (long) COPIES_TO_LIST * largeBytes)) {
                long large = letters.removeLast().number();
                read(from, large, largeBytes).letters().stream()
                        .filter(letter -> letter.number() == large)
                        .forEach(letters::add);
            }
        }
        return new Dead.Page(
                letters.stream().map(letter -> letter.shown(request.asText())).toList(),
                hasMore() ? deployment + ":" + buffer + ":" + number : null);
    }

    public boolean hasMore() {
        return buffer < buffers.size();
    }

    /** The one from which {@link #next} reads. */
    public String buffer() {
        return buffers.get(buffer).name();
    }

    /** It may be empty. */
    public List<Sealed> next() {
        Run run = read(buffer, number, USUAL_ITEM_BYTES);
        number = run.more() ? run.letters().getLast().number() + 1 : Long.MIN_VALUE;
        buffer += run.more() ? 0 : 1;
        return run.letters();
    }

    private Run read(int ofBuffer, long first, int mostBytes) {
        Layout.BufferPlace place = buffers.get(ofBuffer);
        var part = new Queries.PartOf(place.reader().shard(), deployment);
        return leaders.call(part.shard(), Queries.LETTERS, new From(part, place.name(), first, mostBytes), PATIENCE);
    }

    private static boolean makeRoom(WorkPool.Lease memory, long bytes) {
        try {
            memory.resize(bytes);
            return true;
        } catch (ClusterException e) {
            if (e.kind() == ClusterException.Kind.UNAVAILABLE) {
                throw e;
            }
            return false;
        }
    }

    private void resume(String after) {
        List<Long> place = Splitter.on(':')
                .splitToStream(after)
                .map(Longs::tryParse)
                .filter(Objects::nonNull)
                .toList();
        if (place.size() != 3 || place.get(1) < 0) {
            throw new ClusterException(ClusterException.Kind.BAD_REQUEST, "`after` must be the `next` of a page");
        }
        if (place.getFirst() != deployment) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    "the connector or its dead letters were changed meanwhile; list them again");
        }
        buffer = Ints.saturatedCast(place.get(1));
        number = place.getLast();
    }
}
