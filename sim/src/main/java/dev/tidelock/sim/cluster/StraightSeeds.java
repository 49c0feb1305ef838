package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for connectors whose steps often fire in runs. */
public final class StraightSeeds {
    private StraightSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runStraight, arguments);
    }
}
