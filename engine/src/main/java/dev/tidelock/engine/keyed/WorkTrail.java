package dev.tidelock.engine.keyed;

/** The ways from a {@code jobs} to the ports that its work can get to. Those {@linkplain KeyedBuffer#noteTake report} their takes. */
public interface WorkTrail {
    /** Whether a job is taken or dropped in the step that gives it out, and on this shard. No report can then be late or lost. */
    boolean isDirect();

    /** Has the ports of other parts report too. */
    void layAfar();
}
