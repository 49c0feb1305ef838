package dev.tidelock.engine;

import com.google.protobuf.ByteString;
import dev.tidelock.model.Fragment;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The durable state of one shard, as every copy keeps it. It changes only by committed records. One thread. */
public interface ShardState {
    /** Applies a committed {@link Turn#record}. */
    void apply(ByteString record);

    /** Applies the committed record of a turn that this process took. It parses nothing, and shares the turn's values. */
    void applyOwn(Turn turn);

    /** The records that are applied next had been committed by this time, on the clock of {@link #lead}. It must precede each, or none. */
    void noteTime(long nanos);

    /** Grows with each part that is installed or restored. */
    long installs();

    List<StoredPart> parts();

    /** For each connector whose {@link #parts} may have changed since the last call, all that it has now. The first call gives every connector. */
    Map<String, List<StoredPart>> takeChangedParts();

    KnownRevisions knownRevisions();

    /** Roughly what its items, outcomes and clients take of the heap. It visits every client. */
    long heapBytes();

    /** Those that its buffers list now. */
    Set<Chunk> chunks();

    /** The ends that list such a chunk, each as its connector's name and its own. */
    List<String> holdersOf(Predicate<Chunk> wanted);

    /** Null unless a running part has this client at this output. */
    @Nullable
    KeptTakes takes(String connector, String port, String client);

    /** Captures the state quickly. The result may be written out by another thread while records are applied. */
    Snapshot snapshot();

    /**
     * Starts an engine on a private copy of this state, which must include every record of earlier terms. The engine
     * runs ahead of the log, and is dropped, with its sessions, when the term ends.
     *
     * @param halted the parts that must {@linkplain PartMemory sleep}, since they keep breaking engines
     * @throws UnbuildablePartException unless that part is halted
     */
    Engine lead(long term, long nowNanos, PartMemory partMemory, Predicate<PartId> halted);

    default Engine lead(long term, long nowNanos, PartMemory partMemory) {
        return lead(term, nowNanos, partMemory, _ -> false);
    }

    default Engine lead(long term, long nowNanos) {
        return lead(term, nowNanos, PartMemory.ENDLESS);
    }

    /** An engine that is only to warm up the code of a takeover. It has the parts that were installed last, and so stays cheap among thousands. */
    Engine rehearse(long nowNanos, Predicate<PartId> halted);

    /** The fragments of the parts that {@link #rehearse} would have. */
    List<Fragment> rehearsedFragments();

    /** Begins to read the backup that is to replace this state, which itself stays as it is. */
    Loader load();

    /** Reads a {@link Snapshot} of this shard from another cluster, piece by piece. No piece at all gives an empty state. */
    interface Loader {
        void add(ByteString piece) throws IOException;

        /**
         * The new state. It has no saved requests, and uses no step id or term of either cluster again.
         *
         * @param backupTerm of the leader that captured the snapshot
         */
        ShardState finish(long backupTerm) throws IOException;
    }

    /** The state at one point of the log. */
    interface Snapshot {
        /**
         * It flushes the stream between stretches that later snapshots are
         * likely to repeat.
         */
        void writeTo(OutputStream out) throws IOException;

        /** The files without which it is not whole. */
        Set<Chunk> chunks();

        /** Roughly what it keeps in the heap, once the state has moved on. */
        long heapBytes();
    }
}
