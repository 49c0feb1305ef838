package dev.tidelock.engine.port;

import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A session on a port that has been undeployed or removed. It changes nothing: it answers repeats from the outcomes that
 * are kept, and ends with {@link Problem#NO_SUCH_PORT} at the first request that needs the port itself.
 */
public final class ClosedSession implements Session {
    private final Context context;
    private final Repeats caller;

    /** Null once it has ended. */
    private @Nullable Remains remains;

    /** The calls that wait while the disk is asked about the name. Null afterwards. */
    private @Nullable List<Runnable> early = new ArrayList<>(0);

    public ClosedSession(
            Context context,
            @Nullable PartStore part,
            String port,
            Operation operation,
            String client,
            Opening opening,
            Caller caller) {
        this.context = context;
        this.caller = new Repeats(context, this, caller);
        if (part == null) {
            open(null, opening);
        } else {
            Remains.seek(context, part, port, operation, client, found -> open(found, opening), this::giveUp);
        }
    }

    private void giveUp() {
        early = null;
        tell(listener ->
                listener.failed(Problem.HALTED, "what the port keeps of its clients cannot be read from disk now"));
    }

    private void open(@Nullable Remains found, Opening opening) {
        List<Runnable> calls = early;
        if (calls == null) {
            return;
        }
        early = null;
        if (found == null || found.supersedes(opening) || opening.seek() != null) {
            tellClosed();
        } else if (found.tenancy() != null && !found.tenancy().admits(opening.tenant(), opening.owner())) {
            tell(listener -> listener.failed(Problem.FORBIDDEN, Effect.Tenancy.REFUSAL));
        } else {
            remains = found;
            tell(listener -> listener.joined(found.generation()));
            tell(listener -> listener.opened(
                    found.operation(), found.ledger().nextSeq(), found.ledger().done()));
        }
        calls.forEach(Runnable::run);
    }

    /** Returns false, and does nothing, once the session has opened. */
    private boolean putOff(Runnable call) {
        return early != null && early.add(call);
    }

    @Override
    public void put(long seq, Value value, long timeoutNanos) {
        repeat(Operation.PUT, seq, value);
    }

    @Override
    public void putMisrouted(long seq, Value value, long timeoutNanos, Problem problem, String message) {
        put(seq, value, timeoutNanos);
    }

    @Override
    public void take(long seq, long timeoutNanos) {
        repeat(Operation.TAKE, seq, null);
    }

    @Override
    public void recall(long seq) {
        if (!putOff(() -> recall(seq))) {
            answer(seq, Repeats.ANY_VALUE);
        }
    }

    /** A later one is not saved, and does not keep the repeats that come with it from their answers. */
    @Override
    public void done(long seq) {
        if (!putOff(() -> done(seq))
                && remains != null
                && seq <= remains.ledger().done()) {
            tell(listener -> listener.doneSaved(seq));
        }
    }

    @Override
    public void forget() {
        if (!putOff(this::forget)) {
            end();
        }
    }

    @Override
    public void close() {
        early = null;
        remains = null;
        caller.close();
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
    public void leave() {}

    private void repeat(Operation operation, long seq, @Nullable Value value) {
        if (putOff(() -> repeat(operation, seq, value))) {
            return;
        }
        if (remains != null && remains.operation() != operation) {
            end();
        }
        answer(seq, LiveEnd.fingerprint(value));
    }

    private void answer(long seq, long fingerprint) {
        if (remains == null || seq >= remains.ledger().nextSeq()) {
            end();
        } else {
            caller.add(remains.ledger(), seq, fingerprint, Repeats.Conflict.REJECT);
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
        caller.endRun();
        context.afterCommit(() -> message.accept(caller));
    }
}
