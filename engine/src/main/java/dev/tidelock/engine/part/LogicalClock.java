package dev.tidelock.engine.part;

import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * A connector's logical time, as one part knows it. Ports stamp their saved requests with it, so that a later leader can turn the
 * stamps back into {@linkplain Context#ticket tickets}. Only the order of service rests on it.
 *
 * <p>It starts after the latest time in the part's log, runs on the monotonic clock, and jumps to any later time of which it hears.
 * So a request is stamped later than all that were saved before it, here or at any part that is in touch with this one.
 */
public final class LogicalClock {
    /** Two parts would otherwise push each other ahead for ever, since each reading is later than the last. */
    private static final long LEAST_JUMP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** By so much a restored request stays ahead of one that came after it. Ages lose their messages' way as they cross shards. */
    private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A time lags by its message's way, so parts that stamp compare theirs this often, and one slow message is soon made up for. */
    private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LivePart part;
    private final Context context;
    private final Chore report;
    private final long firstTicket;
    private final Set<Integer> heard = new HashSet<>(0);

    /** The latest that this part or another had in its log when its leader took it up. */
    private OptionalLong latestStamp;

    /** When the oldest request was sent that has been repeated here without a logged place, until all neighbours are heard. */
    private long unplacedTicket = Long.MAX_VALUE;

    private Runnable onJump = () -> {};
    private long offsetNanos;
    private long reportDueNanos = Long.MIN_VALUE;

    /** A connector that has stamped nothing sends no times. */
    private boolean inUse;

    LogicalClock(LivePart part) {
        this.part = part;
        this.context = part.context;
        this.firstTicket = context.ticket();
        this.report = new Chore(
                context.reporting::add,
                () -> part.partLocations.neighbours().forEach(neighbour -> tell(neighbour, true)));
        this.latestStamp = part.store.ends().stream()
                .flatMap(end -> end.ledgers().stream())
                .flatMap(ledger -> ledger.savedPlace().stream())
                .mapToLong(Effect.Since::timeNanos)
                .max();
        this.inUse = latestStamp.isPresent();
        this.offsetNanos = Math.max(part.store.timeNanos(), latestStamp.orElse(0)) + 1 - context.ticket();
    }

    /** After a jump, and once the time is in use, the listener must bring stamps and tickets back into line. */
    public void onJump(Runnable listener) {
        onJump = listener;
    }

    /** The time to save for a ticket. */
    public long stamp(long ticket) {
        noteUse(false);
        return ticket + offsetNanos;
    }

    public long ticketOf(long timeNanos) {
        return timeNanos - offsetNanos;
    }

    /** Whether this leader took the part up after that ticket. */
    public boolean beganAfter(long ticket) {
        return ticket < firstTicket;
    }

    public boolean isInUse() {
        return inUse;
    }

    /** A request that came after all those whose places were restored, here or at another part, was sent at that ticket. */
    public void noteUnplaced(long sentTicket) {
        keepRestoredAheadOf(sentTicket);
        if (!heard.containsAll(part.partLocations.neighbours())) {
            unplacedTicket = Math.min(unplacedTicket, sentTicket);
        }
    }

    private void keepRestoredAheadOf(long sentTicket) {
        if (latestStamp.isPresent() && sentTicket <= ticketOf(latestStamp.getAsLong())) {
            advanceTo(latestStamp.getAsLong() + MARGIN_NANOS + context.ticket() - sentTicket);
        }
    }

    /** The time is known to be at least this. */
    public void advanceTo(long timeNanos) {
        long lagNanos = timeNanos - nowNanos();
        boolean jumps = lagNanos > LEAST_JUMP_NANOS;
        if (jumps) {
            offsetNanos += lagNanos;
            onJump.run();
        }
        noteUse(jumps);
    }

    /** Logs the time, so that the saved requests keep their ages on another shard or in another deployment. */
    public void save() {
        if (inUse) {
            part.write(new Effect.Time(nowNanos()));
        }
    }

    /** To be called before anything else is said to the neighbour, so that the ages in its first offer are right. */
    public void greet(int neighbour) {
        if (inUse) {
            tell(neighbour, true);
        }
    }

    public void receive(int neighbour, Messages.Time time) {
        advanceTo(time.getNanos());
        if (time.hasRestored() && time.getRestored() > latestStamp.orElse(Long.MIN_VALUE)) {
            latestStamp = OptionalLong.of(time.getRestored());
            keepRestoredAheadOf(unplacedTicket);
            report.schedule();
        }
        if (heard.add(neighbour) && heard.containsAll(part.partLocations.neighbours())) {
            // What is restored from now on may have come after it.
            unplacedTicket = Long.MAX_VALUE;
        }
        if (time.getGreeting()) {
            tell(neighbour, false);
        }
    }

    private long nowNanos() {
        return context.ticket() + offsetNanos;
    }

    private void noteUse(boolean jumped) {
        if (!inUse) {
            inUse = true;
            context.timers.after(0, onJump);
        }
        if (jumped || context.nowNanos >= reportDueNanos) {
            reportDueNanos = context.nowNanos + REPORT_NANOS;
            report.schedule();
        }
    }

    private void tell(int neighbour, boolean greeting) {
        var time = Messages.Time.newBuilder().setNanos(nowNanos()).setGreeting(greeting);
        latestStamp.ifPresent(time::setRestored);
        part.send(neighbour, Messages.Message.newBuilder().setTime(time), Urgency.NOW);
    }
}
