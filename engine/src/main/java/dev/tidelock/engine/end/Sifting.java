package dev.tidelock.engine.end;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.FreeReading;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Sieve;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * A put port's items as a {@link Sieve} sorts them, so that puts which cannot matter to a step may come and go while it relies
 * on the port. An item for which there is no time or room counts as one that matters.
 */
public final class Sifting {
    private static final int TURNS_FOR_A_LOOK = 5;
    private static final long MOST_UNSIFTED_BYTES = 4 << 20;
    private static final int BYTES_PER_ITEM = 64;

    final Sieve sieve;

    private final LiveEnd port;
    private final NextItems next;
    private final List<Value> unsifted = new ArrayList<>(0);
    private long unsiftedBytes;
    private int rivals;

    Sifting(LiveEnd port, Sieve sieve) {
        this.port = port;
        this.sieve = sieve;
        this.next = new NextItems(port, sieve);
    }

    /** Whether no client's next item matters. */
    public boolean isClear() {
        return next.isClear();
    }

    /** A count that grows when an item that matters becomes a client's next, while the port is a reason. */
    public int rivals() {
        if (!unsifted.isEmpty()) {
            Effort effort = look(port.region);
            rivals += unsifted.stream().anyMatch(item -> matters(item, effort)) ? 1 : 0;
            forgetArrivals();
        }
        return rivals;
    }

    void arrived(Value item) {
        unsiftedBytes += BYTES_PER_ITEM + item.size();
        if (unsiftedBytes <= MOST_UNSIFTED_BYTES) {
            unsifted.add(item);
        } else {
            rivals++;
            forgetArrivals();
        }
    }

    void forgetArrivals() {
        unsifted.clear();
        unsiftedBytes = 0;
    }

    private boolean matters(Value item, Effort effort) {
        try {
            return sieve.passes(item, effort);
        } catch (Patience.RanOut _) {
            return true;
        }
    }

    /** The effort for one look at a port's items. It goes by the work that is counted, since a slow moment of the machine must not make an item matter. */
    static Effort look(Region region) {
        long[] leftNanos = {TURNS_FOR_A_LOOK * region.context.host.turnNanos()};
        Effort effort = new Effort();
        effort.begin(new FreeReading(aheadNanos -> {
            leftNanos[0] -= aheadNanos;
            return leftNanos[0] < 0;
        }));
        return effort;
    }
}
