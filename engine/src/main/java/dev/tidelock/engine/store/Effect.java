package dev.tidelock.engine.store;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Tenant;
import dev.tidelock.model.End;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change to a shard's durable state. The log, snapshots and stocks are all lists of these.
 *
 * <p>Effects apply to the part last selected or installed. An {@code end} is numbered through the part's fragments in
 * order, and a {@code lane} numbers a client within its port.
 */
public sealed interface Effect {
    /** The files that it brings into a state without making them, so that a copy must have got them by another way. */
    default List<Chunk> chunks() {
        return List.of();
    }

    record Select(long deployment) implements Effect {}

    /** Adds and selects a part whose ends are all empty. {@code json} is {@code part} as it is stored. */
    record Install(Part part, ByteString json) implements Effect {}

    record Enter(Stage stage) implements Effect {}

    record Remove() implements Effect {}

    /**
     * Says where one of the connector's parts is, which may be this one. Without it, a part is on its origin.
     *
     * @param origin the shard on which it was deployed
     * @param moves how many moves took it to {@code shard}
     * @param other the shard at the other end of a move that is under way, or else {@code shard}
     */
    record Locate(int origin, int moves, int shard, int other) implements Effect {}

    /**
     * Keeps the stock of a port that this deployment no longer has. From level 4 on, it may replace the one that is kept.
     *
     * @param chunks those that the packed effects list
     */
    record Orphan(End.Kind kind, String name, long items, Value packed, List<Chunk> chunks) implements Effect {
        public Orphan(End.Kind kind, String name, long items, ByteString state, List<Chunk> chunks) {
            this(kind, name, items, new Value(state, true), chunks);
        }

        /** It may have to be read from the {@link dev.tidelock.engine.SpillSpace}. */
        public ByteString state() {
            return packed.bytes();
        }
    }

    /**
     * Only release 0.3 wrote it, for the oldest outcomes of a part that had ended. Each copy makes a chunk of it.
     *
     * @param packed a record of their {@link Use}s
     */
    record Bundle(int end, int lane, long firstSeq, long lastSeq, long items, long heapBytes, Value packed)
            implements Effect {}

    /** Step numbers below {@code limit} may have been given out. */
    record ReserveSteps(long limit) implements Effect {}

    /** An engine's term is its log's plus {@code count}, since a restored state names the terms of another log. */
    record SkipTerms(long count) implements Effect {}

    /** The part has decided so many steps in all, on this shard and those that it has moved from. */
    record Steps(long count) implements Effect {}

    /** Gives a part the {@link Part#savingPorts} that it was installed without. */
    record SaveAt(List<String> ports) implements Effect {}

    /** A paused part saves requests at these ports too, for its successor, until it runs again. It needs level 3. */
    record SaveForSuccessor(List<String> ports) implements Effect {}

    /** Only release 0.3 wrote it, for a wait at the end of a change. It changes nothing. */
    record Returns(boolean awaited) implements Effect {}

    record AddClient(int end, int lane, String name, long done) implements Effect {}

    record ForgetClient(int end, int lane) implements Effect {}

    /** The client's requests count only if they are of this generation. A ledger with {@code pins} stays though it is blank. */
    record Generation(int end, int lane, long generation, long pins) implements Effect {}

    /** Remembers a generation for which no ledger stands. {@code key} is a hash, and only the latest keys are kept. */
    record Tombstone(int end, long key, long generation) implements Effect {}

    /** The client has asked to be erased once it is gone. */
    record Ephemeral(int end, int lane) implements Effect {}

    /**
     * The throwaway name is that {@link Tenant}'s. It needs level 4.
     *
     * @param session the {@linkplain dev.tidelock.engine.Opening#owner owner} that opened it, which may go on with any token; or 0
     */
    record Tenancy(int end, int lane, long tenant, long session) implements Effect {
        public static final String REFUSAL = "the throwaway name is in use with another service's token";

        public boolean admits(Tenant opener, long openersSession) {
            return !opener.isConfined() || opener.id() == tenant || (session != 0 && session == openersSession);
        }
    }

