package dev.tidelock.verify;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Sums up one reader's takes. It judges nothing about items, as their writer may be in another process. */
final class ReaderTally extends ClientTally implements LiveChecker.Reader {
    private static final class StreamTally {
        final Sum items = new Sum();
        long lastSeq;
        long lastId;
        long highestId;
        long repeats;
        long overtaken;
        long oddSeq;

        void add(long seq, long id, long step) {
            // Takes may be reported in any order, so compare both ways.
            if (items.count > 0 && Long.compare(id, lastId) != Long.compare(seq, lastSeq)) {
                oddSeq = repeats + overtaken == 0 ? seq : oddSeq;
                if (id == lastId) {
                    repeats++;
                } else {
                    overtaken++;
                }
            }
            items.add(id, step);
            lastSeq = seq;
            lastId = id;
            highestId = Math.max(highestId, id);
        }
    }

    private final Map<Long, StreamTally> streams = new HashMap<>();
    private long firstItemSeq = Long.MAX_VALUE;
    private long firstUnknownSeq = Long.MAX_VALUE;
    private long lastCompletedSeq;
    private long foreign;
    private long foreignLate;
    private long changed;
    private long unknown;

    ReaderTally(Shared shared, int port, String portName, String client) {
        super(shared, port, portName, client);
    }

    @Override
    public synchronized void took(long seq, long id, boolean intact, long step, long sentNs, long answeredNs) {
        lastCompletedSeq = Math.max(lastCompletedSeq, seq);
        if (id < 0) {
            foreign++;
            foreignLate += seq > firstItemSeq ? 1 : 0;
        } else if (intact) {
            firstItemSeq = Math.min(firstItemSeq, seq);
            streams.computeIfAbsent(ItemId.stream(id), _ -> new StreamTally()).add(seq, id, step);
        } else {
            changed++;
        }
        timeline.add(shared.sinceOriginNs(sentNs));
        settled(seq, id, Outcome.COMPLETED, step, sentNs, answeredNs);
    }

    @Override
    public synchronized void unknown(long seq, long sentNs) {
        firstUnknownSeq = Math.min(firstUnknownSeq, seq);
        unknown++;
        timeline.add(shared.sinceOriginNs(sentNs));
    }

    synchronized Digest.Takes digest() {
        Map<Long, Digest.Stream> sums = new TreeMap<>();
        streams.forEach((stream, tally) -> sums.put(
                stream,
                new Digest.Stream(tally.items.copy(), tally.highestId, tally.repeats, tally.overtaken, tally.oddSeq)));
        return new Digest.Takes(
                port,
                client,
                sums,
                foreign,
                foreignLate,
                changed,
                unknown,
                firstUnknownSeq > lastCompletedSeq,
                timeline.copy());
    }
}
