package dev.tidelock.cluster.control.term;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.AdminCall;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.StaleVersionException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.RecentCall;
import dev.tidelock.cluster.catalog.Refusal;
import dev.tidelock.cluster.catalog.Subject;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.net.environment.Chance;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lets in operators' changes at the catalog's leader, for one term, so that no copy of a call acts after a later call.
 *
 * <p>A call is let in only if it names the present version of its {@link Subject}, and the edit that lets it in replaces that
 * version. Calls about one subject then work in that order. A repeat gets the answer that was saved, or else goes on with the
 * work, unless a later call has been let in.
 */
public final class Changes {
    private static final int MESSAGE_LENGTH = 500;

    /** Enough for the packed reply to a deploy with thousands of ports. The repeat of a larger one is worked out again. */
    private static final int REPLY_BYTES = 8 << 10;

    /**
     * A call on its way to the catalog's leader.
     *
     * @param id the same in all copies of the call, and in no other
     */
    public record Copy(String id, String ifVersion, ByteString request) {
        public static Copy of(Method<?, ?> method, AdminCall call, ByteString request) {
            // A request with neither an id nor a version may be meant anew each time.
            String id = call.id().isEmpty() && call.ifVersion().isEmpty() ? Chance.uuid() : call.id();
            Hasher digest = Hashing.sha256().newHasher();
            List.of(method.name(), id, call.ifVersion())
                    .forEach(text -> digest.putInt(text.length()).putString(text, UTF_8));
            request.asReadOnlyByteBufferList().forEach(digest::putBytes);
            return new Copy(digest.hash().toString().substring(0, 16), call.ifVersion(), request);
        }
    }

    /** The packed reply; or if the call named another version, null and the present one. */
    public record Answer(@Nullable ByteString reply, String present) {}

    private final Consumer<Consumer<Edit>> writer;
    private final Runnable confirmLead;

    /** By subject, the end of the work of the last copy that was let in. */
    private final Map<String, CompletableFuture<?>> lastTurns = new ConcurrentHashMap<>();

    private final Map<String, CompletableFuture<ByteString>> running = new ConcurrentHashMap<>();

    /** By id, oldest first. It is used only within edits, which take turns. */
    private @Nullable SequencedMap<String, RecentCall> recent;

    /** They are {@link CatalogWriter#update} and {@link CatalogWriter#confirm}. */
    public Changes(Consumer<Consumer<Edit>> writer, Runnable confirmLead) {
        this.writer = writer;
        this.confirmLead = confirmLead;
    }

    /** The method by which copies of such a request travel. */
    public static Method<Copy, Answer> carrying(Method<?, ?> method) {
        return new Method<>(method.name(), Copy.class, Answer.class);
    }

    /**
     * Gives the packed reply. Copies that come together share one run.
     *
     * @param atOnce what need not wait for earlier calls, since it ends what they wait for
     * @throws StaleVersionException if the copy names another version
     */
    public ByteString answer(Copy copy, Subject subject, Runnable atOnce, Function<Attempt, ?> work) {
        var mine = new CompletableFuture<ByteString>();
        CompletableFuture<ByteString> other = running.putIfAbsent(copy.id(), mine);
        if (other != null) {
            return Waiting.result(other);
        }
        try {
            ByteString reply = run(new Admission(copy, subject, mine), atOnce, work);
            mine.complete(reply);
            return reply;
        } catch (RuntimeException | Error e) {
            mine.completeExceptionally(e);
            throw e;
        } finally {
            running.remove(copy.id());
            lastTurns.computeIfPresent(subject.label(), (_, last) -> last.isDone() ? null : last);
        }
    }

    private ByteString run(Admission admission, Runnable atOnce, Function<Attempt, ?> work) {
        writer.accept(admission::decide);
        if (admission.objection instanceof StaleVersionException) {
            // The caller will make the call anew. A deposed leader does not know whether its successor has let this one
            // in.
            confirmLead.run();
        }
        if (admission.objection != null) {
            throw admission.objection;
        }
        if (admission.firstReply != null) {
            return admission.firstReply;
        }
        ByteString reply;
        try {
            atOnce.run();
            Waiting.result(admission.earlierCalls);
            reply = Codec.pack(work.apply(admission));
        } catch (ClusterException e) {
            if (e.kind() == ClusterException.Kind.UNAVAILABLE) {
                throw e;
            }
            if (admission.mayHaveActed) {
                throw new ClusterException(
                        ClusterException.Kind.UNCERTAIN,
                        "an earlier try may have taken effect; this one found: " + e.getMessage());
            }
            var refusal = new Refusal(e.kind(), Ascii.truncate(String.valueOf(e.getMessage()), MESSAGE_LENGTH, "..."));
            save(admission.copy.id(), call -> call.refused(refusal));
            throw e;
        }
        if (reply.size() <= REPLY_BYTES) {
            save(admission.copy.id(), call -> call.answered(reply));
        }
        return reply;
    }

