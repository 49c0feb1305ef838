package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for short runs without faults, each of a new random connector. */
public final class CalmSeeds {
    private CalmSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runCalm, arguments);
    }
}
