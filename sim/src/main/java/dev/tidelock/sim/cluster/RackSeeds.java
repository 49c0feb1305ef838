package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for connectors with bags, pools and puts that cannot flow. */
public final class RackSeeds {
    private RackSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runRacks, arguments);
    }
}
