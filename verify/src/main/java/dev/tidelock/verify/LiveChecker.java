package dev.tidelock.verify;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Value;
import java.util.Collection;
import java.util.List;

/**
 * Checks one deployed connector while it is under load, from its clients' own records and in bounded memory.
 *
 * <p>Make a {@link Writer} or {@link Reader} for each client and report each of its operations once, when its outcome
 * is final, in any order and from any thread. A relay is a reader and a writer, and gives what it passes on a new id.
 * After draining, {@link #merge} the {@link #digest}s of other processes and call {@link #finish}.
 *
 * <p>A step is given as a 64-bit key: the id itself if it fits, or {@link #stepKey}. Times are in nanoseconds on one
 * clock for each checker, such as {@link System#nanoTime}; clocks of different processes are never compared.
 */
public final class LiveChecker {
    /** The id to report for a value that is no item of this run: one from an earlier run, or of another form. */
    public static final long FOREIGN = -1;

    /** Writers' numbers are below this. */
    public static final int WRITER_LIMIT = 1 << 20;

    /** A client that puts. */
    public interface Writer {
        /**
         * The number of the kind of item that has these fields. Ask once for each combination, not for each item.
         *
         * @param fields a JSON object with those of the item's fields that are drawn from a list, so without its id and
         *     padding; or any other value if the fields are not known
         */
        int kind(Value fields);

        /** The id, never negative, for the next item. Items must be put in the order of these calls. */
        long nextId(int kind);

        /** Reports a put. {@code step} counts only if it completed, and {@code answeredNs} unless it is unknown. */
        void put(long seq, long id, Outcome outcome, long step, long sentNs, long answeredNs);

        /** Reports a further answer to a put that was reported lately. */
        void repeated(long seq, long id, Outcome outcome, long step);
    }

    /** A client that takes. */
    public interface Reader {
        /**
         * Reports a completed take. Refused takes, and those still waiting after the drain, need no report.
         *
         * @param id the item's, or {@link #FOREIGN}
         * @param intact whether the value is, byte for byte, what was put under that id
         */
        void took(long seq, long id, boolean intact, long step, long sentNs, long answeredNs);

        /** Reports a take that may have completed although its answer never came. */
        void unknown(long sentNs);

        /** Reports a further answer to a take that was lately reported as completed. */
        void repeated(long seq, long id, Outcome outcome, long step);
    }

    /** Starts a check of {@code connector}, which findings call {@code name}. */
    public LiveChecker(String name, Connector connector) {}

    /** A key for an opaque step id. */
    public static long stepKey(CharSequence step) {
        throw new UnsupportedOperationException();
    }

    /**
     * Adds a client of a put port.
     *
     * @param port its name within the connector, such as {@code in[2]}
     * @param number below {@link #WRITER_LIMIT}, and unique among the run's writers in all processes
     */
    public Writer writer(String port, String client, int number) {
        throw new UnsupportedOperationException();
    }

    /** Adds a client of a take port. */
    public Reader reader(String port, String client) {
        throw new UnsupportedOperationException();
    }

    /** All that this checker knows, in some tens of kilobytes. Call it after draining. */
    public byte[] digest() {
        throw new UnsupportedOperationException();
    }

    /** Adds the {@link #digest} that another process made of the same connector in the same run. */
    public void merge(byte[] digest) {
        throw new UnsupportedOperationException();
    }

    /** Judges this connector alone; see {@link #finish(Collection, boolean)}. */
    public Findings finish(boolean drained) {
        return finish(List.of(this), drained);
    }

    /**
     * Judges a run, which includes looking for step ids that connectors share.
     *
     * @param drained whether every reader had a take waiting until nothing more arrived; if not, an item that may still
     *     be in a buffer is not called lost
     */
    public static Findings finish(Collection<LiveChecker> checkers, boolean drained) {
        throw new UnsupportedOperationException();
    }
}
