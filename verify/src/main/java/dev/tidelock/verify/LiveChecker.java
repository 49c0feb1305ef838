package dev.tidelock.verify;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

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

    private static final int SAMPLE_KEPT = 4096;
    private static final int SAMPLE_SENT = 512;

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
        void unknown(long seq, long sentNs);

        /** Reports a further answer to a take that was lately reported as completed. */
        void repeated(long seq, long id, Outcome outcome, long step);
    }

    private final String name;
    private final Wiring wiring;
    private final Routes routes;
    /** Sums say little of items that may be dropped, so such a connector's digest has a larger sample of them. */
    private final boolean lossy;

    private final ClientTally.Shared shared;
    private final Queue<WriterTally> writers = new ConcurrentLinkedQueue<>();
    private final Queue<ReaderTally> readers = new ConcurrentLinkedQueue<>();
    private final Queue<Digest> merged = new ConcurrentLinkedQueue<>();
    private volatile Map<String, Long> buffered = Map.of();

    /** Starts a check of {@code connector}, which findings call {@code name}. */
    public LiveChecker(String name, Connector connector) {
        this(name, connector, false);
    }

    /** One that is {@code onlyDigested} keeps no larger samples than its {@link #digest} carries. */
    public LiveChecker(String name, Connector connector, boolean onlyDigested) {
        this.name = name;
        routes = Routes.of(connector);
        wiring = routes.wiring;
        lossy = wiring.has(primitive -> primitive instanceof Primitive.Lossy);
        shared = share(name, onlyDigested && !lossy ? SAMPLE_SENT : SAMPLE_KEPT);
    }

    private static ClientTally.Shared share(String name, int sampleSize) {
        return new ClientTally.Shared(
                name,
                new Sampler(Sampler.Sighting::step, sampleSize),
                new Sampler(Sampler.Sighting::id, sampleSize),
                new Report(),
                new AtomicLong(ClientTally.Shared.UNSET));
    }

    /** A key for an opaque step id. */
    public static long stepKey(CharSequence step) {
        return Values.hash(step);
    }

    /**
     * Adds a client of a put port.
     *
     * @param port its name within the connector, such as {@code in[2]}
     * @param number below {@link #WRITER_LIMIT}, and unique among the run's writers in all processes
     */
    public Writer writer(String port, String client, int number) {
        checkArgument(number >= 0 && number < WRITER_LIMIT, "a writer's number must be below %s", WRITER_LIMIT);
        int index = port(port, true);
        WriterTally writer = new WriterTally(
                shared, index, port, client, number, fields -> routes.kind(wiring.portNode(index), fields));
        writers.add(writer);
        return writer;
    }

    /** Adds a client of a take port. */
    public Reader reader(String port, String client) {
        if (port.equals(Connector.DEAD_LETTER) && wiring.port(port) == Wiring.NONE) {
            // The structure says nothing of dead letters, so this tally is never read.
            return new ReaderTally(share(name, 0), Wiring.NONE, port, client);
        }
        ReaderTally reader = new ReaderTally(shared, port(port, false), port, client);
        readers.add(reader);
        return reader;
    }

    private int port(String port, boolean put) {
        int index = wiring.port(port);
        checkArgument(
                index != Wiring.NONE && wiring.isPut(index) == put,
                "%s has no %s port %s",
                name,
                put ? "put" : "take",
                port);
        return index;
    }

    /**
     * States how many items the connector's buffers may still hold, now that this process's clients have finished. So
     * many missing items are undecided, and not lost.
     *
     * @param fills by the buffer's name, {@code FROM->TO}
     */
    public void buffered(Map<String, Long> fills) {
        buffered = Map.copyOf(fills);
    }

    /** All that this checker knows, in some tens of kilobytes. Call it after draining. */
    public byte[] digest() {
        return new Digest.Envelope(Digest.Envelope.VERSION, name, digests(SAMPLE_SENT)).encode();
    }

    private List<Digest> digests(int sampleSize) {
        List<Digest> digests = new ArrayList<>(merged);
        digests.addFirst(new Digest(
                writers.stream().map(WriterTally::digest).toList(),
                readers.stream().map(ReaderTally::digest).toList(),
                shared.bySteps().sample(sampleSize),
                shared.byItems().sample(lossy ? SAMPLE_KEPT : sampleSize / 2),
                shared.report().findings().violations(),
                buffered));
        return digests;
    }

    /** Adds the {@link #digest} that another process made of the same connector in the same run. */
    public void merge(byte[] digest) {
        Digest.Envelope envelope = Digest.Envelope.decode(digest);
        checkArgument(
                envelope.version() >= 1 && envelope.version() <= Digest.Envelope.VERSION,
                "the digest has version %s, and this release reads up to %s",
                envelope.version(),
                Digest.Envelope.VERSION);
        checkArgument(envelope.connector().equals(name), "the digest is of %s, not %s", envelope.connector(), name);
        merged.addAll(envelope.digests());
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
        Report report = new Report();
        List<MergedDigests> all = new ArrayList<>();
        for (LiveChecker checker : checkers) {
            MergedDigests mergedDigests = new MergedDigests(
                    checker.name, checker.wiring, checker.routes, checker.digests(SAMPLE_KEPT), drained);
            mergedDigests.digests.forEach(digest -> digest.found().forEach(report::add));
            Map<Long, BitSet> settled = new HashMap<>();
            long countBefore = report.findings().count();
            mergedDigests.sources.forEach(
                    (stream, source) -> settled.put(stream, SourceAudit.run(mergedDigests, source, report)));
            PortAudit.run(mergedDigests, report.findings().count() > countBefore, report);
            SampleAudit.checkItems(mergedDigests, settled, report);
            all.add(mergedDigests);
        }
        SampleAudit.checkSteps(all, report);
        return report.findings();
    }
}
