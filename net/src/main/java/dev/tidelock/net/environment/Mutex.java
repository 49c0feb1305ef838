package dev.tidelock.net.environment;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** In place of {@code synchronized}, for work that waits: a thread of the JDK's own hands a monitor on, which no seed controls. */
public final class Mutex {
    private final Lock lock = new ReentrantLock();

    public <T extends @Nullable Object> T get(Supplier<T> work) {
        lock.lock();
        try {
            return work.get();
        } finally {
            lock.unlock();
        }
    }

    public void run(Runnable work) {
        lock.lock();
        try {
            work.run();
        } finally {
            lock.unlock();
        }
    }
}
