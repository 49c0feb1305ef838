package dev.tidelock.cluster.control;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.RecentCall;
import dev.tidelock.cluster.control.Arrivals.Arrival;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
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
    private static final int MESSAGE_LENGTH = 500;

    /** So often a call is sent again in hope of a quicker way, when only its slow way leaves its order in doubt. */
    private static final int MOST_TRIES = 6;

    /** A time on the clock of one term's leader. */
    public record Moment(long term, long nanos) {
        public Moment earlier(long byNanos) {
            return new Moment(term, nanos - byNanos);
        }
    }

    /**
     * One try of a call.
     *
     * @param ageNanos how long ago it reached the cluster, not counting its way to the leader
     * @param earliest when it did at the earliest, however long that way was
     */
    public record Copy(String id, long ageNanos, Moment earliest, int tries, ByteString request) {}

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
    private final LongUnaryOperator heardNanos;
    private final long term = ThreadLocalRandom.current().nextLong();
    private final Map<String, CompletableFuture<Object>> running = new ConcurrentHashMap<>();

    /** It is used only within edits, which take turns. */
    private @Nullable History history;

    private record History(List<RecentCall> calls, Arrivals arrivals) {}

    /** {@code writer} is {@link CatalogWriter#update}, and {@code heardNanos} is {@link CatalogView#heardNanos}. */
    Changes(Consumer<Consumer<Edit>> writer, LongUnaryOperator heardNanos) {
        this.writer = writer;
        this.heardNanos = heardNanos;
    }

    /** The method by which copies of such a request travel. */
    public static <R> Method<Copy, R> carrying(Method<?, R> method) {
        return new Method<>(method.name(), Copy.class, method.reply());
    }

    Moment now() {
        return new Moment(term, System.nanoTime());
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
        if (copy.earliest().term() != term) {
            throw Waiting.unavailable("the catalog changed leader");
        }
        var admission = new Admission(copy, subject);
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
                throw new ClusterException(
                        ClusterException.Kind.UNCERTAIN,
                        "an earlier try may have taken effect; this one found: " + e.getMessage());
            }
            writer.accept(edit -> saveRefusal(edit, copy.id(), e));
            throw e;
        }
    }

    private void saveRefusal(Edit edit, String id, ClusterException cause) {
        var refusal = new RecentCall.Refusal(
                cause.kind(), Ascii.truncate(String.valueOf(cause.getMessage()), MESSAGE_LENGTH, "..."));
        history(edit).calls().replaceAll(call -> {
            if (!call.id().equals(id)) {
                return call;
            }
            edit.put(call.refused(refusal));
            return call.refused(refusal);
        });
    }

    private History history(Edit edit) {
        if (history == null) {
            List<RecentCall> inherited = RecentCall.in(edit.base());
            history = new History(new ArrayList<>(inherited), new Arrivals(inherited, heardNanos));
        }
        return history;
    }

    /** Whether one copy may act. An objection is told only once what it rests on has committed. */
    private final class Admission {
        private final String id;
        private final Subject subject;
        private final Arrival arrival;
        private final Arrival earliest;
        private final boolean lastTry;
        private @Nullable ClusterException objection;
        private boolean mayHaveActed;

        Admission(Copy copy, Subject subject) {
            this.subject = subject;
            id = copy.id();
            arrival = Arrival.of(System.nanoTime() - copy.ageNanos(), copy.request());
            earliest = new Arrival(copy.earliest().nanos(), arrival.request());
            lastTry = copy.tries() >= MOST_TRIES;
        }

        void decide(Edit edit) {
            if (edit.base().version() == 0) {
                throw Waiting.unavailable("the cluster is still being founded");
            }
            List<RecentCall> calls = history(edit).calls();
            List<RecentCall> rivals = calls.stream()
                    .filter(call -> call.subject().equals(subject.label()))
                    .toList();
            RecentCall known = rivals.stream()
                    .filter(call -> call.id().equals(id))
                    .findAny()
                    .orElse(null);
            if (known == null && !history(edit).arrivals().hasLater(subject.label(), earliest)) {
                begin(edit, calls);
            } else if (known == null && !lastTry && !history(edit).arrivals().hasLater(subject.label(), arrival)) {
                objection = Waiting.unavailable("the call was too slow on its way to show that it is the latest");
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
            history(edit).arrivals().add(subject.label(), arrival);
        }

        private ClusterException overtaken(String fate) {
            return new ClusterException(
                    ClusterException.Kind.UNCERTAIN,
                    "a later call about " + subject.label() + " has overtaken this one; " + fate);
        }
    }
}
