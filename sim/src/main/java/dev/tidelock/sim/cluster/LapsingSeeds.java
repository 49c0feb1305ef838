package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for the runs in which requests lapse faster than steps use them. */
public final class LapsingSeeds {
    private LapsingSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runLapsing, arguments);
    }
}
