package dev.tidelock.cluster.catalog;

/** A state in which new parts run, while their copies fetch chunks that only the parts before them may have. */
public sealed interface Fetching permits Deploying.Starting, Changing.Switching, Moving.Settling {
    /** How far that has got. */
    enum Fetch {
        BEGUN,
        /** The connector runs as it was asked to, and only the fetch is left. */
        LONG,
        /** A forced undeploy waits only for the kept outcomes. The connector lacks items, and must never run again. */
        WITHOUT_ITEMS,
        /** It waits for nothing. */
        GIVEN_UP;

        public boolean isForced() {
            return this == WITHOUT_ITEMS || this == GIVEN_UP;
        }
    }

    Layout layout();

    Fetch fetch();

    State with(Fetch next);
}
