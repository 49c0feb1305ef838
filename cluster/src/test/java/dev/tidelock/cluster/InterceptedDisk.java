package dev.tidelock.cluster;

import com.google.common.reflect.Reflection;
import dev.tidelock.replication.storage.Disk;
import java.lang.reflect.InvocationTargetException;
import java.util.Arrays;
import java.util.concurrent.Callable;

/** The real disk, with something to do before each call of one method of its files. */
final class InterceptedDisk {
    private InterceptedDisk() {}

    static Disk before(String name, Callable<?> action) {
        return before(name, "", action);
    }

    /** Only where the arguments, as text, contain {@code part}. */
    static Disk before(String name, String part, Callable<?> action) {
        return intercepted(Disk.class, Disk.LOCAL, name, part, action);
    }

    private static <T> T intercepted(Class<T> type, T real, String name, String part, Callable<?> action) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            if (method.getName().equals(name) && Arrays.toString(arguments).contains(part)) {
                action.call();
            }
            try {
                Object result = method.invoke(real, arguments);
                return result instanceof Disk.File file
                        ? intercepted(Disk.File.class, file, name, part, action)
                        : result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }
}
