package dev.tidelock.engine.keyed;

import dev.tidelock.engine.proto.Messages.RetryAnswer;
import dev.tidelock.engine.proto.Messages.RetryQuery;
import org.jspecify.annotations.Nullable;

/** The ways from a {@code jobs} to the ports that its work can get to. Those {@linkplain KeyedBuffer#noteTake report} their takes. */
public interface WorkTrail {
    /** Null if the query is for another part, which may {@linkplain KeyedBuffer#noteAnswer answer} later. */
    @Nullable
    RetryAnswer ask(RetryQuery.Builder query);

    /** Has the ports of other parts report too. */
    void layAfar();
}
