package dev.tidelock.replication.raft;

import com.google.protobuf.ByteString;
import dev.tidelock.replication.storage.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the copies of a group tell each other. Any message may be lost, late or repeated. */
public sealed interface Message {
    /** A message that counts only in its sender's term. */
    sealed interface InTerm extends Message {
        long term();

        /** A leader shows its own to a follower that has yet to acknowledge anything, or is behind. */
        default @Nullable History history() {
            return null;
        }
    }

    /**
     * The leader's entries after {@code previous}. With none it is a heartbeat, or a probe.
     *
     * @param restsOnHollow whether the commit index is not known to be {@linkplain Hollow#areCommitsWhole whole}
     */
    record Append(
            long term,
            Position previous,
            List<Entry> entries,
            long commitIndex,
            @Nullable History history,
            boolean restsOnHollow)
            implements InTerm {}

    /** The follower's disk has the leader's log up to the index. It may be {@link Hollow}. */
    record Saved(long term, long index, boolean hollow) implements InTerm {}

    /** The follower lacks an append's {@code previous}. The logs may agree at {@code hint}, and agree no further. */
    record Mismatch(long term, long previousIndex, Position hint) implements InTerm {}

    /**
     * The follower needs entries that the leader has only in its snapshot, which ends there.
     *
     * @param baseIndex the leader has the entries after this one
     * @param awaited whether the leader can commit nothing without followers that need it
     * @param whole see {@link Hollow#areCommitsWhole}
     */
    record Offer(long term, Position snapshot, History history, long baseIndex, boolean awaited, boolean whole)
            implements InTerm {}

    /** The leader has stopped leading. If it names a successor, that one has its whole log and campaigns at once. */
    record Resign(long term, String successor) implements InTerm {}

    /**
     * Asks for a vote in the term; or, as a pre-vote, whether there would be one in the next.
     *
     * @param nonce keeps a ballot for a campaign that its candidate has forgotten from counting
     */
    record VoteRequest(long term, boolean pre, Position last, long nonce) implements InTerm {}

    /**
     * The answer to a {@link VoteRequest}.
     *
     * @param run is drawn at each start of the voter
     * @param restarted the copies that the voter has seen start since it last knew the group to work
     */
    record Ballot(long term, long nonce, boolean granted, long run, List<String> restarted) implements InTerm {
        /** For all but a vote. */
        Ballot(long term, long nonce, boolean granted) {
            this(term, nonce, granted, 0, List.of());
        }
    }

    /** From a {@link Hollow} copy that has no leader: its snapshot ends at this entry, which has therefore committed. */
    record Committed(Position snapshot, History history) implements Message {}

    /** From a copy whose {@link Gate} has found that the others, who may have started without it, lack what it knows to be committed. */
    record Objection(History history) implements Message {}

    /** The leader has no other follower, so this one should {@linkplain Pairing promise} to deal only with it. */
    record Pair(long term) implements InTerm {}

    /** About a {@link Promise}, between its maker and a holder. */
    sealed interface Promising extends Message {}

    record Lodge(long ticket, Promise promise) implements Promising {}

    /** If it was not taken, it may be lodged again with this ticket. */
    record Lodged(long promiseId, long ticket, boolean taken) implements Promising {}

    /** The nonce keeps a confirmation from before a restart, which the promise has outlived, from counting. */
    record Revoke(long nonce) implements Promising {}

    record Revoked(long nonce) implements Promising {}

    /** Comes before the reply to a question, from a server that holds the asker's promise. */
    record Vouch(long nonce, Promise promise) implements Promising {}

    /**
     * From a copy that has just started; see {@link Gate}.
     *
     * @param voids whether the receiver must forget any promise of the asker's but the one that is kept
     * @param keptPromiseId the promise that the asker will go on keeping, or 0
     * @param fence a term that the receiver must have reached before it answers, or 0
     */
    record Question(long nonce, boolean voids, long keptPromiseId, long fence) implements Message {}

    record Reply(long nonce, Answer answer) implements Message {}

    /**
     * The sender has no copy that takes part.
     *
     * @param nonce of the question that it declines, or 0
     * @param reason for people
     */
    record Absent(long nonce, String reason) implements Message {}

    /** Part of fetching a snapshot, which is the business of the copies' hosts. */
    sealed interface Transfer extends Message {}

    /** Asks for a piece of the snapshot file. Offset 0 begins a transfer, of the latest. */
    record Fetch(long transfer, long offset) implements Transfer {}

    record Piece(long transfer, long offset, long fileBytes, ByteString label, ByteString bytes) implements Transfer {}

    /** Whether a server that cannot take the message in should say {@link Absent}. */
    default boolean awaitsReply() {
        return this instanceof Append || this instanceof Offer || this instanceof Question;
    }
}
