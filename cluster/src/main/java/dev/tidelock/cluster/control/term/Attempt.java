package dev.tidelock.cluster.control.term;

import dev.tidelock.cluster.catalog.Edit;
import java.util.List;
import java.util.Optional;

/** One try at an operator's call. A repeat may find the work done, so it answers by what the first try found to do. */
public interface Attempt {
    /** For a request that only asks. */
    Attempt QUESTION = new Attempt() {
        @Override
        public String callId() {
            return "";
        }

        @Override
        public void noteWork(Edit edit, List<String> lines) {
            throw new IllegalStateException("a question has no work");
        }

        @Override
        public Optional<List<String>> earlierWork() {
            return Optional.empty();
        }
    };

    default boolean isQuestion() {
        return equals(QUESTION);
    }

    /** The same in all tries. */
    String callId();

    /** Saves that the call has found something to do, with any lines that tell the operator what. */
    void noteWork(Edit edit, List<String> lines);

    /** What an earlier try noted. */
    Optional<List<String>> earlierWork();
}
