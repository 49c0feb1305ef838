package dev.tidelock.engine.port;

import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.OutcomeFormat;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Journal;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers one session's repeats and recalls of outcomes that lie on disk. The session puts it in front of its caller at the first
 * of those, so that nothing which it says later overtakes them. It reads no faster than the client takes its answers in.
 */
final class Repeats implements Caller {
    /** In place of a fingerprint, for a recall. A put's is odd, and a take's is 0. */
    static final long ANY_VALUE = 2;

    private static final int MOST_QUEUED = 4 * Limits.OPERATIONS_PER_CLIENT;
    private static final long CONGESTED_MILLIS = 5;
    private static final long RETRY_MILLIS = 100;

    // Of the items that are read at once from chunks that take turns.
    private static final int MOST_PICKED = 4096;
    private static final long MOST_PICKED_BYTES = 1 << 20;

    /** An item's size is known only as its chunk's mean, so this bounds the heap. */
    private static final int MOST_PICKED_CHUNKS = 16;

    /** What a session does about a repeat with another value. */
    interface Conflict {
        Conflict REJECT = (caller, seq) -> caller.rejected(seq, Problem.CONFLICT, Admission.otherValue(seq));

        void answer(Caller caller, long seq);

        /** The repeat had the same value. */
        default void noteNone() {}

        default Conflict orElse(Runnable accepted) {
            return new Conflict() {
                @Override
                public void answer(Caller caller, long seq) {
                    Conflict.this.answer(caller, seq);
                }

                @Override
                public void noteNone() {
                    accepted.run();
                }
            };
        }
    }

    private final Context context;
    private final Session session;
    private final Caller caller;

    /** Each returns whether it has been told in full. If not, it has arranged for {@link #tellQueued}. */
    private final Deque<BooleanSupplier> queue = new ArrayDeque<>();

    /** The latest run, while it waits for the open record and the session has said nothing since. */
    private @Nullable Run gathering;

    private boolean ending;
    private boolean closed;

    Repeats(Context context, Session session, Caller caller) {
        this.session = session;
        this.context = context;
        this.caller = caller;
    }

    static boolean matches(Effect.Use outcome, long fingerprint) {
        return fingerprint == ANY_VALUE || fingerprint == outcome.fingerprint();
    }

    static void tell(Caller caller, long seq, Effect.Use outcome) {
        String refusal = outcome.refusal();
        if (refusal == null) {
            caller.completed(seq, outcome.step(), Journal.isNegotiated(outcome.step()), outcome.value());
        } else {
            caller.refused(seq, refusal);
        }
    }

    /** Answers with a settled outcome, once all that the engine has done so far is committed. */
    void add(Ledger ledger, long seq, long fingerprint, Conflict conflict) {
        Run last = gathering;
        if (last != null
                && last.record == context.openRecord()
                && last.lastSeq + 1 == seq
                && last.fingerprint == fingerprint) {
            last.lastSeq = seq;
        } else {
            Run run = new Run(ledger, seq, fingerprint, conflict);
            gathering = run;
            context.afterCommit(() -> enqueue(run));
        }
    }

    /** The session has something else to say, which later repeats must follow. */
    void endRun() {
        gathering = null;
    }

    /** The caller is to hear nothing more. */
    void close() {
        closed = true;
        queue.clear();
    }

    @Override
    public void unlogged() {
        caller.unlogged();
    }

    @Override
    public boolean isCongested() {
        return !queue.isEmpty() || caller.isCongested();
    }

    @Override
    public void joined(long generation) {
        pass(listener -> listener.joined(generation));
    }

    @Override
    public void savesRequests() {
        pass(Caller::savesRequests);
    }

    @Override
    public void hasEarlierNumbers() {
        pass(Caller::hasEarlierNumbers);
    }

    @Override
    public void subscribes(boolean already, List<Integer> partitions) {
        pass(listener -> listener.subscribes(already, partitions));
    }

    @Override
    public void subscribed() {
        pass(Caller::subscribed);
    }

    @Override
    public void savedThrough(long seq) {
        pass(listener -> listener.savedThrough(seq));
    }

    @Override
    public void outdated(long current) {
        pass(listener -> listener.outdated(current));
    }

    @Override
    public void sought(long offset) {
        pass(listener -> listener.sought(offset));
    }

    @Override
    public void erased(long nextSeq) {
        pass(listener -> listener.erased(nextSeq));
    }

    @Override
    public void opened(Operation operation, long nextSeq, long done) {
        pass(listener -> listener.opened(operation, nextSeq, done));
    }

    @Override
    public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {
        pass(listener -> listener.completed(seq, step, negotiated, value));
    }

    @Override
    public void refused(long seq, String reason) {
        pass(listener -> listener.refused(seq, reason));
    }

    @Override
    public void unknown(long seq, String reason) {
        pass(listener -> listener.unknown(seq, reason));
    }

    @Override
    public void rejected(long seq, Problem problem, String message) {
        pass(listener -> listener.rejected(seq, problem, message));
    }

    @Override
    public void doneSaved(long seq) {
        pass(listener -> listener.doneSaved(seq));
    }

    @Override
    public void failed(Problem problem, String message) {
        ending = true;
        pass(listener -> {
            close();
            listener.failed(problem, message);
        });
    }

    private void pass(Consumer<Caller> message) {
        enqueue(() -> {
            message.accept(caller);
            return true;
        });
    }

    private void enqueue(BooleanSupplier message) {
        if (queue.size() >= MOST_QUEUED) {
            session.detach();
            caller.failed(
                    Problem.TOO_MANY, "over " + MOST_QUEUED + " answers wait for outcomes to be read from the disk");
        } else if (!closed) {
            queue.add(message);
            if (queue.size() == 1) {
                tellQueued();
            }
        }
    }

