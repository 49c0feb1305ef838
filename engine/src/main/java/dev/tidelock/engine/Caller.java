package dev.tidelock.engine;

import dev.tidelock.model.Operation;
import dev.tidelock.model.Partitioning;
import dev.tidelock.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hears the answers to one {@link Session}. Answers may come in any order of {@code seq}. */
public interface Caller {
    /** Whether answers pile up on their way to the client. Items are then not read from the disk for it, nor put there to make room for more. */
    default boolean isCongested() {
        return false;
    }

    /** Whether it checks its puts' routes by that. If not, the session fails as if the port were elsewhere. */
    default boolean routesBy(@Nullable Partitioning partitioning) {
        return true;
    }

    /** Comes just before {@link #opened}, with the generation in which a later session would go on. */
    default void joined(long generation) {}

    /** Comes just before {@link #opened}, if steps rely on the absence of requests at the port. */
    default void savesRequests() {}

    /** Comes just before {@link #opened}, if the name settled operations here before its connector was divided otherwise. */
    default void hasEarlierNumbers() {}

    /** Comes just before {@link #opened}, if a name's first take at the port makes it a subscriber. See {@link Session#subscribe}. */
    default void subscribes(boolean already, List<Integer> partitions) {}

    /** Answers {@link Session#subscribe}. */
    default void subscribed() {}

    /**
     * A receipt: each of the client's operations up to that one is saved or settled. One comes just before {@link #opened}, and others
     * as the session's own requests are saved. It no longer covers an operation that is answered as unknown or rejected after it.
     */
    default void savedThrough(long seq) {}

    /** Comes just before {@link #failed}, if the name is not in the generation that the opening {@linkplain Opening#follows follows}. */
    default void outdated(long current) {}

    /** Comes just before {@link #failed}, if the port knows that an erased name's operations from {@code nextSeq} on did not happen. */
    default void erased(long nextSeq) {}

    /** Comes just before {@link #opened} of a {@linkplain Opening#seek seek}, with its offset. Or before {@link #failed}, with the oldest. */
    default void sought(long offset) {}

    /** Outcomes are kept for {@code done < seq < nextSeq}; repeat or recall those operations to read them. */
    void opened(Operation operation, long nextSeq, long done);

    /** The operation's step is saved. {@code value} is null for a put. */
    void completed(long seq, long step, boolean negotiated, @Nullable Value value);

    /** The takes that complete next are saved on another shard, so this one's followers will not get their items. */
    default void unlogged() {}

    void refused(long seq, String reason);

    void unknown(long seq, String reason);

    /** The request numbered {@code seq} was rejected, and changed nothing. */
    void rejected(long seq, Problem problem, String message);

    /** The {@code done} at {@code seq} was saved, or was not above an earlier one. */
    void doneSaved(long seq);

    /** The session has ended: it could not open, a {@code done} was invalid, or its port or client is gone. */
    void failed(Problem problem, String message);
}
