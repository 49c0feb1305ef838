package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for the runs that hold steps to the bound in round trips. */
public final class TimedSeeds {
    private TimedSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runTimed, arguments);
    }
}