    private void tellQueued() {
        while (!queue.isEmpty() && queue.element().getAsBoolean()) {
            queue.poll();
        }
    }

    /** Consecutive outcomes of one ledger, asked for in the same way. */
    private final class Run implements BooleanSupplier {
        final long record = context.openRecord();
        final long fingerprint;
        long lastSeq;

        private final Ledger ledger;
        private final Conflict conflict;
        private long seq;
        private boolean readFailed;

        /** Those from {@link #seq} on that have been looked up. While it waits it keeps only the first, so that each read is progress. */
        private List<Effect> found = List.of();

        /** Empty except while a read is being answered. */
        private Map<ChunkIo.Place, Value> picked = Map.of();

        Run(Ledger ledger, long seq, long fingerprint, Conflict conflict) {
            this.ledger = ledger;
            this.seq = seq;
            this.lastSeq = seq;
            this.fingerprint = fingerprint;
            this.conflict = conflict;
        }

        /** A session that has ended gives up at a failed read, since its part may have left with the files. */
        @Override
        public boolean getAsBoolean() {
            while (seq <= lastSeq && !(ending && readFailed)) {
                if (seq <= ledger.done()) {
                    found = List.of();
                    caller.rejected(seq, Problem.GONE, Admission.gone(ledger.done(), seq));
                    seq++;
                } else if (!lookUp() || !tellFound()) {
                    return false;
                }
            }
            return true;
        }

        private boolean lookUp() {
            if (found.isEmpty()) {
                Effect kept = ledger.find(seq);
                if (kept instanceof Effect.AppendOutcomes run) {
                    List<Value> items = itemsOf(run.outcomes().chunk());
                    found = items == null
                            ? List.of()
                            : OutcomeFormat.unpack(run.outcomes(), items)
                                    .subList(run.skip(), run.outcomes().count());
                } else {
                    found = List.of(kept);
                }
            }
            return !found.isEmpty();
        }

        private boolean tellFound() {
            List<Effect> due = found.subList(0, (int) Math.min(found.size(), lastSeq - seq + 1));
            for (int next = 0; next < due.size(); next++) {
                if (due.get(next) instanceof Effect.TakeSealed take) {
                    List<Value> items = context.chunks.get(take.chunk());
                    Value item = items == null ? picked.get(placeOf(take)) : items.get(take.index());
                    if (item == null) {
                        List<Effect> rest = due.subList(next, due.size());
                        found = List.of(take);
                        read(failed -> readItems(placesAhead(rest), failed));
                        return false;
                    }
                    answer(new Effect.Use(0, 0, take.step(), 0, item, null));
                } else {
                    answer((Effect.Use) due.get(next));
                }
            }
            found = List.of();
            return true;
        }

        private static ChunkIo.Place placeOf(Effect.TakeSealed take) {
            return new ChunkIo.Place(take.chunk(), take.index());
        }

        /** Of the next items, as far as {@code known}, which begins at {@link #seq}, and the heap tell. */
        private List<ChunkIo.Place> placesAhead(List<Effect> known) {
            List<ChunkIo.Place> places = new ArrayList<>();
            long bytes = 0;
            Set<Chunk> chunks = new HashSet<>();
            for (int ahead = 0; ahead < MOST_PICKED && seq + ahead <= lastSeq && bytes < MOST_PICKED_BYTES; ahead++) {
                Effect outcome = ahead < known.size() ? known.get(ahead) : ledger.find(seq + ahead);
                if (outcome instanceof Effect.AppendOutcomes) {
                    break;
                }
                if (outcome instanceof Effect.TakeSealed take) {
                    if (chunks.add(take.chunk()) && chunks.size() > MOST_PICKED_CHUNKS) {
                        break;
                    }
                    places.add(placeOf(take));
                    bytes += take.chunk().itemBytes() / take.chunk().count();
                }
            }
            return places;
        }

        /** Takes from merged backlogs return to a chunk after others, which would have pushed it out of the cache. */
        private void readItems(List<ChunkIo.Place> places, Runnable failed) {
            Chunk first = places.getFirst().chunk();
            if (places.stream()
                            .dropWhile(place -> place.chunk().equals(first))
                            .map(ChunkIo.Place::chunk)
                            .distinct()
                            .count()
                    < 2) {
                context.chunks.load(first, Repeats.this::tellQueued, failed);
                return;
            }
            context.chunks.pick(
                    places,
                    items -> {
                        picked = items;
                        tellQueued();
                        picked = Map.of();
                    },
                    failed);
        }

        private void answer(Effect.Use outcome) {
            if (matches(outcome, fingerprint)) {
                conflict.noteNone();
                tell(caller, seq++, outcome);
            } else {
                conflict.answer(caller, seq++);
            }
        }

        /** Null if they are not at hand, and then it is asked again. */
        private @Nullable List<Value> itemsOf(Chunk chunk) {
            List<Value> items = context.chunks.get(chunk);
            if (items == null) {
                read(failed -> context.chunks.load(chunk, Repeats.this::tellQueued, failed));
            }
            return items;
        }

        /** @param start is given what to run if the read fails */
        private void read(Consumer<Runnable> start) {
            if (caller.isCongested()) {
                context.timers.afterMillis(CONGESTED_MILLIS).accept(Repeats.this::tellQueued);
                return;
            }
            readFailed = false;
            start.accept(() -> {
                readFailed = true;
                context.timers.afterMillis(RETRY_MILLIS).accept(Repeats.this::tellQueued);
            });
        }
    }
}
