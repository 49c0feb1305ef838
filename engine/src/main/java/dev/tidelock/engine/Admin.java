package dev.tidelock.engine;

import com.google.protobuf.ByteString;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deploys to a shard and looks inside it. Each change may be repeated, and calls back once it is saved.
 *
 * <p>A connector is changed in stages. {@link #pause} every part, wait until all are {@link PartReport#drained}, {@link #count}
 * what each holds, and {@link #export} and {@link #install} the {@link Portion#STOCK}. Then {@link #saveRequestsAt} and {@link #freeze}
 * the old parts, pass on the {@link Portion#CLIENTS}, let the new parts run, and {@link #remove} the old. An undeployed connector is
 * paused, frozen and {@linkplain #retire retired}.
 */
public interface Admin {

    /** Takes the next instalment of a part, unless that deployment has started here already. */
    void install(Delivery delivery, Consumer<Delivery.Receipt> saved);

    /** Starts a part in one delivery. */
    default void install(Part part, List<ByteString> pieces, Runnable saved) {
        install(new Delivery(part.deployment(), 0, 0, part, Portion.ALL, pieces, true), _ -> saved.run());
    }

    /**
     * Has a part that has just been paused save all requests at these ports from now on, also under later leaders, until it runs
     * again. It needs level 3.
     *
     * @return as for {@link #saveRequestsAt}
     */
    boolean beginSavingAt(long deployment, Set<String> ports);

    /**
     * Has a paused part save all requests at these ports, for a successor in which their absence would be a reason. At its other
     * ports it saves each client's first if that {@linkplain Session#identify has a ticket}, which keeps its place.
     *
     * @return false if the turn had no room for all that wait, and it must be called again
     */
    boolean saveRequestsAt(long deployment, Set<String> ports);

    /**
     * For each of the part's ports, the clients whose streams have {@linkplain Session#checkIn checked in}. A frozen part gives
     * those that it sent away while they had a request, or from a port that saves requests.
     */
    Map<String, Set<String>> streams(long deployment);

    /** Has the saved requests of tokens that are revoked by now withdrawn before the next step. */
    void checkTokens();

    /**
     * Stops a running part from firing. Its ports go on saving requests and withdrawals, but settle nothing once the rounds in flight
     * have finished. So a request whose timeout passes is withdrawn, and is answered as unknown.
     */
    void pause(long deployment, Runnable saved);

    /** Stops the part from firing and closes its ports, or lets a paused or frozen one run. Rounds in flight still finish. */
    void freeze(long deployment, boolean frozen, Runnable saved);

    /** Says how much each end of a part holds, or nothing if the deployment is not here. */
    void count(long deployment, Consumer<List<Stock>> saved);

    /** As {@link #count}, for a part that has its {@link Portion#STOCK} and waits for its clients. Empty for any other. */
    Optional<List<Stock>> stocked(long deployment);

    Space space(long deployment);

    /** The definition of a part that is here or is arriving. */
    Optional<Part> definition(long deployment);

    /** Those that a part lists for its outcomes, and perhaps its items. If it got them from another shard, that must keep its own until this one's copies have them. */
    void chunks(long deployment, boolean withItems, Consumer<Set<Chunk>> saved);

    /**
     * Gives those contents of a drained part that go to one new part. The moves to one end arrive in their order.
     *
     * @return false, and gives nothing, if the part does not have them
     */
    boolean export(long deployment, List<Move> moves, Portion portion, Consumer<Shipment> saved);

    /** Gives what a frozen part has decided, and its neighbours may not know. It is empty if the deployment is not here. */
    void decisions(long deployment, Consumer<ByteString> saved);

    /**
     * Says how much each cell and each end of a buffer would hold if a frozen part finished its rounds.
     *
     * @param decisions as for {@link #conclude}
     */
    void remains(long deployment, List<ByteString> decisions, Consumer<List<Stock>> saved);

    /**
     * Ends a frozen part for good, though it is not drained. Its ports get the outcomes of the rounds that were committed,
     * and its buffers and cells are emptied.
     *
     * @param decisions of all the deployment's parts, each asked for after all were frozen
     */
    void conclude(long deployment, List<ByteString> decisions, Runnable saved);

    /**
     * Lets go of a drained part that will not run again, apart from its clients' outcomes and marks. No request waits on, and
     * the values that it keeps no longer count towards the shard's limit.
     */
    void retire(long deployment, Runnable saved);

    /**
     * Opens a session that only reads the outcomes which a deployment keeps for a port that will not run in it again. The
     * first request that needs more ends it with {@link Problem#NO_SUCH_PORT}, and so does {@link Session#forget}.
     */
    Session openClosed(
            long deployment, String port, Operation operation, String client, Opening opening, Caller caller);

    /** Up to so many of the wanted clients that have outcomes at the part's closed ports. */
    void closedClients(long deployment, Predicate<String> wanted, int most, Consumer<List<KeptClient>> saved);

    /** Says done for a client at a closed port. It needs level 4, and no other deployment may be fetching that port. */
    void releaseClosed(long deployment, String port, Operation operation, String client, long seq, Runnable saved);

    /** Begins a generation that nobody holds for each client of a frozen part, as a resume would. */
    void endGenerations(long deployment, Runnable saved);

    void remove(long deployment, Runnable saved);

    /**
     * A copy of that shard says that it waits for an operator. Unless its leader is heard, the buffers that lead there take
     * no more items until it answers, since their reading halves may be gone.
     */
    void noteStopped(int shard);

    /** Hears the {@link KnownRevisions} of a copy whose shard runs no engine, unless that has yet to reach this shard's latest restore. */
    void hearRevisions(ByteString known, long restoreVersion);

    /** That shard has lost its part of the connector, whose buffers that lead there take no more items. */
    void noteLost(int shard, String connector);

    /**
     * Runs {@code passed} once no neighbour knows of a later state than this shard has, and never if one does.
     *
     * @param mayAnswer whether a shard that has not answered is still worth waiting for
     */
    void checkWithNeighbours(IntPredicate mayAnswer, Runnable passed);

    /** Leaves out that share of the unused step ids, which another history may have given. The next step saves this. */
    void skipStepIds(double share);

    /** Runs {@code saved} once no later leader can give a step id that this one has skipped. */
    void saveStepIds(Runnable saved);

    /** Builds the stopped parts that are no longer {@linkplain ShardState#lead halted}, so that they can drain. */
    void reviewHalts();

    /** Runs work for that part, so that {@link Engine#culprit} names it, also for what the work puts off. */
    void runFor(long deployment, Runnable work);

    Mover mover();

    /** Reports on every part as of now. The figures may run ahead of the log, and include no values. */
    List<PartReport> report();

    /** As {@link #report()}, on one part. */
    Optional<PartReport> report(long deployment);

    /** As in {@link PartReport}. */
    record Drainage(boolean drained, boolean outOfStep) {}

    /** Spares a wide part the rest of its report. */
    Optional<Drainage> drainage(long deployment);

    /**
     * What has become of some parts since they were last sampled.
     *
     * @param gone the deployments that have no part here any more
     * @param last whether it ends a sweep, after which the reports so far describe every part
     */
    record Sample(List<PartReport> parts, List<Long> gone, boolean last) {}

    /**
     * The next piece of a sweep over the parts that have changed, for the one caller who keeps their reports. A part where nothing
     * happens costs next to nothing, but is late in showing a limit of the whole shard: by 10 s, or more among thousands.
     */
    Sample sample();

    /** Lists up to {@code limit} items of a cell, or of a buffer whose reading end is here, oldest first, once they are saved. */
    void items(long deployment, String buffer, int limit, Consumer<List<Value>> saved);

    /** An item in one of a keyed buffer's queues. */
    record Bookmark(int queue, long index) {}

    /** {@code next} is where the search goes on, or null if it is over. */
    record Found(List<Value> items, @Nullable Bookmark next) {}

    /** Lists what a join or jobs holds for a key, which is JSON text. Each call searches only a part of a long backlog. */
    void find(long deployment, String buffer, String key, @Nullable Bookmark from, int limit, Consumer<Found> saved);

    /** A run of a fifo's items, and the numbers of its first and of the buffer's next, as {@link Stock#front} counts. */
    record Page(long first, List<Value> items, long end) {
        public boolean has(long number) {
            return number >= first && number < first + items.size();
        }
    }

    /** Lists a fifo's items from that number on, or from its oldest. Returns false if its reading end is not here. */
    boolean page(long deployment, String buffer, long from, int limit, Consumer<Page> saved);

    /** Shows the first item of a buffer's reading end that is here, or a cell's. */
    void firstItem(long deployment, String holder, Consumer<FirstItem> saved);

    /** Moves that item to the dead letters in one step, if it still has the id that {@link #firstItem} gave. */
    void setAside(long deployment, String holder, String id, Consumer<FirstItem> saved);

    /**
     * Gives a part's history, with every step that has been answered. It gives nothing if the part is not here, or is frozen, since its
     * successor may be running.
     */
    void history(long deployment, Consumer<Optional<HistoryReader>> saved);

    /** Drops the steps that a part has recorded before that time. It answers false, and may have dropped some, unless the part runs or has ended. */
    void trimHistory(long deployment, long epochMillis, Consumer<Boolean> saved);

    /** Has a part that has ended keep its steps for so long, since its name has been deployed so. Any other part ignores it. */
    void keepHistory(long deployment, long millis, Runnable saved);

    /** What keeps an end from flowing. Ask first at the end's own shard, with {@code shard} set to it. */
    void why(long deployment, int region, int shard, End.Kind kind, String name, Consumer<Explanation> answer);

    /** Where to listen to the steps that this shard decides for the deployment. Null if it has no part here. */
    @Nullable
    Tracers tracers(long deployment);

    /**
     * Bounds the heap that all parts' items, clients, kept outcomes and requests take, for this term.
     *
     * @param stepBytes what one step's expressions may add, if that is more than three tenths of the rest
     */
    void limitMemory(long bytes, long stepBytes);

    /** The parts whose connectors limit their backlogs, or go on in other parts. */
    List<BacklogUse> backlogUses();

    /** Those of them that {@linkplain BacklogUse#matters matter}, or have heard of another part that does. The rest cost nothing. */
    List<BacklogUse> limitedBacklogUses();

    /**
     * Sets the parts' {@link StorageLimit}s, for this term.
     *
     * @param bufferDiskBytes what any one buffer may keep in chunks
     * @param others by deployment, one use for each of its other parts; a part that is left out keeps what it has heard
     */
    void limitBacklogs(long bufferDiskBytes, Map<Long, List<BacklogUse>> others);

    /** Running totals since the term began, by name, such as {@code steps} and {@code rounds}. */
    Map<String, Long> counters();

    /** Gives a part the {@link Part#savingPorts} that it was installed without. */
    void listSavingPorts(long deployment, List<String> ports, Runnable saved);
}
