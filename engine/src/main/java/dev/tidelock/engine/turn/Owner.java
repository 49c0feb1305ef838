package dev.tidelock.engine.turn;

import dev.tidelock.engine.PartId;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part whose work the engine is doing, or null for the shard's own. Work that throws leaves its part here. */
public final class Owner {
    private @Nullable PartId part;

    public @Nullable PartId get() {
        return part;
    }

    public void runFor(@Nullable PartId owner, Runnable work) {
        PartId outer = part;
        part = owner;
        work.run();
        part = outer;
    }

    public <T> T callFor(PartId owner, Supplier<T> work) {
        PartId outer = part;
        part = owner;
        T result = work.get();
        part = outer;
        return result;
    }

    /** For work that is put off: it will run for the present part. */
    public Runnable bind(Runnable work) {
        PartId owner = part;
        return () -> runFor(owner, work);
    }

    public <T> Consumer<T> bindAnswer(Consumer<T> work) {
        PartId owner = part;
        return answer -> runFor(owner, () -> work.accept(answer));
    }
}
