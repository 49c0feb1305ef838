package dev.tidelock.replication;

import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/**
 * Immutable files, each named by its SHA-256, which a {@link StateMachine} lists in place of their content. The copy saves them
 * before each snapshot, and afterwards deletes those that nothing lists or pins. It does not fetch them: the machine's owner
 * {@linkplain #put puts} what is {@linkplain #missing missing}. Any thread may call.
 */
public interface Chunks {
    /** Writing a file of up to this size is mostly waiting for its fsync. Those that overlap share the file system's commit. */
    int SMALL_BYTES = 64 << 10;

    int SMALL_WRITERS = 32;

    /** Files travel in pieces of this size, so a small heap can pass on those that a large one wrote. Most are one piece. */
    int PIECE_BYTES = 5 << 20;

    /** The content of a file from an offset on. Only the last is not full, so it may be empty. */
    record Piece(int offset, ByteString content) {
        public boolean last() {
            return content.size() < PIECE_BYTES;
        }

        public int end() {
            return offset + content.size();
        }
    }

    /**
     * Writes a file in the background, for the record being applied. While too many wait, no more records are delivered. If the
     * write fails the copy restarts, and applies the record again.
     */
    void save(HashCode hash, long roughBytes, Supplier<byte[]> content);

    /** Writes or replaces a file, and returns its name. It waits for the disk. If the write fails the copy restarts. */
    HashCode put(byte[] content) throws IOException;

    /** Waits for the disk. The last piece gives the file its name, or fails if the pieces do not match that. */
    void putPiece(HashCode hash, Piece piece) throws IOException;

    /** Shares a file with another copy on this server. Returns false if that lacks it, or the file system cannot. */
    boolean link(HashCode hash, Chunks source) throws IOException;

    /** Waits until all that was saved or put before would survive a power cut. */
    void sync() throws IOException;

    /** Waits for the disk. A file that cannot be read, or does not match its name, is missing from then on. */
    byte[] read(HashCode hash) throws IOException;

    /** As {@link #read}, but it keeps only one piece in the heap. */
    Piece readPiece(HashCode hash, int offset) throws IOException;

    /** Lists the folder. Files that have been deleted from outside are missing from then on. */
    void checkNames() throws IOException;

    /** Those of these that are not here, in their order. The others stay at least until the next snapshot is taken. */
    List<HashCode> missing(Collection<HashCode> wanted);

    /** Keeps these files, present or future, until the result is run, once. */
    Runnable pin(Collection<HashCode> hashes);

    /** Bytes of a file. */
    record Range(int from, int to) {}

    /** Waits for the disk. Only the caller can tell whether these parts are damaged. */
    List<byte[]> readUnchecked(HashCode hash, List<Range> ranges) throws IOException;
}
