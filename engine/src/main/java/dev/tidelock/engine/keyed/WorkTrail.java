package dev.tidelock.engine.keyed;

/** The ways from a {@code jobs} to the ports that its work can get to. Those {@linkplain KeyedBuffer#noteTake report} their takes. */
public interface WorkTrail {
    /** Whether some way is known to bring every job, unchanged, to a take. A job that no port has told of is then still on its way. */
    boolean hasSureWay();

    /** It rises whenever a take that confirms may have got a job without telling: a link has failed, or an item had no ticket. */
    long doubts();

    /** Has the ports of other parts report too. */
    void layAfar();
}
