package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for connectors that record their steps. */
public final class HistorySeeds {
    private HistorySeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runRecorded, arguments);
    }
}
