package dev.tidelock.engine.store;

import static com.google.common.base.Preconditions.checkState;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The oldest outcomes of one ledger, in {@linkplain Effect.Bundle bundles} that follow each other without a gap. */
final class Bundles {
    private record Opened(long firstSeq, List<Effect.Use> outcomes) {}

    private final NavigableMap<Long, Effect.Bundle> byFirstSeq = new TreeMap<>();

    /** Repeats come in runs, and opening a bundle may read the disk. */
    private SoftReference<@Nullable Opened> latest = new SoftReference<>(null);

    void add(Effect.Bundle bundle) {
        checkState(
                byFirstSeq.isEmpty() || byFirstSeq.lastEntry().getValue().lastSeq() + 1 == bundle.firstSeq(),
                "the bundle from %s leaves a gap",
                bundle.firstSeq());
        byFirstSeq.put(bundle.firstSeq(), bundle);
    }

    Collection<Effect.Bundle> all() {
        return byFirstSeq.values();
    }

    long firstSeq() {
        return byFirstSeq.firstKey();
    }

    Effect.Use outcome(long seq) {
        Effect.Bundle bundle = byFirstSeq.floorEntry(seq).getValue();
        Opened opened = latest.get();
        if (opened == null || opened.firstSeq() != bundle.firstSeq()) {
            List<Effect.Use> outcomes = new ArrayList<>();
            RecordReader.readInto(bundle.end(), bundle.packed().bytes(), use -> outcomes.add((Effect.Use) use));
            opened = new Opened(bundle.firstSeq(), outcomes);
            latest = new SoftReference<>(opened);
        }
        return opened.outcomes().get((int) (seq - bundle.firstSeq()));
    }
}
