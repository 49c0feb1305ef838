package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for the runs that hold steps to the bound with patience on. */
public final class PatientSeeds {
    private PatientSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runPatient, arguments);
    }
}
