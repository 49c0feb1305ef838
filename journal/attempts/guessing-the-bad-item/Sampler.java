package dev.tidelock.engine.shard;

import dev.tidelock.automaton.Scatter;
import dev.tidelock.engine.buffer.BufferEnd;
import dev.tidelock.engine.buffer.Buffers;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Sample;
import dev.tidelock.engine.keyed.Forecast;
import dev.tidelock.engine.keyed.KeyedBuffer;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.Segment;
import dev.tidelock.model.End;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Renews the {@link Sample}s of a part's sources after a refusal whose fault could not be told. It follows the items' way backwards: to
 * a buffer's home, its disk, its other half, and the region that fills it, whose root works out what could arrive from its own sources.
 *
 * <p>What does not answer adds nothing, and is asked again after the next refusal.
 */
final class Sampler {
    /** It also ends a question that goes round a ring of buffers more slowly than its askers wait. */
    private static final int MOST_BUFFERS_BACK = 64;

    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final LivePart part;
    private final Map<Integer, AssembledRegion> regions;
    private final Map<String, KeyedBuffer> keyed;
    private final Buffers buffers;
    private final Map<Long, AwaitedItems> unanswered = new HashMap<>(0);
    private final Scatter scatter = new Scatter(0);

    Sampler(LivePart part, Map<Integer, AssembledRegion> regions, Map<String, KeyedBuffer> keyed, Buffers buffers) {
        this.part = part;
        this.regions = regions;
        this.keyed = keyed;
        this.buffers = buffers;
    }

    void renew(LiveEnd source) {
        var _ = ofSource(source, 0);
    }

    void receive(int region, Messages.Sampling message) {
        if (message.getRouteList().getLast() != part.store.part().shard()) {
            send(region, message.toBuilder());
        } else if (message.getAnswers()) {
            answer(
                    message.getId(),
                    message.getItemsList().stream().map(Wire::value).toList());
        } else {
            asked(region, message)
                    .then(items -> send(
                            region,
                            Messages.Sampling.newBuilder()
                                    .addAllRoute(message.getRouteList().reversed())
                                    .setId(message.getId())
                                    .setAnswers(true)
                                    .addAllItems(items.stream().map(Wire::item).toList())));
        }
    }

    private AwaitedItems asked(int regionId, Messages.Sampling question) {
        int depth = question.getBuffersBack();
        if (!question.getBuffer().isEmpty()) {
            BufferEnd half = buffers.endOfHalf(question.getBuffer());
            return both(stored(half, 0), entering(half, depth));
        }
        AssembledRegion region = regions.get(regionId);
        Piece home = region == null ? null : region.piece(question.getShard());
        if (home == null) {
            return AwaitedItems.of(List.of());
        }
        LiveEnd end = home.offeredEnds().get(question.getEnd());
        return end.kind().source() ? ofSource(end, depth) : arrivals(end, depth);
    }

    private AwaitedItems ofSource(LiveEnd source, int depth) {
        Sample sample = source.sample();
        if (sample.renewing || !part.isAlive()) {
            return AwaitedItems.of(sample.items());
        }
        long head = sample.head();
        List<Value> atHand = sample.atHand(scatter);
        if (sample.items().isEmpty()) {
            sample.set(atHand, head);
        }
        sample.renewing = true;
        var renewed = new AwaitedItems();
        both(AwaitedItems.of(atHand), outOfSight(source, depth)).then(items -> {
            sample.renewing = false;
            sample.set(items, head);
            renewed.complete(items);
        });
        return renewed;
    }

    private AwaitedItems outOfSight(LiveEnd source, int depth) {
        if (source.kind() != End.Kind.POP || depth >= MOST_BUFFERS_BACK) {
            return AwaitedItems.of(List.of());
        }
        if (!(source instanceof BufferEnd end)) {
            return ask(source, source.piece.route, about(source, depth));
        }
        KeyedBuffer table = keyed.get(end.buffer.name());
        return both(stored(end, 0), table == null ? before(end, depth + 1) : inside(table, end, depth + 1));
    }

    private AwaitedItems inside(KeyedBuffer buffer, BufferEnd output, int depth) {
        if (buffer.store.definition instanceof Primitive.Delay) {
            return through(buffer, 0, depth);
        }
        Items given = output.store.items();
        if (given.loadedEnd() <= given.start()) {
            return AwaitedItems.of(List.of());
        }
        Value present = given.at(given.start());
        Primitive.Keyed definition = buffer.store.definition;
        SortedMap<Integer, List<Value>> waiting = new TreeMap<>();
        List<AwaitedItems> singly = IntStream.range(0, Forecast.inputs(definition))
                .mapToObj(input -> through(buffer, input, depth).map(items -> {
                    waiting.put(input, items);
                    return Forecast.of(definition, present, input, items);
                }))
                .toList();
        return AwaitedItems.all(singly, scatter)
                .map(outputs -> Stream.concat(outputs.stream(), Forecast.together(definition, present, waiting))
                        .toList());
    }

