package dev.tidelock.engine.shard;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Host;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.PartId;
import dev.tidelock.engine.PartMemory;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.link.Links;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.port.PortSession;
import dev.tidelock.engine.store.Store;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The engine: it takes a turn through the stages that {@link Context} lists. */
final class Leader implements Engine {

    private static final long LONGEST_SLEEP_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Parts parts;
    private final Context context;
    private boolean begun;

    Leader(Store store, long term, long nowNanos, PartMemory partMemory, Predicate<PartId> halted) {
        parts = new Parts(store, term, nowNanos, partMemory, halted);
        context = parts.context;
    }

    @Override
    public Session open(String connector, String port, String client, Opening opening, Caller caller) {
        PortEnd end = parts.port(connector, port);
        Session parked = end == null
                ? parts.park(connector, port, client, caller, () -> open(connector, port, client, opening, caller))
                : null;
        if (parked != null) {
            return parked;
        }
        PortSession session = new PortSession(context, caller);
        AssembledPart part = parts.open(connector);
        if (part != null && part.halted) {
            session.fail(Problem.HALTED, part.whyAsleep());
        } else if (part != null && part.asleep && part.live.isRunning()) {
            session.fail(Problem.TOO_MANY, part.whyAsleep());
        } else if (end == null
                || !caller.routesBy(end.region.part.store.part().settings().partitioning())) {
            session.fail(Problem.NO_SUCH_PORT, "shard " + context.shard() + " does not run " + connector + "/" + port);
        } else if (!end.knows(client)) {
            return parts.park(end, client, caller, () -> open(connector, port, client, opening, caller));
        } else {
            session.open(end, client, opening);
        }
        return session;
    }

    @Override
    public void attach(Host host) {
        context.host = host;
    }

    @Override
    public void receive(ByteString frame) {
        if (!parts.held.isFull()) {
            context.links.receive(frame);
        }
    }

    @Override
    public int pass(byte[] frame, int offset, long nowNanos) {
        // A parcel must not overtake messages that are held.
        int nextHop = parts.held.isEmpty() ? context.links.pass(frame, offset, nowNanos) : Links.NOT_PASSED;
        if (nextHop != Links.NOT_PASSED) {
            context.count(Counter.PARCELS_PASSED);
        }
        return nextHop;
    }

    @Override
    public void noteVacancy(long sinceNanos) {
        context.vacantSinceNanos = OptionalLong.of(sinceNanos);
        parts.noteVacancy(sinceNanos);
    }

    @Override
    public void beginHandover(Runnable saved) {
        context.handovers++;
        parts.expectRedirects();
        context.afterCommit(saved);
    }

    @Override
    public void endHandover() {
        context.handovers--;
    }

    @Override
    public Turn turn(long nowNanos) {
        work(nowNanos);
        context.reporting.drain();
        if (context.firing.hasWork() && !context.firing.isBehind()) {
            // A round that needs no vote is decided in time for this record.
            context.firing.run();
            context.sweeping.drain();
        }
        List<Turn.Frame> frames = speak(nowNanos);
        if (context.recordDueNanos() > nowNanos) {
            return new TurnResult(frames);
        }
        List<Turn.Quotes> quotes = context.journal.quotesOf(context.links.cargoes);
        return new TurnResult(frames, context.journal.finishRecord(), quotes, context.takeAfterCommit());
    }

    @Override
    public Turn fire(long nowNanos) {
        if (context.journal.isFull()) {
            return relay(nowNanos);
        }
        work(nowNanos);
        return new TurnResult(speak(nowNanos));
    }

    @Override
    public Turn relay(long nowNanos) {
        listen(nowNanos);
        return new TurnResult(speak(nowNanos));
    }

    @Override
    public long nextTurnNanos() {
        long latestNanos = Math.min(context.recordDueNanos(), context.nowNanos + LONGEST_SLEEP_NANOS);
        return context.hasWork() ? context.nowNanos : context.links.dueNanos(context.timers.dueNanos(latestNanos));
    }

    @Override
    public boolean isBehind() {
        return context.firing.isBehind() && !context.journal.isFull();
    }

    @Override
    public int untoldAnswers() {
        return context.untoldAnswers;
    }

    @Override
    public boolean canBeReason(String connector, String port) {
        return parts.canBeReason(connector, port);
    }

    @Override
    public Runnable expectRequest(String connector) {
        return parts.held.expectRequest(connector);
    }

    @Override
    public void runFor(String connector, Runnable task) {
        AssembledPart part = parts.open(connector);
        context.owner.runFor(part == null ? null : part.live.id, task);
    }

    @Override
    public void runFor(PartId part, Runnable order, Consumer<RuntimeException> failed) {
        long writes = context.journal.writes();
        context.owner.runFor(part, () -> {
            try {
                order.run();
            } catch (RuntimeException e) {
                if (!parts.isHalted(part) || context.journal.writes() != writes) {
                    throw e;
                }
                failed.accept(e);
            }
        });
    }

    @Override
    public @Nullable PartId culprit() {
        return context.owner.get();
    }

    @Override
    public Admin admin() {
        return parts;
    }

    private void work(long nowNanos) {
        listen(nowNanos);
        context.timers.runDue(nowNanos);
        context.firing.run();
        context.sweeping.drain();
    }

    private void listen(long nowNanos) {
        context.advanceTo(nowNanos);
        context.timers.start(nowNanos);
        parts.releaseHeld();
        context.links.deliver(nowNanos);
        if (!begun) {
            begun = true;
            parts.announceTakeover();
        }
    }

    private List<Turn.Frame> speak(long nowNanos) {
        context.reporting.drain();
        context.closing.drain();
        context.timers.start(nowNanos);
        List<Turn.Frame> frames = new ArrayList<>();
        context.links.flush(nowNanos, frames::add);
        return frames;
    }
}
