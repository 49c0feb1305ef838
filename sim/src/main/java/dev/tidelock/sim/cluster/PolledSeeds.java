package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for the runs in which many requests time out. */
public final class PolledSeeds {
    private PolledSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runPolled, arguments);
    }
}