    /** The client settled operations here before its connector got another count of partitions, or another key. */
    record EarlierNumbers(int end, int lane) implements Effect {}

    /** An ephemeral writer was erased with that next seq. {@code key} is a hash, and only the latest keys are kept. */
    record Expiry(int end, long key, long nextSeq) implements Effect {}

    /** Drops all but so many of a port's latest {@link Expiry}s. */
    record KeepExpiries(int end, int count, Spelling spelling) implements Effect {}

    /** A number that a port keeps of a client. It is never negative, and 0 erases it. */
    sealed interface Note extends Effect {}

    /** The client is expected back. {@code lastSeq} is the last that it had asked for, or else 1. */
    record Awaited(int end, int lane, long lastSeq, Spelling spelling) implements Note {}

    /** The last seq that a client has asked for before it could have a lane. The hash is of its name. */
    record Parked(int end, int clientHash, long lastSeq, Spelling spelling) implements Note {}

    /** Only earlier releases write it. */
    record OldNote(int end, int lane, Kind kind, long value) implements Note {
        public enum Kind {
            // Of the token under which the client last had a request saved at level 1.
            TOKEN,
            TOKEN_EXPIRY,
            /** A digest of the saved requests for which that token was noted. */
            TOKEN_REQUESTS,
            /** Only release 0.5.0 reads it, which may lead again. */
            REDIALLING
        }
    }

    /** Sets a page of a port's {@link FormerNames}. Bytes that {@code bits} lacks are 0. An exact one needs level 2. */
    record NamesPage(int end, long number, long keys, boolean exact, ByteString bits) implements Effect {}

    /**
     * Adds a loose row to a port's {@link RetiredNames}: all that is left of a name without a ledger. Only from level 3 on.
     *
     * @param era the port's {@link Era} when the row was written; 0 before its first
     * @param earlierNumbers see {@link EarlierNumbers}
     */
    record Retire(int end, String name, long done, long generation, long pins, long era, boolean earlierNumbers)
            implements Effect {}

    /** Ends the generations in all of a port's rows so far. Each of those names is in this generation from now on. */
    record Era(int end, long generation) implements Effect {}

    /**
     * Adds the latest run to a node of a port's {@link RetiredNames}.
     *
     * @param rows from which each copy writes the chunk. Without them, the file must come by another way.
     */
    record NamesRun(
            int end, long node, Chunk chunk, @Nullable Value rows) implements Effect {
        @Override
        public List<Chunk> chunks() {
            return rows == null ? List.of(chunk) : List.of();
        }
    }

    /** Drops a node's oldest runs, or the oldest {@linkplain RetiredNames#LOOSE loose} rows, which other runs have now. */
    record DropNames(int end, long node, int count) implements Effect {}

    record Done(int end, int lane, long seq) implements Effect {}

    /** Rounds that this log never had have settled the client's takes up to that one, and it is done with them all. */
    record SkipTakes(int end, int lane, long seq) implements Effect {}

    /** Saves a client's requests from {@code firstSeq} to {@code lastSeq}, in place of any that were saved there. */
    record Await(int end, int lane, long firstSeq, long lastSeq, Terms terms) implements Effect {}

    /**
     * What is saved of a request.
     *
     * @param timeoutNanos {@link Long#MAX_VALUE} for none
     * @param ticket of the last to ask for it
     * @param value of a put
     * @param bearer of the last to ask for it, from level 2 on. Without it, the client's {@link OldNote.Kind#TOKEN} counts.
     * @param stays whether no close withdraws it, from level 3 on
     * @param confirms whether the last to ask for it confirms the retries of jobs, from level 3 on
     */
    record Terms(
            long timeoutNanos,
            long ticket,
            @Nullable Value value,
            @Nullable Bearer bearer,
            boolean stays,
            boolean confirms) {
        Terms(long timeoutNanos, long ticket, @Nullable Value value) {
            this(timeoutNanos, ticket, value, null);
        }

        public Terms(long timeoutNanos, long ticket, @Nullable Value value, @Nullable Bearer bearer) {
            this(timeoutNanos, ticket, value, bearer, false, false);
        }
    }

