package dev.tidelock.client;

import static com.google.common.base.Preconditions.checkState;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether a thread waits for a future, through any combination such as {@code allOf}. The JDK has no call for that, so
 * this reads the links between futures, and changes none. On a JVM that forbids it, or links them otherwise, it follows
 * only those that its caller knows.
 */
final class Waiters {
    /** Leads from each kind of object to the next: a future's dependants, their results, and at last a waiting thread. */
    private static final List<UnaryOperator<@Nullable Object>> LINKS = links();

    /** Enough for any {@code allOf}, which is a tree. A chain of futures would otherwise be walked once for each link. */
    private static final int NEAREST_NODES = 128;

    private final Thread wanted;
    private final Function<Object, Collection<?>> heldUpBy;
    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

    /**
     * One search, which looks at nothing twice, and so is over once it has found the thread.
     *
     * @param heldUpBy further futures and threads that wait for a future or a thread
     */
    Waiters(Thread wanted, Function<Object, Collection<?>> heldUpBy) {
        this.wanted = wanted;
        this.heldUpBy = heldUpBy;
    }

    boolean waitsFor(CompletableFuture<?> future) {
        Deque<Object> ahead = new ArrayDeque<>(List.of(future));
        for (Object node = ahead.poll(); node != null; node = ahead.poll()) {
            if (wanted.equals(node)) {
                return true;
            }
            if (seen.add(node) && !(node instanceof CompletableFuture<?> later && isDone(later))) {
                ahead.addAll(heldUpBy.apply(node));
                follow(node, ahead);
            }
        }
        return false;
    }

    private static boolean isDone(CompletableFuture<?> future) {
        try {
            return future.isDone();
        } catch (UnsupportedOperationException e) {
            // It is from minimalCompletionStage, and has no links left once it is done.
            return false;
        }
    }

    /** The nearest futures that depend on this one. To be asked before it completes, since that undoes the links. */
    static List<Object> after(CompletableFuture<?> future) {
        List<Object> nodes = new ArrayList<>();
        follow(future, nodes);
        for (int index = 0; index < Math.min(nodes.size(), NEAREST_NODES); index++) {
            follow(nodes.get(index), nodes);
        }
        nodes.removeIf(node -> !(node instanceof CompletableFuture));
        return nodes;
    }

    private static void follow(Object node, Collection<Object> ahead) {
        for (UnaryOperator<@Nullable Object> link : LINKS) {
            Object next = link.apply(node);
            if (next != null) {
                ahead.add(next);
            }
        }
    }

    private static List<UnaryOperator<@Nullable Object>> links() {
        try {
            UnaryOperator<@Nullable Object> result = field("$UniCompletion", "dep");
            UnaryOperator<@Nullable Object> base = field("$CoCompletion", "base");
            return List.of(
                    field("", "stack"),
                    field("$Completion", "next"),
                    result,
                    // The base of a pair is among the other future's dependants, which do not depend on this one.
                    node -> result.apply(base.apply(node)),
                    field("$AnyOf", "dep"),
                    field("$Signaller", "thread"));
        } catch (ReflectiveOperationException | RuntimeException e) {
            return List.of();
        }
    }

    /** Reads a field of {@link CompletableFuture}, or of a class in it. For an object of another class it gives null. */
    private static UnaryOperator<@Nullable Object> field(String inner, String name)
            throws ReflectiveOperationException {
        Class<?> owner = Class.forName(CompletableFuture.class.getName() + inner);
        Field field = owner.getDeclaredField(name);
        checkState(!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers()));
        Class<?> type = Class.forName("sun.misc.Unsafe");
        Field instance = type.getDeclaredField("theUnsafe");
        instance.setAccessible(true);
        Object unsafe = instance.get(null);
        Object offset = type.getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
        Method read = type.getMethod("getObjectVolatile", Object.class, long.class);
        return node -> {
            try {
                return owner.isInstance(node) ? read.invoke(unsafe, node, offset) : null;
            } catch (ReflectiveOperationException e) {
                return null;
            }
        };
    }
}
