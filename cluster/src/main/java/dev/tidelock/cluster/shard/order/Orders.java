package dev.tidelock.cluster.shard.order;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.PartId;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.StoredPart;
import dev.tidelock.model.Part;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What the catalog's leader tells a shard's leader to do to a part. Each order is answered once it is saved. */
public final class Orders {
    /**
     * The part that an order is about.
     *
     * @param stamp the version of the catalog that began the stage which gives the order
     */
    public record Target(int shard, String connector, long deployment, long stamp) {}

    /**
     * What one old shard sends to one new part at a stretch.
     *
     * @param forebear null for that of the {@link Install}
     */
    public record Consignment(
            int source, List<Move> moves, @Nullable Long forebear) {}

    /**
     * Has a new part fetch a portion of its contents from the shards of the deployment {@code forebear}. It fires nothing before {@link #THAW}.
     *
     * @param part null if it has its stock already, or was sent ahead
     * @param heirs how many new parts are fetching at once
     * @param ticket from {@link #SEND_AHEAD}
     */
    public record Install(
            Target target,
            @Nullable Part part,
            Portion portion,
            long forebear,
            List<Consignment> consignments,
            int heirs,
            @Nullable Long ticket) {}

    /**
     * Closes a paused part's ports, and is answered with what it then holds. For a successor, that is only what its ports hold.
     *
     * @param savingPorts as for {@link Admin#saveRequestsAt}; null if no successor is coming
     */
    public record Freeze(Target target, @Nullable Set<String> savingPorts) {}

    /** Pauses a part for a successor that saves requests at more ports. See {@link Admin#beginSavingAt}. */
    public record BeginSaving(Target target, Set<String> ports) {}

    /** How far a part that is told to pause had got. */
    public enum Drain {
        DRAINED,
        BUSY,
        /** Busy with items for a part that has lost track of them. */
        OUT_OF_STEP,
        /** The shard does not have it. */
        LOST
    }

    /** See {@link Admin#listSavingPorts}. */
    public record SaveAt(Target target, List<String> ports) {}

    /** See {@link Admin#decisions}. */
    public record Decided(ByteString record) {}

    /** See {@link Admin#conclude}. */
    public record Conclusion(Target target, List<ByteString> decisions) {}

    /** A part whose chunks come from those shards. Its items may no longer be wanted. */
    public record Copying(Target target, List<Integer> sources, boolean withItems) {}

    /** The hindrance is null once the part has its portion. */
    public record Installed(@Nullable String hindrance) {}

    /** What a new part holds while it waits for its clients. {@code stocks} is null if there is no such part. */
    public record Arrival(@Nullable List<Stock> stocks) {}

    /**
     * What a shard has of a deployment.
     *
     * @param part the one that runs there or is frozen there, if one does
     * @param arrival null from release 0.5.0, which does not say
     */
    public record Held(@Nullable StoredPart part, @Nullable Arrival arrival) {
        /** Whether it has all that it inherits, its clients too. */
        public boolean hasStarted() {
            return part != null;
        }

        @JsonIgnore
        public boolean isStocked() {
            return arrival != null && arrival.stocks() != null;
        }

        @JsonIgnore
        public boolean isMissing() {
            return part == null && arrival != null && arrival.stocks() == null;
        }

        /** Empty unless it {@link #isStocked}. */
        public List<Stock> stock() {
            return arrival == null || arrival.stocks() == null ? List.of() : arrival.stocks();
        }

        public boolean runs() {
            return part != null && part.state() == StoredPart.State.RUNNING;
        }
    }

    /** Asks, and keeps out all earlier orders, so that the answer stays true. */
    public static final Method<Target, Held> LOOK = new Method<>("look", Target.class, Held.class);

    public static final Method<Install, Installed> INSTALL = new Method<>("install", Install.class, Installed.class);

    /** Is answered with a ticket that one {@link #INSTALL} at the same server may name soon after. It needs level 3. */
    public static final Method<Part, Long> SEND_AHEAD = new Method<>("send-ahead", Part.class, Long.class);

