package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for streams of puts that go on ballots. */
public final class GateSeeds {
    private GateSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runGates, arguments);
    }
}
