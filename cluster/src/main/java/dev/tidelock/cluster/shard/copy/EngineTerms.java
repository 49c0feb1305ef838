package dev.tidelock.cluster.shard.copy;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.loss.Losses;
import dev.tidelock.cluster.shard.loss.Recoveries;
import dev.tidelock.cluster.shard.loss.Renumbering;
import dev.tidelock.cluster.shard.loss.Serving;
import dev.tidelock.cluster.shard.loss.Strays;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.cluster.shard.state.TermFacts;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Host;
import dev.tidelock.engine.Turn;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One copy's terms as leader of a data shard. It starts and ends their engines, as {@link Serving} allows. Any thread may call. */
final class EngineTerms implements ShardMachine.Leading {
    private static final Logger LOG = LoggerFactory.getLogger(EngineTerms.class);

    private final Copy copy;
    private final int shard;
    private final Lead lead;
    private final HeapShare heap;
    private final CopyContext context;
    private final Renumbering renumbering = new Renumbering();
    private final AtomicLong recovery = new AtomicLong();

    /** It leads, but does not serve yet. */
    private volatile @Nullable EngineHost waiting;

    private volatile @Nullable EngineHost host;

    /** The latest term in which this copy has let clients in. */
    private volatile long openTerm;

    private volatile Serving.@Nullable Rollback rollback;
    private long restartTerm;

    EngineTerms(Copy copy, Lead lead, HeapShare heap, CopyContext context) {
        this.copy = copy;
        this.shard = copy.shard();
        this.lead = lead;
        this.heap = heap;
        this.context = context;
    }

    /** See {@link Copy#host}. */
    @Nullable
    EngineHost host() {
        EngineHost current = host;
        return current == null || current.ended() ? null : current;
    }

    /** See {@link Copy#openHost}. */
    @Nullable
    EngineHost openHost() {
        EngineHost current = host();
        return current != null && current.term() == openTerm ? current : null;
    }

    /** As {@link #host}, also before it serves. */
    @Nullable
    EngineHost latest() {
        EngineHost next = waiting;
        return next == null ? host() : next;
    }

    boolean awaitsCatalog() {
        return waiting != null && !context.cleared().test(shard);
    }

    long recovery() {
        return recovery.get();
    }

    void noteFork() {
        renumbering.noteFork(context.view().get());
    }

    @Override
    public synchronized void began(
            long term, long restartTerm, Engine engine, TermFacts facts, Function<Turn, byte[]> records) {
        heap.limit().accept(engine);
        engine.admin().mover().watch(context.view().sightings()::note);
        var surroundings = new EngineSurroundings(copy, this, heap, context);
        var next = new EngineHost(context.loop(), shard, term, engine, facts, records, surroundings, context.tally());
        this.restartTerm = restartTerm;
        renumbering.noteNewEngine();
        waiting = next;
        review();
    }

    /** On a leader, starts or stops serving, as the view now demands. */
    void review() {
        EngineHost leader = latest();
        if (leader != null && context.cleared().test(shard)) {
            // The view is read first, so that the shard has all that the view says of it.
            Catalog catalog = context.view().get();
            review(leader, holdings(), catalog);
        }
    }

    /** The holdings were read while {@code leader} led. */
    private synchronized void review(EngineHost leader, ShardMachine.Holdings holdings, Catalog catalog) {
        if (!leader.equals(latest())) {
            return;
        }
        recovery.accumulateAndGet(Recoveries.latest(shard, holdings, catalog), Math::max);
        switch (Serving.judge(shard, holdings, catalog, standingRollback())) {
            case Serving.Allowed _ -> serve(leader, holdings, catalog);
            case Serving.Doubted _ -> stopIfStillMissed(leader, catalog);
            case Serving.Stopped _ -> {
                if (leader.equals(host)) {
                    // A new engine needs a new term, whose leader then waits.
                    giveUp(leader);
                }
            }
        }
    }

