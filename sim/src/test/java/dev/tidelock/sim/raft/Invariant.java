package dev.tidelock.sim.raft;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** What must hold in every run. */
enum Invariant {
    /** No two copies send entries, or are told that they lead, in one term. */
    ONE_LEADER_A_TERM,
    /** No copy votes for two candidates that are both still running in one term, whatever befell its disk. Among more than three, that is so of confirmed votes. */
    ONE_VOTE_A_TERM,
    /** A leader has votes for its present campaign from a majority, and during a change from one of each list. Among more than three, they are confirmed. */
    ELECTED_BY_A_MAJORITY,
    /** A leader moves its commit index only to an entry of its own term. */
    COMMITS_ONLY_ITS_OWN_TERM,
    /** Once a copy has dealt with anyone but its partner, its promise has a holder that will not vouch for it. */
    PROMISES_ARE_KEPT,
    /** Every copy applies the same records in the same order, and every snapshot stands for a prefix of them. */
    SAME_HISTORY,
    /** A new leader has every record that was committed, and no record of an earlier term commits after it begins. */
    NOTHING_COMMITTED_IS_LOST,
    /** The records that survive from a term are a prefix of those appended in it. */
    PREFIX_OF_EACH_TERM,
    /** A completion is called once. If it says yes, its record has just been applied and no earlier one has failed. */
    COMPLETIONS_ONCE_AND_IN_ORDER,
    /** Beginnings and ends of terms alternate, a leader is not restored, and a stopped copy makes no call. */
    STATE_MACHINE_CONTRACT,
    /** A copy that lacks a chunk which its state lists neither votes nor leads. */
    HOLLOW_COPY_HAS_NO_SAY,

    /** No copy gives up a good disk's records for a snapshot whose chunks it lacks, unless two others have saved its records while they had theirs. */
    CHUNKS_REPLACE_THE_LOG,

    /** With at most one bad disk, no copy asks for an operator. */
    NO_NEEDLESS_STOP,
    /** With more, a group stops if it has evidence of a loss, and never serves without what an intact copy had. */
    NO_SILENT_LOSS,
    /** No copy stops because one of its own checks has failed. */
    NO_COPY_HITS_A_BUG,
    /** When faults stop, each group soon commits a new record, all members apply it, and every request has its answer. */
    PROGRESS;

    @FormatMethod
    void require(boolean holds, String format, @Nullable Object... details) {
        if (!holds) {
            throw new AssertionError(this + ": " + format.formatted(details));
        }
    }
}
