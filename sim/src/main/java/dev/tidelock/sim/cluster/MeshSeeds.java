package dev.tidelock.sim.cluster;

/** As {@link Seeds}, for regions that negotiate as meshes. */
public final class MeshSeeds {
    private MeshSeeds() {}

    public static void main(String[] arguments) {
        Seeds.launch(Simulation::runMesh, arguments);
    }
}
