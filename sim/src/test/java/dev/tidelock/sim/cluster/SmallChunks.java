package dev.tidelock.sim.cluster;

/** A disk on which some hundreds of small items make several chunks. */
class SmallChunks extends SteppedDisk {
    int growth = 1;

    SmallChunks(String definition, String placement) {
        super(definition, placement);
    }

    @Override
    public long chunkBytes() {
        return 8000;
    }

    @Override
    public int chunkGrowth() {
        return growth;
    }

    @Override
    public long headBytes() {
        return 16_000;
    }
}
