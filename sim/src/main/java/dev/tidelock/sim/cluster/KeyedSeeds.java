package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for connectors with a delay, a join or jobs. */
public final class KeyedSeeds {
    private KeyedSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runKeyed, arguments);
    }
}
