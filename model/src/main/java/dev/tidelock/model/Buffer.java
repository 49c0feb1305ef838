package dev.tidelock.model;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fifo, or a keyed buffer. If a fifo's two shards differ it is split: the writing half holds credits, and the reading half the items.
 *
 * @param name unique in the deployment; in the next, it may name another buffer
 * @param keyed null for a fifo
 */
public record Buffer(
        String name,
        int capacity,
        List<Value> initial,
        int writerShard,
        int readerShard,
        @JsonInclude(JsonInclude.Include.NON_NULL) Primitive.@Nullable Keyed keyed) {
    private static final char BEFORE_END = ':';

    public Buffer(String name, int capacity, List<Value> initial, int writerShard, int readerShard) {
        this(name, capacity, initial, writerShard, readerShard, null);
    }

    /** The name of the buffer that has this {@link End}. */
    public static String nameAt(String end) {
        int mark = end.indexOf(BEFORE_END);
        return mark < 0 ? end : end.substring(0, mark);
    }

    /** Of a keyed buffer's {@link End}s. As at a fifo, its first input and its first output have the buffer's own name. */
    public List<String> endNames() {
        Primitive.Keyed kind = requireNonNull(keyed);
        return Stream.of(kind.inputNames(), kind.outputNames())
                .flatMap(side -> side.stream().map(end -> end.equals(side.getFirst()) ? name : name + BEFORE_END + end))
                .toList();
    }

    Buffer relabelled(IntUnaryOperator shards) {
        return new Buffer(
                name, capacity, initial, shards.applyAsInt(writerShard), shards.applyAsInt(readerShard), keyed);
    }
}
