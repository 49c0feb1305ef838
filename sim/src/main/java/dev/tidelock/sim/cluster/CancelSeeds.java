package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for connectors with buffers that can be cancelled. */
public final class CancelSeeds {
    private CancelSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runCancels, arguments);
    }
}
