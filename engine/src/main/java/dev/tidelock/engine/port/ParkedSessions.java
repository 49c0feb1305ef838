package dev.tidelock.engine.port;

import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Timers;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One leader's sessions that have reached a new part before {@linkplain dev.tidelock.engine.Portion#CLIENTS its clients' state}.
 * Their calls are queued, and made as the part opens. So they follow what the old part saved, and precede the new part's first step.
 * A request cannot be saved yet, so the log names its client. If the request is lost, that client is {@linkplain AwaitedClients awaited}.
 */
public final class ParkedSessions {
    private static final long MOST_BYTES = 8 << 20;
    private static final int SESSION_BYTES = 1024;
    private static final int CALL_BYTES = 48;

    /** How long past its timeout a request may wait for its answer. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long LONGEST_TIMEOUT_NANOS = TimeUnit.DAYS.toNanos(1);

    public static final String SEEKING = "the port is still reading the names of its earlier clients";

    private final Context context;
    private final Set<Parked> parked = new LinkedHashSet<>();
    private long parkedBytes;

    public ParkedSessions(Context context) {
        this.context = context;
    }

    /** The opener makes the real session once this one is released. */
    public Session park(PartStore part, String port, String client, Caller caller, Supplier<Session> opener) {
        return park(new Parked(part, part.port(port).orElseThrow(), client, caller, opener, false));
    }

    /** Likewise at an open port that does not {@linkplain PortEnd#knows know} the name yet. Its requests are still on their way. */
    public Session park(PortEnd port, String client, Caller caller, Supplier<Session> opener) {
        Parked session = new Parked(port.region.part.store, port.store, client, caller, opener, true);
        port.seek(client, () -> {
            if (parked.contains(session)) {
                session.open();
            }
        });
        return park(session);
    }

    private Session park(Parked session) {
        parked.add(session);
        session.call(SESSION_BYTES, _ -> {});
        return session;
    }

    /** The deployment's part is about to open, and need not await the requests that are here. */
    public void beforeRelease(long deployment) {
        parked.stream().filter(session -> session.awaits(deployment)).forEach(Parked::eraseNote);
    }

    /** The deployment's part has opened, or has been removed. */
    public void release(long deployment) {
        parked.stream().filter(session -> session.awaits(deployment)).toList().forEach(Parked::open);
    }

    private final class Parked implements Session {
        private final long deployment;
        private final PartStore part;
        private final EndStore port;
        private final int clientHash;
        private final boolean seeksName;
        private final Caller caller;
        private final Supplier<Session> opener;
        private final List<Consumer<Session>> calls = new ArrayList<>();
        private final Chore noting = new Chore(context.sweeping::add, this::saveNote);
        private long bytes;
        private long lastSeq;
        private boolean closed;
        private long shortestTimeoutNanos = LONGEST_TIMEOUT_NANOS;
        private Timers.@Nullable Timer expiry;
        private @Nullable Session opened;

        Parked(
                PartStore part,
                EndStore port,
                String client,
                Caller caller,
                Supplier<Session> opener,
                boolean seeksName) {
            this.seeksName = seeksName;
            this.deployment = part.part().deployment();
            this.part = part;
            this.port = port;
            this.clientHash = AwaitedClients.hash(client);
            this.caller = caller;
            this.opener = opener;
        }

        boolean awaits(long opening) {
            return !seeksName && deployment == opening;
        }

        @Override
        public void put(long seq, Value value, long timeoutNanos) {
            if (opened != null) {
                opened.put(seq, value, timeoutNanos);
            } else {
                expireAfter(timeoutNanos);
                noteRequest(seq);
                call(value.heapBytes(), session -> session.put(seq, value, timeoutNanos));
            }
        }

        @Override
        public void putMisrouted(long seq, Value value, long timeoutNanos, Problem problem, String message) {
            if (opened == null) {
                expireAfter(timeoutNanos);
            }
            call(value.heapBytes(), session -> session.putMisrouted(seq, value, timeoutNanos, problem, message));
        }

        @Override
        public void take(long seq, long timeoutNanos) {
            if (opened != null) {
                opened.take(seq, timeoutNanos);
            } else {
                expireAfter(timeoutNanos);
                noteRequest(seq);
                call(0, session -> session.take(seq, timeoutNanos));
            }
        }

