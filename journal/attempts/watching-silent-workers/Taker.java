package dev.tidelock.engine.end;

import dev.tidelock.model.End;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/** A client that may hold a job, as the job's buffer sees it. */
public interface Taker {
    /** The job's lease has ended, so the client may be gone. Its takes get no item until it repeats them. */
    void askAgain();

    static Stream<Port> ports(Region region) {
        return region.own.ends.stream()
                .filter(end -> end.kind() == End.Kind.TAKE)
                .map(Port.class::cast);
    }

    /** An output port. */
    interface Port {
        /** Tells of each take that gets an item in a single step, with that step's id. */
        void watchTakes(ObjLongConsumer<Taker> watcher);

        /** The same as {@link Taker#askAgain}, for the clients of these steps, whose jobs are on another shard. */
        void askAgain(Set<Long> stepIds);
    }
}