    private void serve(EngineHost leader, ShardMachine.Holdings holdings, Catalog catalog) {
        renumbering.review(leader, holdings, catalog);
        Strays.review(leader, holdings, catalog);
        context.recoveries().record(leader, holdings, catalog);
        boolean unchecked = !Recoveries.isChecked(holdings, restartTerm);
        if (unchecked && openTerm == leader.term()) {
            Recoveries.logCheck(leader, holdings);
        }
        if (leader.equals(waiting)) {
            start(leader, unchecked);
        }
    }

    private void start(EngineHost leader, boolean unchecked) {
        openTerm = unchecked ? 0 : leader.term();
        if (unchecked) {
            new NeighbourCheck(leader, context).begin(() -> open(leader));
        }
        host = leader;
        waiting = null;
        lead.begin(leader.term());
        leader.start();
        var _ = context.calls().background(new BacklogLimiter(copy, leader, context)::run);
    }

    private synchronized void open(EngineHost leader) {
        if (leader.equals(host)) {
            openTerm = leader.term();
            // It wakes the clients that wait for a leader.
            context.leaders().elected(shard, leader.term());
            context.loop().execute(this::review);
        }
    }

    /** A deposed leader lacks its successor's orders too. Only one that commits after it has read the view is sure. */
    private void stopIfStillMissed(EngineHost leader, Catalog catalog) {
        copy.onceStarted(group -> group.append(leader.term(), new byte[0], committed -> {
            Catalog now = context.view().get();
            if (committed
                    && now.history().recoveredAt(shard) <= catalog.history().recoveredAt(shard)) {
                Losses.knownToCatalog(shard, holdings(), catalog).ifPresent(why -> stop(why, now));
            }
        }));
    }

    /** See {@link Host#acceptsRollback}. */
    boolean acceptsRollback(EngineHost leader, String connector, long lostUnder) {
        Catalog catalog = context.view().get();
        if (recovery.accumulateAndGet(catalog.history().recoveredAt(shard), Math::max) > lostUnder) {
            return true;
        }
        Recoveries.logStop(leader, connector, lostUnder);
        stop(Losses.knownToNeighbour(connector), catalog);
        context.loop().execute(this::review);
        return false;
    }

    /** Until an operator recovers the shard, after that version of the catalog. The reason follows "since". */
    private void stop(String why, Catalog catalog) {
        if (standingRollback() == null) {
            LOG.error("Stopping shard {}, since {}", shard, why);
            rollback = new Serving.Rollback(why, catalog.version());
        }
    }

    @Nullable
    String whyStopped() {
        Catalog catalog = context.view().get();
        return Serving.whyStopped(shard, holdings(), catalog, standingRollback());
    }

    /** By the latest view, since one that was read earlier may lack the rollback's version. */
    private Serving.@Nullable Rollback standingRollback() {
        Serving.Rollback seen = rollback;
        return seen != null && seen.stands(shard, context.view().get()) ? seen : null;
    }

    private ShardMachine.Holdings holdings() {
        return ((ShardMachine) copy.machine()).holdings();
    }

    @Override
    public synchronized void ended() {
        EngineHost last = waiting == null ? host : waiting;
        waiting = null;
        host = null;
        lead.end();
        if (last != null) {
            last.end();
        }
    }

    /** The clients would otherwise begin to shake hands only when they are turned away. */
    @Override
    public void mayEnd(List<String> others) {
        EngineHost current = host();
        if (current != null) {
            // A client asks the one that it heard of last.
            others.reversed().stream()
                    .map(context.view().get()::server)
                    .filter(Objects::nonNull)
                    .filter(Server::hasAddresses)
                    .forEach(current::announceSuccessor);
        }
    }

    synchronized void broke(EngineHost failed) {
        if (failed.equals(host)) {
            lead.breakOff();
        }
    }

    void giveUp(EngineHost leader) {
        broke(leader);
        leader.end();
    }
}
