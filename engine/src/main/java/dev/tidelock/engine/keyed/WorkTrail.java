package dev.tidelock.engine.keyed;

import dev.tidelock.engine.proto.Messages.RetryAnswer;
import dev.tidelock.engine.proto.Messages.RetryQuery;
import org.jspecify.annotations.Nullable;

/** The ways from a {@code jobs} to the ports that its work can get to. Those {@linkplain KeyedBuffer#noteReport report} their takes. */
public interface WorkTrail {
    /** Null if the query is for another part, which may {@linkplain KeyedBuffer#noteAnswer answer} later. */
    @Nullable
    RetryAnswer ask(RetryQuery.Builder query);

    /** Has the ports of other parts report too. */
    void layAfar();

    /** Whether it has no buffer and stays in one part, so that an attempt cannot wait on it. Its ports then report no first attempts. */
    boolean isDirect();
}
