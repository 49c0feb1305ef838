package dev.tidelock.cluster.control;

import dev.tidelock.cluster.catalog.Layout;

/** The rules by which a change is judged. One that an earlier release has recorded cannot be taken back, so its rules hold. */
enum Approval {
    /** Release 0.1: a buffer or cell goes to the one with its name. */
    BY_NAME,
    /** Release 0.2: it goes to its successor, whatever then becomes of its items. */
    BY_SUCCESSOR,
    CURRENT;

    /** Of a layout that is replacing another. Each release left out what the next began to record. */
    static Approval of(Layout recorded) {
        if (recorded.lineage() != null) {
            return CURRENT;
        }
        return recorded.parts().getFirst().ties() == null ? BY_NAME : BY_SUCCESSOR;
    }
}