    /**
     * The client's saved request {@code seq}, while it is the first, has had its place in the queue since that logical time.
     *
     * @param onArrival whether it is known to have got the place when it arrived, and not when its predecessor was served
     */
    record Since(int end, int lane, long seq, long timeNanos, boolean onArrival) implements Effect {}

    /** The connector's logical time when the part closed its ports. */
    record Time(long nanos) implements Effect {}

    /** The time of day of the steps that follow, and the least for later ones. Only from level 3 on. */
    record TimeOfDay(long epochMillis) implements Effect {}

    /** Those saved requests no longer wait. One that is settled needs no withdrawal. */
    record Withdraw(int end, int lane, long firstSeq, long lastSeq) implements Effect {}

    /**
     * A step's effect on one end: it settles a client's next operation, adds to or takes from a buffer, or sets a
     * cell. At a port it is also the outcome that is kept.
     *
     * @param fingerprint of a put's value, to tell a repeat from a conflict
     * @param value what a take, a buffer or a cell gets
     * @param refusal if not null, the operation was refused for this reason
     */
    record Use(
            int end,
            int lane,
            long step,
            long fingerprint,
            @Nullable Value value,
            @Nullable String refusal) implements Effect {
        public Use withValue(@Nullable Value other) {
            return new Use(end, lane, step, fingerprint, other, refusal);
        }
    }

    /**
     * Evenly spaced steps, each of which passes one source's next item unchanged to the same sinks. It means the same as its {@link #uses}.
     *
     * @param stride 1 if the steps are consecutive, and otherwise the number of clients that took turns
     * @param source null if it is on another shard, or in another effect
     * @param fingerprints of each step's item if the source is a port, and otherwise empty
     * @param items of each step, or empty if there are no sinks
     */
    record Run(
            long firstStep,
            int count,
            int stride,
            @Nullable Leg source,
            List<Leg> sinks,
            ImmutableLongArray fingerprints,
            List<Value> items)
            implements Effect {
        public long step(int place) {
            return step(firstStep, stride * place);
        }

        /** The lowest bit of a step's id is no part of its number. */
        public static long step(long firstStep, int place) {
            return firstStep + 2L * place;
        }

        /** The source, if there is one, and then the sinks. */
        public List<Leg> legs() {
            return source == null ? sinks : Lists.asList(source, sinks.toArray(Leg[]::new));
        }

        /** Step by step, in the order of the {@link #legs}. It makes the objects that a run is there to avoid. */
        public List<Use> uses() {
            List<Use> uses = new ArrayList<>();
            for (int place = 0; place < count; place++) {
                long fingerprint = fingerprints.isEmpty() ? 0 : fingerprints.get(place);
                if (source != null) {
                    uses.add(new Use(source.end(), source.lane(), step(place), fingerprint, null, null));
                }
                for (Leg sink : sinks) {
                    uses.add(new Use(sink.end(), sink.lane(), step(place), 0, items.get(place), null));
                }
            }
            return uses;
        }
    }

    /** A lane of which each step of a {@link Run} uses the next position. */
    record Leg(int end, int lane) {}

    /** As a take's {@link Use}, with the item at that index of a chunk. So a backlog is not logged again as it drains. */
    record TakeSealed(int end, int lane, long step, Chunk chunk, int index) implements Effect {
        @Override
        public List<Chunk> chunks() {
            return List.of(chunk);
        }
    }

    /**
     * Takes, in consecutive steps, of the items from that index on at the end {@code queue}, which keeps them. Each copy has
     * those items or their chunks, so however many clients take an item, it is logged once. It needs level 3.
     */
    record TakeQueued(int end, int lane, long firstStep, int queue, long firstIndex, int count) implements Effect {}

    /** A client's oldest {@code count} loose outcomes become this chunk, which each copy writes from its own memory. */
    record SealOutcomes(int end, int lane, int count, Chunk chunk) implements Effect {}

    /**
     * As {@link SealOutcomes}, but some outcomes refer to their items, so that other clients' can too. It needs level 4.
     *
     * @param newItems the one among the references' chunks that the part does not list yet, which each copy also writes from its own memory
     */
    record SealShared(
            int end,
            int lane,
            int count,
            Chunk chunk,
            List<SealedItems> references,
            @Nullable Chunk newItems) implements Effect {}

