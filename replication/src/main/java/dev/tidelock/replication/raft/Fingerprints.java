package dev.tidelock.replication.raft;

import com.google.common.primitives.ImmutableIntArray;
import dev.tidelock.replication.storage.Entry;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Checksums of some entries of a log that has no {@link Mark}s. Within one history a term and an index name one entry, so two logs
 * that differ at a position are forks. Two that do not may be forks all the same.
 */
public record Fingerprints(Map<Position, Integer> checksums) {
    static final Fingerprints NONE = new Fingerprints(Map.of());

    /** So many of the last entries are all taken, then every second of as many, every fourth of twice as many, and so on. */
    private static final int DENSE = 256;

    private static final int BYTES = 2 * Long.BYTES + Integer.BYTES;

    /** Lists of members count as equal, since releases have stored them in different forms. */
    static int checksum(Entry entry) {
        var checksum = new CRC32C();
        if (!entry.membership()) {
            checksum.update(entry.payload().duplicate());
        }
        return (int) checksum.getValue();
    }

    /** Chooses among the checksums of a log's last entries by index, so that logs of different lengths choose some alike. */
    static Fingerprints sample(RaftLog log, ImmutableIntArray last) {
        Map<Position, Integer> chosen = new TreeMap<>();
        for (int age = 0; age < last.length(); age++) {
            long index = log.last().index() - age;
            if (age / DENSE < Long.lowestOneBit(index)) {
                chosen.put(log.positionAt(index), last.get(last.length() - 1 - age));
            }
        }
        return new Fingerprints(chosen);
    }

    boolean contradict(Fingerprints other) {
        return checksums.entrySet().stream()
                .anyMatch(own -> !own.getValue().equals(other.checksums.getOrDefault(own.getKey(), own.getValue())));
    }

    ByteBuffer encode() {
        ByteBuffer bytes = ByteBuffer.allocate(checksums.size() * BYTES);
        checksums.forEach(
                (at, checksum) -> bytes.putLong(at.term()).putLong(at.index()).putInt(checksum));
        return bytes.flip();
    }

    static Fingerprints decode(ByteBuffer bytes) {
        Map<Position, Integer> checksums = new TreeMap<>();
        while (bytes.hasRemaining()) {
            checksums.put(new Position(bytes.getLong(), bytes.getLong()), bytes.getInt());
        }
        return new Fingerprints(checksums);
    }
}
