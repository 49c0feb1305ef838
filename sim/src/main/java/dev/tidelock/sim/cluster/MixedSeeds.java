package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for connectors that mix all features. */
public final class MixedSeeds {
    private MixedSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runMixed, arguments);
    }
}
