package dev.tidelock.verify;

import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Sums up one writer's puts. */
final class WriterTally extends ClientTally implements LiveChecker.Writer {
    private static final int REFUSED_KEPT = 256;
    private static final int UNKNOWN_KEPT = 1 << 15;

    private static final class KindTally {
        final Routes.Kind kind;
        final Sum completed = new Sum();
        final Sum refused = new Sum();
        long issued;

        KindTally(Routes.Kind kind) {
            this.kind = kind;
        }
    }

    private final int number;
    private final Function<Value, Routes.Kind> classify;
    private final List<KindTally> kinds = new ArrayList<>();
    private final List<Long> refusedIds = new ArrayList<>();
    private final List<Long> unknownIds = new ArrayList<>();
    private long issued;

    WriterTally(
            Shared shared,
            int port,
            String portName,
            String client,
            int number,
            Function<Value, Routes.Kind> classify) {
        super(shared, port, portName, client);
        this.number = number;
        this.classify = classify;
    }

    @Override
    public synchronized int kind(Value fields) {
        Routes.Kind kind = classify.apply(fields);
        for (int known = 0; known < kinds.size(); known++) {
            if (kinds.get(known).kind.route().equals(kind.route())) {
                return known;
            }
        }
        // The last number is for all further kinds, and assumes nothing about their fields.
        if (kinds.size() < ItemId.KINDS) {
            kinds.add(new KindTally(kinds.size() < ItemId.KINDS - 1 ? kind : classify.apply(Value.NULL)));
        }
        return kinds.size() - 1;
    }

    @Override
    public synchronized long nextId(int kind) {
        kinds.get(kind).issued++;
        return ItemId.of(number, kind, ++issued);
    }

    @Override
    public synchronized void put(long seq, long id, Outcome outcome, long step, long sentNs, long answeredNs) {
        KindTally kind = kinds.get(ItemId.kind(id));
        switch (outcome) {
            case COMPLETED -> {
                kind.completed.add(id, step);
                timeline.add(shared.sinceOriginNs(answeredNs));
            }
            case REFUSED -> {
                kind.refused.add(id, 0);
                keep(refusedIds, id, REFUSED_KEPT);
            }
            case UNKNOWN -> {
                keep(unknownIds, id, UNKNOWN_KEPT);
                return;
            }
        }
        settled(seq, id, outcome, step, sentNs, answeredNs);
    }

    private static void keep(List<Long> ids, long id, int limit) {
        if (ids.size() < limit) {
            ids.add(id);
        }
    }

    synchronized Digest.Puts digest() {
        List<Digest.Kind> sums = kinds.stream()
                .map(tally -> new Digest.Kind(
                        tally.kind.fields(),
                        tally.completed.copy(),
                        tally.refused.copy(),
                        tally.issued - tally.completed.count - tally.refused.count))
                .toList();
        List<Long> unknownInOrder = unknownIds.stream().sorted().toList();
        return new Digest.Puts(
                port, client, number, issued, sums, List.copyOf(refusedIds), unknownInOrder, timeline.copy());
    }
}
