package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for connectors with stamps and mailboxes. */
public final class CallSeeds {
    private CallSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runCalls, arguments);
    }
}
