package dev.tidelock.replication.raft;

import dev.tidelock.replication.storage.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The random number with which a leader begins its term. Copies that are put back use terms and indexes again, but never
 * a mark, so two logs that share one agree on everything before it.
 *
 * @param index of the term's first entry
 */
public record Mark(long term, long index, long value) {
    private static final int BYTES = 3 * Long.BYTES;

    /** The payload of a term's first entry: the members, and then the value. This is a stored format. */
    static ByteBuffer payload(Members members, long value) {
        ByteBuffer listed = members.toPayload();
        return ByteBuffer.allocate(listed.remaining() + Long.BYTES)
                .put(listed)
                .putLong(value)
                .flip();
    }

    /** For an entry that lists these members. Changes of members have no mark, nor have the terms of releases before 0.4.0. */
    static Optional<Mark> of(Entry entry, Members listed) {
        ByteBuffer payload = entry.payload();
        return payload.remaining() > listed.toPayload().remaining()
                ? Optional.of(new Mark(entry.term(), entry.index(), payload.getLong(payload.limit() - Long.BYTES)))
                : Optional.empty();
    }

    /** For messages and for a snapshot's label, which is a stored format. */
    static ByteBuffer encode(List<Mark> marks) {
        ByteBuffer bytes = ByteBuffer.allocate(marks.size() * BYTES);
        marks.forEach(mark -> bytes.putLong(mark.term).putLong(mark.index).putLong(mark.value));
        return bytes.flip();
    }

    static List<Mark> decode(ByteBuffer bytes) {
        List<Mark> marks = new ArrayList<>();
        while (bytes.hasRemaining()) {
            marks.add(new Mark(bytes.getLong(), bytes.getLong(), bytes.getLong()));
        }
        return marks;
    }
}
