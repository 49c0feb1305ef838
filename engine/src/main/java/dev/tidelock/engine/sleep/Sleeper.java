package dev.tidelock.engine.sleep;

import dev.tidelock.engine.end.Waiter;
import java.util.ArrayList;
import java.util.List;

/** A {@link Waiter} that a search has proved stuck. It is used for one sleep. */
final class Sleeper {
    final Waiter waiter;

    /** The number of that search. */
    final long search;

    final List<Watch.Place> places = new ArrayList<>(1);

    Sleeper(Waiter waiter, long search) {
        this.waiter = waiter;
        this.search = search;
    }
}
