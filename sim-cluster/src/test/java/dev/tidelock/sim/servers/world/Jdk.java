package dev.tidelock.sim.servers.world;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** What the simulator needs of the JDK's insides. The flags in {@code jvm.options} open them. */
final class Jdk {
    /** The JDK counts from 1, and stays below this, shifted by 32 bits. */
    private static final long FIRST_ID = 1 << 8;

    private static final MethodHandle NEW_VIRTUAL_THREAD;
    private static final Field THREAD_ID;
    private static final AtomicLong THREADS = new AtomicLong();

    static {
        try {
            if (new Object().hashCode() != 1) {
                throw new IllegalStateException("start the JVM with @sim-cluster/jvm.options");
            }
            Class<?> type = Class.forName("java.lang.VirtualThread");
            NEW_VIRTUAL_THREAD = MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .findConstructor(
                            type,
                            MethodType.methodType(void.class, Executor.class, String.class, int.class, Runnable.class))
                    .asType(MethodType.methodType(
                            Thread.class, Executor.class, String.class, int.class, Runnable.class));
            THREAD_ID = Thread.class.getDeclaredField("tid");
            THREAD_ID.setAccessible(true);
            fixSalt();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK differs from the one that the simulator was written for", e);
        }
    }

    private Jdk() {}

    /** Call it before anything walks a {@code Set.of} or a {@code Map.of} and keeps the order. */
    static void prepare() {}

    /**
     * Each time that the thread can go on, the scheduler is given its next stretch to run. Its hash code is the lower half of its id,
     * which must be unique in the JVM.
     */
    static Thread virtualThread(Executor scheduler, String name, int hashCode, Runnable body) {
        try {
            var thread = (Thread) NEW_VIRTUAL_THREAD.invokeExact(scheduler, name, 0, body);
            THREAD_ID.setLong(thread, ((THREADS.incrementAndGet() + FIRST_ID) << Integer.SIZE) | hashCode);
            return thread;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    /** Only iterators read these, so sets that exist already stay sound. */
    private static void fixSalt() throws ReflectiveOperationException {
        Class<?> collections = Class.forName("java.util.ImmutableCollections");
        Class<?> type = Class.forName("jdk.internal.misc.Unsafe");
        Object unsafe = type.getMethod("getUnsafe").invoke(null);
        var offset = type.getMethod("staticFieldOffset", Field.class);
        type.getMethod("putLong", Object.class, long.class, long.class)
                .invoke(
                        unsafe,
                        collections,
                        offset.invoke(unsafe, collections.getDeclaredField("SALT32L")),
                        0x9E3779B9L);
        type.getMethod("putBoolean", Object.class, long.class, boolean.class)
                .invoke(unsafe, collections, offset.invoke(unsafe, collections.getDeclaredField("REVERSE")), true);
    }
}