    private void save(String id, UnaryOperator<RecentCall> ending) {
        writer.accept(edit -> amend(edit, id, ending));
    }

    private void amend(Edit edit, String id, UnaryOperator<RecentCall> change) {
        RecentCall changed = recent(edit).computeIfPresent(id, (_, call) -> change.apply(call));
        if (changed != null) {
            edit.put(changed);
        }
    }

    private SequencedMap<String, RecentCall> recent(Edit edit) {
        if (recent == null) {
            recent = new LinkedHashMap<>();
            for (RecentCall call : RecentCall.in(edit.base())) {
                recent.putLast(call.id(), call);
            }
        }
        return recent;
    }

    /** Whether one copy may act. An objection is told only once what it rests on has committed. */
    private final class Admission implements Attempt {
        private final Copy copy;
        private final Subject subject;
        private final CompletableFuture<?> ended;
        private CompletableFuture<?> earlierCalls = CompletableFuture.completedFuture(null);
        private @Nullable ClusterException objection;
        private @Nullable ByteString firstReply;
        private boolean mayHaveActed;
        private @Nullable List<String> earlierWork;

        Admission(Copy copy, Subject subject, CompletableFuture<?> ended) {
            this.copy = copy;
            this.subject = subject;
            this.ended = ended;
        }

        @Override
        public String callId() {
            return copy.id();
        }

        @Override
        public void noteWork(Edit edit, List<String> lines) {
            List<String> kept = Codec.write(lines).size() <= REPLY_BYTES
                    ? List.copyOf(lines)
                    : List.of(lines.size() + " lines, which were too many to keep for a repeat");
            amend(edit, copy.id(), call -> call.working(kept));
        }

        @Override
        public Optional<List<String>> earlierWork() {
            return Optional.ofNullable(earlierWork);
        }

        void decide(Edit edit) {
            Catalog catalog = edit.base();
            if (catalog.version() == 0) {
                throw Waiting.unavailable("the cluster is still being founded");
            }
            String present = subject.versionIn(catalog);
            RecentCall known = recent(edit).get(copy.id());
            if (known != null) {
                decideRepeat(known, catalog, present);
            } else if (copy.ifVersion().isEmpty()
                    ? subject.existsIn(catalog)
                    : !copy.ifVersion().equals(present)) {
                objection = new StaleVersionException(subject.label(), copy.ifVersion(), present);
            } else {
                begin(edit);
                takeTurn();
            }
        }

        private void decideRepeat(RecentCall known, Catalog catalog, String present) {
            if (known.reply() != null) {
                firstReply = known.reply();
            } else if (known.refusal() != null) {
                objection = known.refusal().exception();
            } else if (present.equals(known.id())) {
                mayHaveActed = subject.stamp().applyAsLong(catalog) > known.version();
                earlierWork = known.work();
                takeTurn();
            } else {
                objection = new ClusterException(
                        ClusterException.Kind.UNCERTAIN,
                        "a later call about " + subject.label()
                                + " has overtaken this one; it may have taken effect before that");
            }
        }

        private void begin(Edit edit) {
            SequencedMap<String, RecentCall> calls = recent(edit);
            long number = calls.isEmpty() ? 0 : calls.lastEntry().getValue().number() + 1;
            var call = new RecentCall(number, edit.version(), copy.id(), subject.label(), null, null, null);
            edit.put(call);
            edit.setVersion(subject, call.id());
            calls.putLast(call.id(), call);
            if (calls.size() > RecentCall.KEPT) {
                calls.pollFirstEntry();
            }
        }

        private void takeTurn() {
            earlierCalls = lastTurns.getOrDefault(subject.label(), earlierCalls);
            lastTurns.put(
                    subject.label(),
                    CompletableFuture.allOf(earlierCalls, ended).exceptionally(_ -> null));
        }
    }
}