    public static final Method<Target, Drain> PAUSE = new Method<>("pause", Target.class, Drain.class);
    public static final Method<Freeze, Exports.Stocks> FREEZE =
            new Method<>("freeze", Freeze.class, Exports.Stocks.class);
    public static final Method<Target, Boolean> THAW = new Method<>("thaw", Target.class, Boolean.class);

    public static final Method<Target, Boolean> RETIRE = new Method<>("retire", Target.class, Boolean.class);
    public static final Method<Target, Boolean> END_GENERATIONS =
            new Method<>("end-generations", Target.class, Boolean.class);
    public static final Method<Target, Decided> DECISIONS = new Method<>("decisions", Target.class, Decided.class);
    public static final Method<Conclusion, Exports.Stocks> REMAINS =
            new Method<>("remains", Conclusion.class, Exports.Stocks.class);
    public static final Method<Conclusion, Boolean> CONCLUDE =
            new Method<>("conclude", Conclusion.class, Boolean.class);
    public static final Method<Target, Boolean> REMOVE = new Method<>("remove", Target.class, Boolean.class);

    /** Answers within a few seconds how many of a part's chunks a majority of the shard's copies has yet to save, and its sources may have. */
    public static final Method<Copying, Integer> AWAIT_CHUNKS =
            new Method<>("await-chunks", Copying.class, Integer.class);

    public static final Method<BeginSaving, Boolean> BEGIN_SAVING =
            new Method<>("beginSaving", BeginSaving.class, Boolean.class);

    public static final Method<SaveAt, Boolean> SAVE_AT = new Method<>("saveAt", SaveAt.class, Boolean.class);

    private static final Duration CHUNKS_PATIENCE = Duration.ofSeconds(2);
    private static final Duration CHUNKS_POLL = Duration.ofMillis(200);

    private final Copies copies;

    private final LeaderCalls leaders;
    private final AwaitedParts awaited = new AwaitedParts();

    public Orders(Copies copies, LeaderCalls leaders) {
        this.leaders = leaders;
        this.copies = copies;
    }

    public void serve(Calls calls) {
        new Exports(copies).serve(calls);
        calls.serve(INSTALL, this::install);
        calls.serve(SEND_AHEAD, part -> {
            copies.requireHost(part.shard());
            return awaited.add(part);
        });
        calls.serve(LOOK, this::look);
        calls.serve(AWAIT_CHUNKS, this::awaitChunks);
        calls.serve(PAUSE, this::pause);
        calls.serve(BEGIN_SAVING, this::beginSaving);
        calls.serve(FREEZE, this::freeze);
        calls.serve(
                THAW,
                target -> obey(
                        target, (admin, done) -> admin.freeze(target.deployment(), false, () -> done.complete(true))));
        calls.serve(
                RETIRE,
                target -> obey(target, (admin, done) -> admin.retire(target.deployment(), () -> done.complete(true))));
        calls.serve(
                END_GENERATIONS,
                target -> obey(
                        target, (admin, done) -> admin.endGenerations(target.deployment(), () -> done.complete(true))));
        calls.serve(
                DECISIONS,
                target -> obey(
                        target,
                        (admin, done) ->
                                admin.decisions(target.deployment(), record -> done.complete(new Decided(record)))));
        calls.serve(
                REMAINS,
                order -> obey(
                        order.target(),
                        (admin, done) -> admin.remains(
                                order.target().deployment(),
                                order.decisions(),
                                stocks -> done.complete(new Exports.Stocks(stocks)))));
        calls.serve(
                CONCLUDE,
                order -> obey(
                        order.target(),
                        (admin, done) -> admin.conclude(
                                order.target().deployment(), order.decisions(), () -> done.complete(true))));
        calls.serve(
                SAVE_AT,
                order -> obey(
                        order.target(),
                        (admin, done) -> admin.listSavingPorts(
                                order.target().deployment(), order.ports(), () -> done.complete(true))));
        calls.serve(
                REMOVE,
                target -> obey(target, (admin, done) -> admin.remove(target.deployment(), () -> done.complete(true))));
    }