    /** Settles a client's next operations with these outcomes, leaving out the first {@code skip}. */
    record AppendOutcomes(int end, int lane, OutcomeChunk outcomes, int skip) implements Effect {
        @Override
        public List<Chunk> chunks() {
            return outcomes.chunks();
        }
    }

    /** Empties a buffer; its next item will have the number {@code index}. */
    record Restart(int end, long index) implements Effect {}

    /** Adds an item to a buffer other than by a step. */
    record Append(int end, Value value) implements Effect {}

    /** The items of a buffer's tail from {@code first} on become this chunk, which each copy writes from its own memory. */
    record Seal(int end, long first, Chunk chunk) implements Effect {}

    /** Makes the items of some of a buffer's chunks loose again, so that a {@link Seal} can make one chunk of them. */
    record Unseal(int end, long first, List<Value> items) implements Effect {}

    /** Adds {@code count} of a chunk's items to a buffer, leaving out the first {@code skip}. The file must come by another way. */
    record AppendChunk(int end, Chunk chunk, int skip, int count) implements Effect {
        @Override
        public List<Chunk> chunks() {
            return List.of(chunk);
        }
    }

    /** A buffer's undated items, but for the last {@code newer}, began to come at this time by their leader's clock. */
    record Stamp(int end, long newer, long epochMillis) implements Effect {}

    /** A change to the table of the {@link KeyedStore} whose face is {@code end}. */
    sealed interface OnTable extends Effect {
        int end();
    }

    /** Adds or replaces a row. It keeps the first {@code keptItems} items of the one that it replaces, and gets its own after those. */
    record Row(int end, TableRow row, int keptItems) implements OnTable {}

    /** Moves those of a row's items that are in the heap to the private queue. */
    record PageOut(int end, long id) implements OnTable {}

    record DropRow(int end, long id) implements OnTable {}

    record DropRows(int end) implements OnTable {}

    /** Adds to {@link KeyedStore#arrivals}. */
    record Arrival(int end, int input) implements OnTable {}

    /** Drops all arrivals but the newest {@code kept}. */
    record DropArrivals(int end, int kept) implements OnTable {}

    /** Where the queues of the other inputs ended at the step that brought the cancel with that index. It goes with that cancel. */
    record CancelMark(int end, long index, List<Long> inletEnds) implements OnTable {}

    /**
     * Sets a table's clock and counts.
     *
     * @param surplus how many more things the buffer holds than its queues do
     * @param cursor has the meaning that the buffer's kind gives it
     */
    record Tally(int end, long timeNanos, long surplus, long cursor) implements OnTable {}

    /**
     * Says how far a table's clock has fallen behind since each of some times on it. The clock cannot catch up, or younger waits would
     * end early. This holds only from its leader's first {@link Tally} on, which follows in the same record. It needs level 2.
     */
    record Arrears(int end, ImmutableSortedMap<Long, Long> nanos) implements OnTable {}

    /** A take that confirms its retries has come to that port, which the work of this jobs can get to. Only from level 3 on. */
    record ConfirmingPort(int end, String port) implements OnTable {}

    /** The groups that wait at this join's {@code late} have so many items besides their first. Only from level 3 on. */
    record LateItems(int end, long further) implements OnTable {}

    /** Replaces a pool's {@link dev.tidelock.automaton.match.KnownMisfits}. It needs level 4. */
    record Misfits(int end, long belowRow, ByteString digests) implements OnTable {}

    /** A change to one of the table's {@link KeyQueues}. Only from level 3 on. */
    sealed interface OnQueue extends OnTable {
        long queue();
    }

    /** Adds an empty queue. Its first entry follows in the same record. */
    record OpenQueue(int end, long queue, String key) implements OnQueue {}

    record Enqueue(int end, long queue, long tag, Value item) implements OnQueue {}

    /** Drops its first so many entries, and with the last of them the queue. */
    record Dequeue(int end, long queue, long count) implements OnQueue {}

