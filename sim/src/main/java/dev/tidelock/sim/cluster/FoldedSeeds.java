package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for connectors whose fragments fold. */
public final class FoldedSeeds {
    private FoldedSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runFolded, arguments);
    }
}
