package dev.tidelock.net.environment;

import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that is made again when it is asked for and has grown old. Its maker may block. Any thread may call. */
public final class Expiring<T> implements Supplier<T> {
    private final Supplier<T> maker;
    private final Duration life;
    private final Mutex mutex = new Mutex();
    private @Nullable T value;
    private long madeAtNanos;

    public Expiring(Supplier<T> maker, Duration life) {
        this.maker = maker;
        this.life = life;
    }

    @Override
    public T get() {
        long nowNanos = Time.nanos();
        return mutex.get(() -> {
            T latest = value;
            if (latest == null || nowNanos - madeAtNanos >= life.toNanos()) {
                latest = maker.get();
                value = latest;
                madeAtNanos = nowNanos;
            }
            return latest;
        });
    }
}
