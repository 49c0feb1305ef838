package dev.tidelock.engine.end;

import dev.tidelock.automaton.Scatter;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.model.Value;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What was last found out about the items that a source has or is yet to get: see {@link Ends#sample}.
 * It only decides which item is blamed, so none of it is logged, and the collector may take it.
 */
public final class Sample {
    /** Each refused put may cost an evaluation for each item. */
    public static final int MOST_ITEMS = 256;

    private static final int MOST_BYTES = 256 << 10;

    /** Items that count only while something of the end has this number. */
    private record Dated(SoftReference<List<Value>> items, long date) {
        static List<Value> at(@Nullable Dated dated, long now) {
            List<Value> items = dated == null || dated.date != now ? null : dated.items.get();
            return Objects.requireNonNullElse(items, List.of());
        }
    }

    /** Whether a newer one is being gathered. */
    public boolean renewing;

    private final LiveEnd end;
    private @Nullable Dated found;
    private @Nullable Dated unserved;
    private long window;
    private long windowEnd;

    /** How many windows were asked for while the buffer began at {@link #lookedFrom}. */
    private long looks;

    private long lookedFrom;

    Sample(LiveEnd end) {
        this.end = end;
    }

    /** The first of these items, and the newest, which is good once their producer has been mended. */
    public static Stream<Value> of(long from, long to, LongFunction<Value> items) {
        return LongStream.concat(
                        LongStream.range(from, to).limit(MOST_ITEMS),
                        LongStream.range(Math.max(from + MOST_ITEMS, to - 1), to))
                .mapToObj(items);
    }

    /** The different ones that fit a message. The last is always among them, and each of the others has a chance. */
    public static List<Value> trim(Stream<Value> items, Scatter scatter) {
        List<Value> all = items.filter(each -> !each.isWithheld()).collect(Collectors.toCollection(ArrayList::new));
        if (all.stream().mapToLong(Value::size).sum() > MOST_BYTES) {
            Collections.rotate(all.subList(0, all.size() - 1), scatter.nextInt(all.size()));
        }
        List<Value> kept = new ArrayList<>();
        long bytes = 0;
        for (Value item : all) {
            if (bytes > MOST_BYTES && kept.size() > 2) {
                kept.removeLast();
            }
            bytes += item.size();
            kept.add(item);
        }
        return kept.stream().distinct().toList();
    }

    /**
     * Where to look next in the end's buffer, so that all of it is seen in turn. While a new first item is spared, the place
     * stays, since what lies there may have condemned the last.
     */
    public long nextWindow(long start, long limit) {
        looks = start == lookedFrom ? looks + 1 : 1;
        lookedFrom = start;
        if (looks > Ends.PUTS_SPARED) {
            window = windowEnd;
        }
        if (window < start || window >= limit) {
            window = start;
        }
        return window;
    }

    /** Ends that window, at the limit or sooner, and says where. */
    public long endWindow(long limit) {
        windowEnd = Math.min(window + MOST_ITEMS, limit);
        return windowEnd;
    }

    /** What waits in the end's lanes, and the last put that gave up, since a writer that polls may never wait at the right moment. */
    public List<Value> atHand(Scatter scatter) {
        Stream<Value> waiting = Stream.iterate(end.first(), Objects::nonNull, lane -> lane.next)
                .limit(MOST_ITEMS)
                .flatMap(lane -> of(lane.cursor, lane.limit(), lane::item));
        return trim(Stream.concat(Dated.at(unserved, end.history.advances).stream(), waiting), scatter);
    }

    /** A put has timed out or been withdrawn. */
    public void noteUnserved(Value put) {
        unserved = new Dated(new SoftReference<>(List.of(put)), end.history.advances);
    }

    /** Tells one first item of the end from the next. */
    public long head() {
        Lane first = end.first();
        return first == null ? Long.MIN_VALUE : first.cursor;
    }

    /** The items count until that {@link #head} has gone. */
    public void set(List<Value> items, long head) {
        found = new Dated(new SoftReference<>(items), head);
    }

    public List<Value> items() {
        return Dated.at(found, head());
    }
}
