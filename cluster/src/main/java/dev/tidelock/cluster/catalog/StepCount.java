package dev.tidelock.cluster.catalog;

/**
 * How many steps a connector has taken in all its deployments, as of the last that was frozen in order to end. The parts'
 * own counts end with them, and a trace may not have asked in time.
 *
 * @param before those of the deployments before that one
 * @param through those and its own
 */
public record StepCount(long deployment, long before, long through) {
    static final StepCount NONE = new StepCount(0, 0, 0);

    /** For that deployment, which goes on if its change is called off, or for the next. */
    long preceding(Layout layout) {
        return layout.id() == deployment ? before : through;
    }
}
