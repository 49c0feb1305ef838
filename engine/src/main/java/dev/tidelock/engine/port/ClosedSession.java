package dev.tidelock.engine.port;

import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Journal;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A session on a port that has been undeployed or removed. It changes nothing: it answers repeats from the outcomes that
 * are kept, and ends with {@link Problem#NO_SUCH_PORT} at the first request that needs the port itself.
 */
public final class ClosedSession implements Session {
    private final Context context;
    private final Caller caller;

    /** Null once it has ended. */
    private @Nullable Remains remains;

    public ClosedSession(
            Context context,
            @Nullable PartStore part,
            String port,
            Operation operation,
            String client,
            Opening opening,
            Caller caller) {
        this.context = context;
        this.caller = caller;
        Remains found = part == null ? null : Remains.find(part, port, operation, client);
        if (found == null || found.supersedes(opening)) {
            tellClosed();
        } else {
            remains = found;
            tell(listener -> listener.joined(found.generation()));
            tell(listener -> listener.opened(found.operation(), found.nextSeq(), found.done()));
        }
    }

    @Override
    public void put(long seq, Value value, long timeoutNanos) {
        repeat(Operation.PUT, seq, value);
    }

    @Override
    public void take(long seq, long timeoutNanos) {
        repeat(Operation.TAKE, seq, null);
    }

    @Override
    public void recall(long seq) {
        Effect.Use outcome = outcome(seq);
        if (outcome != null) {
            answer(seq, outcome);
        }
    }

    /** A later one is not saved, and does not keep the repeats that come with it from their answers. */
    @Override
    public void done(long seq) {
        if (remains != null && seq <= remains.done()) {
            tell(listener -> listener.doneSaved(seq));
        }
    }

    @Override
    public void forget() {
        end();
    }

    @Override
    public void close() {
        remains = null;
    }

    @Override
    public void detach() {
        close();
    }

    @Override
    public void identify(long ticket) {}

    @Override
    public void withdraw(long seq) {}

    @Override
    public void waited(long seq, long waitedNanos) {}

    @Override
    public void cancel() {}

    @Override
    public void unpin() {}

    private void repeat(Operation operation, long seq, @Nullable Value value) {
        if (remains != null && remains.operation() != operation) {
            end();
        }
        Effect.Use outcome = outcome(seq);
        if (outcome != null && outcome.fingerprint() != LiveEnd.fingerprint(value)) {
            tell(listener -> listener.rejected(seq, Problem.CONFLICT, "seq " + seq + " was used with another value"));
        } else if (outcome != null) {
            answer(seq, outcome);
        }
    }

    /** Null if there is none, which the caller has then been told. */
    private Effect.@Nullable Use outcome(long seq) {
        Remains kept = remains;
        if (kept == null || seq >= kept.nextSeq()) {
            end();
            return null;
        }
        if (seq <= kept.done()) {
            tell(listener -> listener.rejected(
                    seq, Problem.GONE, "seq " + seq + " is at or below the client's done, " + kept.done()));
            return null;
        }
        return kept.outcomes().apply(seq);
    }

    private void answer(long seq, Effect.Use outcome) {
        String refusal = outcome.refusal();
        if (refusal == null) {
            tell(listener ->
                    listener.completed(seq, outcome.step(), Journal.isNegotiated(outcome.step()), outcome.value()));
        } else {
            tell(listener -> listener.refused(seq, refusal));
        }
    }

    private void end() {
        if (remains != null) {
            remains = null;
            tellClosed();
        }
    }

    private void tellClosed() {
        tell(listener -> listener.failed(Problem.NO_SUCH_PORT, "the port is no longer deployed"));
    }

    private void tell(Consumer<Caller> message) {
        context.afterCommit(() -> message.accept(caller));
    }
}