    /** Moves its oldest so many loose entries to the private queue, as a new extent. */
    record PageQueue(int end, long queue, int count) implements OnQueue {}

    /** Adds entries that lie in the private queue already, just below {@code endIndex}. {@code tag} is at most the first one's. */
    record AddExtent(int end, long queue, long endIndex, int count, int bytes, long tag) implements OnQueue {}

    /** Makes one extent of so many, from the one that ends at that index on. Their entries have just been added to the private queue again. */
    record JoinExtents(int end, long queue, long firstEndIndex, int extents, int bytes) implements OnQueue {}

    /** A change to the {@link LogStore} of the log whose face is {@code end}. All need level 3. */
    sealed interface OnLog extends OnTable {}

    /**
     * Makes the client a subscriber, or replaces all that it was.
     *
     * @param offset of the next item that it gets or passes over
     * @param holds whether the log keeps its items for it
     * @param since its {@link #foreignThrough}, negated. Release 0.6.0 ignores that, and wrote positive times, which are ignored now.
     * @param where it passes over the items that fail this test; empty for none
     */
    record Subscribe(int end, String client, long offset, boolean holds, long since, String where) implements OnLog {
        /** The last seq that the client had settled when it became a subscriber, or 0 if that is not known. */
        public long foreignThrough() {
            return Math.max(0, -since);
        }

        Subscribe at(int face, long next) {
            return new Subscribe(face, client, next, holds, since, where);
        }

        Subscribe filteredBy(String test) {
            return new Subscribe(end, client, offset, holds, since, test);
        }
    }

    /** The subscriber has said that it is one at these partitions, which are the bits of a {@link java.util.BitSet}. */
    record SubscribedAt(int end, String client, ByteString partitions) implements OnLog {}

    /** Moves a subscriber's cursor forward. */
    record Advance(int end, String client, long offset) implements OnLog {}

    record Unsubscribe(int end, String client) implements OnLog {}

    /** When the last item came that a log has dropped, and its newest. Each is {@link LogStore#NEVER} if there is none. */
    record LogTimes(int end, long droppedMillis, long newestMillis) implements OnLog {}

    /** The items before that offset had times that lay far ahead. From it on, times begin again at this one. It needs level 4. */
    record LogGoesBack(int end, long offset, long epochMillis) implements OnLog {}

    /** A change to the part's {@link HistoryStore}. All need level 3. */
    sealed interface OnHistory extends Effect {}

    /** Adds to the history's tail. */
    record RecordSteps(List<Value> items) implements OnHistory {}

    /** The tail's first items become this block's chunk, which each copy writes from its own memory. */
    record SealSteps(HistoryBlock block) implements OnHistory {}

    /** Adds a block whose files must come by another way. */
    record AddBlock(HistoryBlock block) implements OnHistory {
        @Override
        public List<Chunk> chunks() {
            return block.chunks();
        }
    }

    /** So many blocks from that place on become this one. Each copy writes its chunk from the items. It needs level 4. */
    record JoinBlocks(int first, int count, HistoryBlock block, List<Value> items) implements OnHistory {}

    /** The first loose indexes become this chunk, which each copy writes from its own memory. */
    record SealIndexes(Chunk chunk) implements OnHistory {}

    /**
     * How much time the history's leaders have measured.
     *
     * @param keepMillis how long the steps in its tail are to be kept, if the part has no setting for that
     */
    record HistoryClock(long nanos, long keepMillis) implements OnHistory {}

    /** Gives all steps of a part that has ended another time to stay. */
    record KeepSteps(long millis) implements OnHistory {}

    /** Drops the blocks that are due by that clock. */
    record ExpireSteps() implements OnHistory {}

    /** Drops so many of the tail's first items, and the blocks' steps before that {@linkplain HistoryBlock.Bounds time}. */
    record TrimSteps(long time, int tailItems) implements OnHistory {}

    /** The items below {@code index} have gone on: to the other half of a split buffer, or within a keyed one. */
    record Delivered(int end, long index) implements Effect {}