        @Override
        public void identify(long ticket) {
            call(0, session -> session.identify(ticket));
        }

        @Override
        public void sentAt(long nanos, boolean again) {
            call(0, session -> session.sentAt(nanos, again));
        }

        @Override
        public void withdraw(long seq) {
            call(0, session -> session.withdraw(seq));
        }

        @Override
        public void waited(long seq, long waitedNanos) {
            call(0, session -> session.waited(seq, waitedNanos));
        }

        @Override
        public void recall(long seq) {
            call(0, session -> session.recall(seq));
        }

        @Override
        public void done(long seq) {
            call(0, session -> session.done(seq));
        }

        @Override
        public void doneBefore(Operation asked, long seq) {
            call(0, session -> session.doneBefore(asked, seq));
        }

        @Override
        public void cancel() {
            call(0, Session::cancel);
        }

        @Override
        public void forget() {
            call(0, Session::forget);
        }

        @Override
        public void subscribe(List<Integer> partitions) {
            call(Long.BYTES * partitions.size(), session -> session.subscribe(partitions));
        }

        @Override
        public void authorize(Bearer bearer) {
            call(0, session -> session.authorize(bearer));
        }

        @Override
        public void beginStream() {
            call(0, Session::beginStream);
        }

        @Override
        public void checkIn() {
            call(0, Session::checkIn);
        }

        @Override
        public void leave() {
            call(0, Session::leave);
        }

        @Override
        public void stay() {
            call(0, Session::stay);
        }

        @Override
        public void awaitAfterClose() {
            call(0, Session::awaitAfterClose);
        }

        @Override
        public void requireSettled(long seq) {
            call(0, session -> session.requireSettled(seq));
        }

        @Override
        public void confirmRetries() {
            call(0, Session::confirmRetries);
        }

        @Override
        public void close() {
            closed = true;
            call(0, Session::close);
        }

        @Override
        public void detach() {
            closed = true;
            call(0, Session::detach);
        }

        private void call(int extraBytes, Consumer<Session> call) {
            if (opened != null) {
                call.accept(opened);
            } else if (parked.contains(this)) {
                calls.add(call);
                bytes += CALL_BYTES + extraBytes;
                parkedBytes += CALL_BYTES + extraBytes;
                // Large sessions give way early, so that a flood of puts leaves room for a take.
                if (parkedBytes + bytes > MOST_BYTES) {
                    saveNote();
                    turnAway();
                }
            }
        }

        private void noteRequest(long seq) {
            if (!seeksName && seq > lastSeq && part.savesAt(port.end().name())) {
                lastSeq = seq;
                noting.schedule();
            }
        }

        private void saveNote() {
            if (parked.contains(this)
                    && lastSeq > note()
                    && port.generations().notes().size() < Limits.CLIENTS_PER_PORT) {
                setNote(lastSeq);
            }
        }

        private void eraseNote() {
            if (!seeksName && note() != 0 && lastSeq >= note()) {
                setNote(0);
            }
        }

        private long note() {
            return port.generations().notes().parked(clientHash);
        }

        private void setNote(long seq) {
            context.journal.write(part, new Effect.Parked(port.index(), clientHash, seq, context.spelling()));
            context.hurryRecord();
        }

        private void expireAfter(long timeoutNanos) {
            if (timeoutNanos < shortestTimeoutNanos && parked.contains(this)) {
                shortestTimeoutNanos = timeoutNanos;
                cancelExpiry();
                expiry = context.timers.after(timeoutNanos + GRACE_NANOS, () -> {
                    eraseNote();
                    turnAway();
                });
            }
        }

        private void open() {
            Session session = opener.get();
            calls.forEach(call -> call.accept(session));
            opened = session;
            unpark();
        }

        /** None of its calls has been made, so its client repeats them. */
        private void turnAway() {
            unpark();
            context.afterCommit(() -> {
                if (!closed) {
                    caller.failed(Problem.NO_SUCH_PORT, seeksName ? SEEKING : ClientLane.BEING_CHANGED);
                }
            });
        }

        private void unpark() {
            parked.remove(this);
            parkedBytes -= bytes;
            calls.clear();
            cancelExpiry();
        }

        private void cancelExpiry() {
            if (expiry != null) {
                expiry.cancel();
            }
        }
    }
}
