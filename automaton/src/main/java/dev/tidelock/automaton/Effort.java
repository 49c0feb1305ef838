package dev.tidelock.automaton;

import dev.tidelock.model.Value;

/**
 * Counts the work of one call, and consults its patience now and then. A unit is a wire coloured, or a value handled.
 *
 * <p>A question may pause the call, which then keeps what it has parsed and computed. So between {@link #enter} and
 * {@link #leave}, small work asks nothing, and large work first waits for {@linkplain Patience#takePermit a permit}.
 */
public final class Effort {
    private static final int UNITS_BETWEEN_QUESTIONS = 1024;
    private static final int UNITS_WITHOUT_PERMIT = 16_384;
    public static final long NANOS_PER_UNIT = 30;
    private static final int BYTES_READ_PER_UNIT = 4;
    private static final int BYTES_COMPARED_PER_UNIT = 64;

    /** A search may keep so much beyond its reservation. */
    private static final long RESULT_BYTES_WITHOUT_RESERVATION = 2 << 20;

    private Patience patience = Patience.ENDLESS;
    private long units;
    private int entered;
    private boolean hasPermit;
    private boolean searching;
    private long reservationBytes;

    public void begin(Patience callers) {
        patience = callers;
        units = 0;
    }

    /** Begins a call whose work adds to that of the last, so that many small ones can run out of one patience. */
    public void carryOn(Patience callers) {
        patience = callers;
    }

    /** Begins a call of which many may run side by side. It needs its {@link #endSearch}. */
    public void beginSearch(Patience callers) {
        begin(callers);
        searching = true;
    }

    public void endSearch() {
        keep(0);
        searching = false;
        // It may refer to the step that was found.
        patience = Patience.ENDLESS;
    }

    /** A search keeps so many bytes of results. While they are many, it needs a reservation. */
    public void keep(long resultBytes) {
        if (searching && resultBytes > reservationBytes + RESULT_BYTES_WITHOUT_RESERVATION) {
            // Whoever has the reservation needs the permit.
            if (hasPermit) {
                hasPermit = false;
                patience.returnPermit();
            }
            patience.reserveResults(resultBytes);
            reservationBytes = resultBytes;
        } else if (reservationBytes > 0 && resultBytes <= RESULT_BYTES_WITHOUT_RESERVATION) {
            patience.releaseResults();
            reservationBytes = 0;
        }
    }

    /** Begins work on parsed items. Calls may nest, and each needs its {@link #leave}. */
    public void enter() {
        spend(0);
        entered++;
    }

    public void leave() {
        if (--entered == 0 && hasPermit) {
            hasPermit = false;
            patience.returnPermit();
        }
    }

    /** To be called before the work, where that cannot be stopped half-way. */
    public void spend(long moreUnits) {
        units += moreUnits;
        if (entered > 0 && !hasPermit) {
            if (units < UNITS_WITHOUT_PERMIT) {
                return;
            }
            patience.takePermit();
            hasPermit = true;
        }
        if (units >= UNITS_BETWEEN_QUESTIONS) {
            long aheadNanos = units * NANOS_PER_UNIT;
            units = 0;
            if (patience.runsOut(aheadNanos)) {
                throw new Patience.RanOut();
            }
        }
    }

    /** An item counts even if it is parsed already, since a simulation must not depend on what the collector has kept. */
    public void read(int bytes) {
        spend(bytes / BYTES_READ_PER_UNIT);
    }

    /** For a reader that leaves what it has parsed on the item. */
    public void read(Value item) {
        if (item.size() < UNITS_BETWEEN_QUESTIONS * BYTES_READ_PER_UNIT || patience.chargesFor(item)) {
            read(item.size());
        }
    }

    /** For bytes that are hashed and compared, but not parsed. */
    public void compare(int bytes) {
        spend(bytes / BYTES_COMPARED_PER_UNIT);
    }
}
