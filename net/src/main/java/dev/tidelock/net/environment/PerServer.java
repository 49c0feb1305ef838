package dev.tidelock.net.environment;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;

/** Stands in for a static variable, since a simulation runs many servers in one process. It is made at its first use. */
public final class PerServer<T> implements Supplier<T> {
    private final Supplier<T> maker;
    private final Supplier<T> ofProcess;

    public PerServer(Supplier<T> maker) {
        this.maker = maker;
        ofProcess = Suppliers.memoize(maker::get);
    }

    @Override
    public T get() {
        return Environment.current().valueOf(this);
    }

    /** For an {@link Environment} that has no value yet. */
    public T make() {
        return maker.get();
    }

    T ofProcess() {
        return ofProcess.get();
    }
}
