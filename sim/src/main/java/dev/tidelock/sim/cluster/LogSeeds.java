package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for connectors with a log. */
public final class LogSeeds {
    private LogSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runLogged, arguments);
    }
}
