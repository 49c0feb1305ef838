package dev.tidelock.engine.history;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.HistoryReader.Answer;
import dev.tidelock.engine.HistoryReader.Operation;
import dev.tidelock.engine.HistoryReader.Place;
import dev.tidelock.engine.HistoryReader.Question;
import dev.tidelock.engine.HistoryReader.Step;
import dev.tidelock.engine.store.HistoryBlock;
import dev.tidelock.keys.KeyPath;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Value;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers one question of a history, off the engine's thread. Blocks may overlap in time, since a change joins the histories of parts. */
final class Search {
    /** With no more to show, it tells how far it has got once it has read so much. */
    private static final long MOST_READ_BYTES = 256L << 20;

    /** What an operation in an answer counts for, besides its names and its value. */
    private static final int OPERATION_BYTES = 64;

    private final Question question;
    private final Function<Chunk, List<Value>> disk;
    private final List<KeyPath> paths;
    private final int fields;
    private final int[] keyHashes;
    private final NavigableMap<Place, Step> found = new TreeMap<>();
    private long foundBytes;
    private long readBytes;
    private @Nullable Place reached;
    private @Nullable Chunk lastIndexChunk;
    private List<Value> lastIndexes = List.of();

    Search(Question question, Function<Chunk, List<Value>> disk) {
        this.question = question;
        this.disk = disk;
        this.paths = Recording.paths(question.keyFields());
        this.fields = BlockIndex.hashOfFields(question.keyFields());
        this.keyHashes =
                question.keys().stream().mapToInt(BlockIndex::hashOfKey).toArray();
    }

    Answer run(List<HistoryBlock> blocks, List<Value> tail) {
        List<HistoryBlock> inTime = blocks.stream()
                .filter(block -> block.bounds().lastTime() >= question.after().time()
                        && block.bounds().firstTime() <= question.untilTime()
                        && question.period()
                                .overlaps(
                                        block.bounds().firstMillis(),
                                        block.bounds().lastMillis()))
                .sorted(Comparator.comparingLong(block -> block.bounds().firstTime()))
                .toList();
        for (HistoryBlock block : inTime) {
            Place before = Place.before(block.bounds().firstTime());
            if (isPastReach(before)) {
                break;
            }
            if (readBytes > MOST_READ_BYTES && before.compareTo(question.after()) > 0) {
                reached = before;
                found.tailMap(before, false).clear();
                break;
            }
            if (mayMatch(block)) {
                PageReader.read(read(block.chunk()), step -> offer(step, block.bounds()));
            }
        }
        foundBytes = found.values().stream().mapToLong(Search::bytesOf).sum();
        PageReader.read(tail, step -> offer(step, null));
        return new Answer(List.copyOf(found.values()), reached);
    }

    private boolean isPastReach(Place place) {
        return reached != null && place.compareTo(reached) > 0;
    }

    private boolean mayMatch(HistoryBlock block) {
        HistoryBlock.Bounds bounds = block.bounds();
        Long step = question.step();
        if (step != null
                && (step < bounds.leastStep() || step > bounds.mostStep())
                && !BlockIndex.has(indexOf(block), BlockIndex.hashOfStep(step))) {
            return false;
        }
        // A block from before a change of the key's field is read whole.
        boolean mayHaveKey = keyHashes.length == 0 || bounds.fields() != fields;
        for (int hash : keyHashes) {
            mayHaveKey = mayHaveKey || BlockIndex.has(indexOf(block), hash);
        }
        return mayHaveKey;
    }

    private Value indexOf(HistoryBlock block) {
        ChunkIo.Place sealed = block.sealedIndex();
        if (sealed == null) {
            return requireNonNull(block.looseIndex());
        }
        if (!sealed.chunk().equals(lastIndexChunk)) {
            lastIndexes = read(sealed.chunk());
            lastIndexChunk = sealed.chunk();
        }
        return lastIndexes.get(sealed.index());
    }

    private List<Value> read(Chunk chunk) {
        readBytes += chunk.itemBytes();
        return disk.apply(chunk);
    }

    private void offer(Step step, HistoryBlock.@Nullable Bounds untrimmed) {
        Place place = step.place();
        if ((untrimmed != null
                        && (place.time() < untrimmed.firstTime() || step.epochMillis() < untrimmed.firstMillis()))
                || !question.period().overlaps(step.epochMillis(), step.epochMillis())
                || place.time() > question.untilTime()
                || place.compareTo(question.after()) <= 0
                || isPastReach(place)
                || (question.step() != null && question.step() != place.step())) {
            return;
        }
        step.operations().removeIf(question.visible().negate());
        if (question.keys().isEmpty() ? !step.operations().isEmpty() : hasKey(step)) {
            step.operations().sort(Comparator.comparing(Operation::kind).thenComparing(Operation::end));
            found.put(place, step);
            foundBytes += bytesOf(step);
            dropSurplus();
        }
    }

    private void dropSurplus() {
        while (found.size() > Math.max(1, question.mostSteps())
                || (found.size() > 1 && foundBytes - bytesOf(found.lastEntry().getValue()) >= question.mostBytes())) {
            foundBytes -= bytesOf(found.pollLastEntry().getValue());
            reached = found.lastKey();
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean hasKey(Step step) {
        Value last = null;
        for (Operation operation : step.operations()) {
            Value value = operation.value();
            for (int path = 0; path < paths.size() && value != last && !value.opaque(); path++) {
                long hash = paths.get(path).hash(value.array());
                if (hash != KeyPath.NO_KEY
                        && Ints.contains(keyHashes, (int) hash)
                        && question.keys().contains(paths.get(path).exactKey(value.array()))) {
                    return true;
                }
            }
            last = value;
        }
        return false;
    }

    private static long bytesOf(Step step) {
        return step.operations().stream()
                .mapToLong(operation -> (long) OPERATION_BYTES
                        + operation.end().length()
                        + operation.client().length()
                        + operation.value().size())
                .sum();
    }
}