    private Drain pause(Target target) {
        long deployment = target.deployment();
        return obey(target, (admin, done) -> {
            Drain drain = admin.drainage(deployment)
                    .map(part -> part.drained() ? Drain.DRAINED : part.outOfStep() ? Drain.OUT_OF_STEP : Drain.BUSY)
                    .orElse(Drain.LOST);
            admin.pause(deployment, () -> done.complete(drain));
        });
    }

    private boolean beginSaving(BeginSaving order) {
        long deployment = order.target().deployment();
        boolean allSaved = false;
        while (!allSaved) {
            allSaved = obey(order.target(), (admin, done) -> {
                admin.pause(deployment, () -> {});
                boolean all = admin.beginSavingAt(deployment, order.ports());
                admin.pause(deployment, () -> done.complete(all));
            });
        }
        return true;
    }

    private Exports.Stocks freeze(Freeze order) {
        long deployment = order.target().deployment();
        Set<String> savingPorts = order.savingPorts();
        Optional<List<Stock>> stocks = Optional.empty();
        while (stocks.isEmpty()) {
            stocks = obey(order.target(), (admin, done) -> {
                boolean allSaved = savingPorts == null || admin.saveRequestsAt(deployment, savingPorts);
                if (allSaved) {
                    admin.freeze(deployment, true, () -> {});
                }
                admin.count(deployment, held -> done.complete(allSaved ? Optional.of(held) : Optional.empty()));
            });
        }
        return new Exports.Stocks(stocks.get().stream()
                .filter(stock -> savingPorts == null || stock.kind().port())
                .toList());
    }

    private int awaitChunks(Copying order) {
        Target target = order.target();
        Set<Chunk> listed =
                obey(target, (admin, done) -> admin.chunks(target.deployment(), order.withItems(), done::complete));
        // The list stays as it is, or a part that goes on sealing might always lack its newest.
        List<HashCode> lacking = copies.transfers()
                .lacking(target.shard(), listed.stream().map(Chunk::hash).toList());
        for (Deadline deadline = Deadline.after(CHUNKS_PATIENCE); !lacking.isEmpty() && !deadline.passed(); ) {
            Waiting.sleep(CHUNKS_POLL);
            lacking = copies.transfers().lacking(target.shard(), lacking);
        }
        Set<HashCode> lost = Set.copyOf(lacking);
        for (int source : order.sources()) {
            lost = copies.transfers().absentFrom(source, lost);
        }
        return lacking.size() - lost.size();
    }

    private Held look(Target target) {
        Arrival arrival = obey(target, (admin, done) -> {
            var found = new Arrival(admin.stocked(target.deployment()).orElse(null));
            admin.count(target.deployment(), _ -> done.complete(found));
        });
        Copy copy = copies.get(target.shard());
        if (copy == null) {
            throw Waiting.unavailable("the copy of shard " + target.shard() + " has stopped");
        }
        return new Held(
                copy.partsOf(target.connector()).stream()
                        .filter(part ->
                                part.deployment() == target.deployment() && part.state() != StoredPart.State.IDLE)
                        .findAny()
                        .orElse(null),
                arrival);
    }

    /** A hindrance is an answer, or the caller would repeat the order for as long as it would wait for a large part. */
    private Installed install(Install order) {
        copies.requireHost(order.target().shard());
        try {
            new PartInstaller(leaders, this, order, awaited.of(order)).install();
            return new Installed(null);
        } catch (ClusterException e) {
            return new Installed(e.getMessage());
        }
    }

    <T> T obey(Target target, BiConsumer<Admin, CompletableFuture<T>> order) {
        EngineHost host = copies.requireHost(target.shard());
        return Waiting.result(host.<T>order(new PartId(target.connector(), target.deployment()), (admin, done) -> {
            if (host.admits(target.connector(), target.stamp())) {
                order.accept(admin, done);
                admin.reviewHalts();
            } else {
                done.completeExceptionally(
                        Waiting.unavailable("a later order about " + target.connector() + " has been given"));
            }
        }));
    }
}