    /**
     * What the writing half of a split buffer knows of the reading half.
     *
     * @param limit that half has places for the items below this index
     * @param unsentFrom no item from this index on has been sent, unless it is {@link #UNMARKED}
     * @param offset that half's number for an item, less this one's. Only a rollback makes it other than 0.
     */
    record Credit(int end, long limit, long unsentFrom, long offset) implements Effect {
        public static final long UNMARKED = -1;
    }

    /**
     * The {@linkplain dev.tidelock.engine.part.Revisions revisions} that this part and a neighbour have reached with each other.
     *
     * @param theirRecovery the neighbour's {@linkplain dev.tidelock.engine.Host#recovery recovery} when it told its revision
     */
    record Revision(int neighbour, long own, long theirs, long theirRecovery) implements Effect {}

    /** The {@linkplain dev.tidelock.engine.Host#recovery recovery} under which a split buffer's other half last spoke of its items. */
    record PeerRecovery(int end, long recovery) implements Effect {}

    /**
     * A put was refused in a step with those stored items, in the fragment of that end. It replaces the one with the same end and names.
     * Only from level 4 on.
     *
     * @param error empty if it has ended
     */
    record Blockage(int end, List<Holder> holders, String expression, String error) implements Effect {
        /**
         * One of its items.
         *
         * @param name of a reading end or a cell, which may be in another part. Empty for {@link Blockage#end} itself.
         * @param index the item's in its queue, or its row's id
         */
        public record Holder(String name, long index, long fingerprint) {}

        public Blockage ended() {
            return new Blockage(end, holders, "", "");
        }
    }

    /**
     * A share of a round is held until its decision. {@code route} leads from the coordinator to this shard. It is written
     * again if it binds a take that came late.
     */
    record Prepare(RoundId round, List<Integer> route, List<Held> held) implements Effect {
        public List<SavedHold> holds() {
            return Held.singly(held);
        }
    }

    /** A part of a prepared share. */
    sealed interface Held {
        /** It means the same as these. */
        List<SavedHold> holds();

        static List<SavedHold> singly(List<Held> share) {
            return share.stream().flatMap(held -> held.holds().stream()).toList();
        }
    }

    /**
     * All that a share holds for the steps of a {@link Run}.
     *
     * @param step the place of its first step in the round
     * @param indexes the first position that it will use in each of its legs
     */
    record SavedRun(int step, ImmutableLongArray indexes, Run run) implements Held {
        @Override
        public List<SavedHold> holds() {
            List<SavedHold> holds = new ArrayList<>();
            int legs = indexes.length();
            for (Use use : run.uses()) {
                int place = holds.size() / legs;
                holds.add(new SavedHold(step + place, indexes.get(holds.size() % legs) + place, false, use));
            }
            return holds;
        }
    }

    /**
     * One hold of a prepared share.
     *
     * @param step the place of its step in the round
     * @param index the position in the lane that it will use
     * @param reason whether the end is only relied upon, so that {@code use} is not applied
     */
    record SavedHold(int step, long index, boolean reason, Use use) implements Held {
        @Override
        public List<SavedHold> holds() {
            return List.of(this);
        }
    }

    /** Applies the first {@code prefix} steps of a prepared share, and drops the share. */
    record Resolve(RoundId round, int prefix) implements Effect {}

    /** No round of that coordinator up to this one may be prepared any more. */
    record Mark(RoundId round) implements Effect {}

    /** This shard has decided a round, and must tell the fragment at the end of each route. */
    record Commit(RoundId round, int prefix, List<List<Integer>> routes) implements Effect {}

    /**
     * The committed part of a share that {@code shard} voted for before saving it. It is kept as long as the commit. Its
     * ends are numbered within that shard's fragment.
     */
    record PrepareCopy(RoundId round, int shard, List<Held> held) implements Effect {
        public List<SavedHold> holds() {
            return Held.singly(held);
        }
    }

    /** From this round on, its coordinator may commit steps at the port that this log does not have. */
    record Pledge(int end, RoundId round, List<Integer> route) implements Effect {}

    record Unpledge(int end) implements Effect {}

    /** Every fragment has saved that commit. */
    record Settle(RoundId round) implements Effect {}
}