    private AwaitedItems through(KeyedBuffer buffer, int input, int depth) {
        BufferEnd inlet = buffer.inlet(input);
        return both(stored(inlet, buffer.firstUnbegun()), before(inlet, depth));
    }

    private AwaitedItems before(BufferEnd reading, int depth) {
        BufferEnd writing = reading.otherEnd();
        return writing != null
                ? entering(writing, depth)
                : ask(
                        reading,
                        List.of(reading.buffer.readerShard(), reading.buffer.writerShard()),
                        Messages.Sampling.newBuilder()
                                .setBuffer(reading.buffer.name())
                                .setBuffersBack(depth));
    }

    /** Only its region's root sees all that could enter a buffer. */
    private AwaitedItems entering(BufferEnd writing, int depth) {
        if (writing.definition.node() == End.NO_NODE) {
            return AwaitedItems.of(List.of());
        }
        List<Integer> path = ((AssembledRegion) writing.region).path();
        return path.size() > 1 ? ask(writing, path.reversed(), about(writing, depth)) : arrivals(writing, depth);
    }

    /** The first look only finds the sources. */
    private AwaitedItems arrivals(LiveEnd sink, int depth) {
        var negotiation = ((AssembledRegion) sink.region).negotiation();
        var found = new AwaitedItems();
        Runnable secondLook = () ->
                negotiation.findArrivals(sink, (items, _) -> found.complete(Sample.trim(items.stream(), scatter)));
        negotiation.findArrivals(sink, (_, sources) -> {
            List<AwaitedItems> samples =
                    sources.stream().map(source -> ofSource(source, depth)).toList();
            AwaitedItems.all(samples, scatter).then(_ -> secondLook.run());
        });
        return found;
    }

    /** The first items, a window that moves through the rest, and the newest. */
    private AwaitedItems stored(BufferEnd end, long notBefore) {
        Items items = end.store.items();
        long start = Math.max(items.start(), notBefore);
        if (start >= items.end()) {
            return AwaitedItems.of(List.of());
        }
        Sample sample = end.sample();
        return AwaitedItems.all(
                List.of(
                        AwaitedItems.of(Sample.trim(Sample.of(start, items.loadedEnd(), items::at), scatter)),
                        read(items, sample.nextWindow(start, items.end()), sample::endWindow),
                        read(items, items.end() - 1, limit -> limit)),
                scatter);
    }

    /** The items from an index on. {@code stop} is told where the chunk or the memory that holds them ends, and says where to stop. */
    private AwaitedItems read(Items items, long from, LongUnaryOperator stop) {
        Segment segment = items.unloadedAt(from);
        if (segment == null) {
            long loaded = LongStream.range(from, items.end())
                    .limit(Sample.MOST_ITEMS)
                    .takeWhile(index -> items.unloadedAt(index) == null)
                    .count();
            return AwaitedItems.of(Sample.trim(Sample.of(from, stop.applyAsLong(from + loaded), items::at), scatter));
        }
        long origin = segment.origin();
        var read = new AwaitedItems();
        part.context
                .disk()
                .read(
                        segment.chunk(),
                        all -> read.complete(Sample.trim(
                                Sample.of(
                                        from,
                                        stop.applyAsLong(segment.start()
                                                + segment.ownOf(all).size()),
                                        index -> all.get((int) (index - origin))),
                                scatter)),
                        () -> read.complete(List.of()));
        return read;
    }

    private AwaitedItems both(AwaitedItems older, AwaitedItems newer) {
        return AwaitedItems.all(List.of(older, newer), scatter);
    }

    private static Messages.Sampling.Builder about(LiveEnd end, int depth) {
        return Messages.Sampling.newBuilder()
                .setShard(end.piece.shard())
                .setEnd(end.offeredIndex)
                .setBuffersBack(depth);
    }

    private AwaitedItems ask(LiveEnd end, List<Integer> route, Messages.Sampling.Builder question) {
        long id = part.context.ticket();
        var answer = new AwaitedItems();
        unanswered.put(id, answer);
        part.context.timers.after(ANSWER_NANOS, () -> answer(id, List.of()));
        send(end.region.id, question.addAllRoute(route).setId(id));
        return answer;
    }

    private void answer(long id, List<Value> items) {
        var asker = unanswered.remove(id);
        if (asker != null) {
            asker.complete(items);
        }
    }

    private void send(int region, Messages.Sampling.Builder message) {
        List<Integer> route = message.getRouteList();
        if (part.isAlive()) {
            part.send(
                    route.get(route.indexOf(part.store.part().shard()) + 1),
                    Messages.Message.newBuilder().setRegion(region).setSampling(message),
                    Urgency.NOW);
        }
    }
}
