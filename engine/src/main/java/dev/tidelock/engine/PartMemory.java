package dev.tidelock.engine;

import dev.tidelock.model.Part;

/**
 * The heap in which a leader builds its parts' regions. A part that is not let in <i>sleeps</i> for the term: it keeps what it
 * holds and obeys orders, so it can be undeployed, but it has no ports and fires nothing.
 */
public interface PartMemory {
    PartMemory ENDLESS = new PartMemory() {
        @Override
        public boolean admit(Part part, long excessBytes) {
            return true;
        }

        @Override
        public void release(Part part) {}
    };

    /** For an engine that only rehearses, and so has no share of the heap. */
    PartMemory WITHOUT_EXCESS = new PartMemory() {
        @Override
        public boolean admit(Part part, long excessBytes) {
            return excessBytes == 0;
        }

        @Override
        public void release(Part part) {}
    };

    /** The part needs {@code excessBytes} beyond its definition, for tables that a larger heap let in. */
    boolean admit(Part part, long excessBytes);

    /** It may be called for a part that is not in. */
    void release(Part part);
}
