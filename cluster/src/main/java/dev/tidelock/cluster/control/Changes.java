package dev.tidelock.cluster.control;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.RecentCall;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets in operators' changes at the catalog's leader, for one term, so that no copy of a call undoes a later call.
 *
 * <p>A call is saved before it acts. Its repeats get its refusal, or go on with its work unless a later call has the same
 * subject. A call that is not known, as none over HTTP is when its caller repeats it, must not be older than the last
 * for its subject.
 */
public final class Changes {
    /** Calls that reach the cluster so close together were made side by side, and may act in any order. */
    private static final long TOGETHER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** No clock spans leaders. A call may wait so long for an election and still pass for the latest. */
    private static final long ELECTION_NANOS = TimeUnit.SECONDS.toNanos(6);

    private static final int MESSAGE_LENGTH = 500;

    /** One try of a call, which reached the cluster so long ago. */
    public record Copy(String id, long ageNanos, ByteString request) {}

    /** What a call changes, and the version of the catalog that last changed it. */
    record Subject(String label, ToLongFunction<Catalog> stamp) {
        static final Subject BALANCER = new Subject("the balancer", _ -> 0);

        static Subject connector(String name) {
            return new Subject(
                    "the connector " + name, catalog -> catalog.deployments().stamp(name));
        }

        static Subject server(String id) {
            return new Subject(
                    "the server " + Ascii.truncate(id, MESSAGE_LENGTH, "..."),
                    catalog -> catalog.servers().stamp(id));
        }
    }

    private final Consumer<Consumer<Edit>> writer;
    private final long startedNanos = System.nanoTime();
    private final Map<String, CompletableFuture<Object>> running = new ConcurrentHashMap<>();

    // These are used only within edits, which take turns.
    private final Map<String, Long> latestArrivalNanos = new HashMap<>();
    private @Nullable List<RecentCall> recent;

    /** {@code writer} is {@link CatalogWriter#update}. */
    Changes(Consumer<Consumer<Edit>> writer) {
        this.writer = writer;
    }

    /** The method by which copies of such a request travel. */
    public static <R> Method<Copy, R> carrying(Method<?, R> method) {
        return new Method<>(method.name(), Copy.class, method.reply());
    }

    /** Copies that come together share one run, so that none is left waiting for its turn when the call has ended. */
    Object answer(Copy copy, Subject subject, Supplier<?> work) {
        var mine = new CompletableFuture<Object>();
        CompletableFuture<Object> other = running.putIfAbsent(copy.id(), mine);
        if (other != null) {
            return Waiting.result(other);
        }
        try {
            Object reply = run(copy, subject, work);
            mine.complete(reply);
            return reply;
        } catch (RuntimeException | Error e) {
            mine.completeExceptionally(e);
            throw e;
        } finally {
            running.remove(copy.id());
        }
    }

    private Object run(Copy copy, Subject subject, Supplier<?> work) {
        long arrivedNanos = System.nanoTime() - copy.ageNanos();
        var admission = new Admission(copy.id(), subject, arrivedNanos);
        writer.accept(admission::decide);
        if (admission.objection != null) {
            throw admission.objection;
        }
        try {
            return work.get();
        } catch (ClusterException e) {
            if (e.kind() == ClusterException.Kind.UNAVAILABLE) {
                throw e;
            }
            if (admission.mayHaveActed) {
                throw Waiting.unavailable("an earlier try may have taken effect; this one found: " + e.getMessage());
            }
            writer.accept(edit -> saveRefusal(edit, copy.id(), e));
            throw e;
        }
    }

    private void saveRefusal(Edit edit, String id, ClusterException cause) {
        var refusal = new RecentCall.Refusal(
                cause.kind(), Ascii.truncate(String.valueOf(cause.getMessage()), MESSAGE_LENGTH, "..."));
        recent(edit).replaceAll(call -> {
            if (!call.id().equals(id)) {
                return call;
            }
            edit.put(call.refused(refusal));
            return call.refused(refusal);
        });
    }

    private List<RecentCall> recent(Edit edit) {
        if (recent == null) {
            recent = new ArrayList<>(RecentCall.in(edit.base()));
            recent.forEach(call -> latestArrivalNanos.put(call.subject(), startedNanos - ELECTION_NANOS));
        }
        return recent;
    }

    /** Whether one copy may act. An objection is told only once what it rests on has committed. */
    private final class Admission {
        private final String id;
        private final Subject subject;
        private final long arrivedNanos;
        private @Nullable ClusterException objection;
        private boolean mayHaveActed;

        Admission(String id, Subject subject, long arrivedNanos) {
            this.id = id;
            this.subject = subject;
            this.arrivedNanos = arrivedNanos;
        }

        void decide(Edit edit) {
            if (edit.base().version() == 0) {
                throw Waiting.unavailable("the cluster is still being founded");
            }
            List<RecentCall> calls = recent(edit);
            List<RecentCall> rivals = calls.stream()
                    .filter(call -> call.subject().equals(subject.label()))
                    .toList();
            RecentCall known = rivals.stream()
                    .filter(call -> call.id().equals(id))
                    .findAny()
                    .orElse(null);
            Long latestNanos = latestArrivalNanos.get(subject.label());
            if (known == null && (latestNanos == null || latestNanos - arrivedNanos < TOGETHER_NANOS)) {
                begin(edit, calls);
            } else if (known == null) {
                objection = overtaken("it was held up, and did nothing");
            } else if (known.refusal() != null) {
                objection = new ClusterException(
                        known.refusal().kind(), known.refusal().message());
            } else if (!known.equals(rivals.getLast())) {
                objection = overtaken("it may have taken effect before that");
            } else {
                mayHaveActed = subject.stamp().applyAsLong(edit.base()) > known.version();
            }
        }

        private void begin(Edit edit, List<RecentCall> calls) {
            long number = calls.isEmpty() ? 0 : calls.getLast().number() + 1;
            var call = new RecentCall(number, edit.version(), id, subject.label(), null);
            edit.put(call);
            calls.add(call);
            if (calls.size() > RecentCall.KEPT) {
                calls.removeFirst();
            }
            latestArrivalNanos.merge(subject.label(), arrivedNanos, Math::max);
        }

        private ClusterException overtaken(String fate) {
            return Waiting.unavailable("a later call about " + subject.label() + " has overtaken this one; " + fate);
        }
    }
}
