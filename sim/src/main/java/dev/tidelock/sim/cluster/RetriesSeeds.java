package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for jobs whose retries may wait in buffers or be dropped. */
public final class RetriesSeeds {
    private RetriesSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runRetries, arguments);
    }
}
