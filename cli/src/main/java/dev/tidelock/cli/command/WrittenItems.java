package dev.tidelock.cli.command;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.SessionOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;

/**
 * Keeps a name's next run from writing an item again when this one wrote it but could not save {@code done}, as when
 * its token expired. An item is known by its number, its step and its bytes, so a name that began anew skips nothing.
 */
final class WrittenItems {
    private record Key(long seq, long step, int hash) {
        static Key of(Outcome.Completed taken) {
            return new Key(
                    taken.seq(),
                    taken.step(),
                    Hashing.crc32c()
                            .hashBytes(taken.item().bytes().asReadOnlyByteBuffer())
                            .asInt());
        }

        String text() {
            return seq + " " + step + " " + hash;
        }
    }

    private final LocalNote note;
    /** What earlier runs wrote, and this one has not met. */
    private final Set<String> earlier;

    private final boolean noted;
    /** The cluster keeps no more outcomes than these. */
    private final Queue<Key> latest = EvictingQueue.create(2 * SessionOptions.MAX_WINDOW);

    WrittenItems(PortReader reader) {
        this(
                new LocalNote("takes", reader.clusterId(), reader.port(), reader.client()),
                reader.nextSeqAtOpen(),
                reader.doneAtOpen());
    }

    WrittenItems(LocalNote note, long nextSeq, long done) {
        this.note = note;
        try {
            earlier = new HashSet<>(note.read());
            // A cluster that is put back gives the same steps again, but has not settled those numbers yet.
            if (earlier.stream().anyMatch(key -> seq(key) >= nextSeq)) {
                earlier.clear();
                note.delete();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        noted = !earlier.isEmpty();
        earlier.removeIf(key -> seq(key) <= done);
    }

    private static long seq(String key) {
        return Long.parseLong(key.substring(0, key.indexOf(' ')));
    }

    boolean wasWrittenEarlier(Outcome.Completed taken) {
        return !earlier.isEmpty() && earlier.remove(Key.of(taken).text());
    }

    void add(Outcome.Completed taken) {
        latest.add(Key.of(taken));
    }

    /** Call after the session has ended. */
    void conclude(boolean doneSaved) throws IOException {
        if (!doneSaved) {
            note.write(Iterables.concat(earlier, latest.stream().map(Key::text).toList()));
        } else if (noted && earlier.isEmpty()) {
            note.delete();
        }
    }
}
