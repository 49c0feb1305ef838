package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for fifos that are split though steps rest on their being full. */
public final class SiteSeeds {
    private SiteSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runAtSites, arguments);
    }
}
