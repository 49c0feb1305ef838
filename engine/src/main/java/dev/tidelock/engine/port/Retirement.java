package dev.tidelock.engine.port;

import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.part.Occupant;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Gives up the lanes of one port's {@linkplain ClientLane#isIdle idle} names, and keeps their numbers and generations in its {@link
 * NameArchive}. An opening brings such a lane back as it was, so no client can tell. It needs level 3.
 */
final class Retirement extends Occupant.Paged {
    private static final int LEVEL = 3;

    final NameIndex index;
    final NameArchive archive;

    private final PortEnd port;
    private final LivePart part;
    private final Chore trim;

    /** With the time from which each is idle, the longest first. Some may have been used since. */
    private final SequencedMap<ClientLane, Long> idle = new LinkedHashMap<>(0);

    private boolean evicted;

    Retirement(PortEnd port) {
        super(port.region.part, Budget.Kind.CLIENTS);
        this.port = port;
        this.part = port.region.part;
        this.trim = new Chore(part.context.sweeping::add, this::trim);
        this.index = new NameIndex(port);
        this.archive = new NameArchive(port, index, trim::schedule);
    }

    static boolean isOn(LivePart part) {
        return part.context.host.level() >= LEVEL;
    }

    void noteIdle(ClientLane lane) {
        idle.putLast(lane, part.context.nowNanos);
        trim.schedule();
    }

    void remove(ClientLane lane) {
        idle.remove(lane);
    }

    /** The part has begun to run. */
    void start() {
        trim.schedule();
        archive.review();
    }

    void makeRoom() {
        while (port.whyClosedToNewClients() != null && canRetire()) {
            retireOldest();
        }
    }

    @Override
    public long stalledSinceNanos(long nowNanos) {
        return canRetire() ? idle.firstEntry().getValue() : NOT_STALLED;
    }

    @Override
    public long evict() {
        evicted = true;
        trim.schedule();
        return idle.size() * KeptOutcomes.LANE_BYTES;
    }

    /** Its lanes count for themselves. */
    @Override
    protected boolean hasRoom() {
        return true;
    }

    @Override
    protected void reviewed() {}

    /** The latest idle lanes stay while memory is ample, up to a chunk's worth. Each failover builds them again. */
    private void trim() {
        long kept = evicted ? 0 : part.context.host.chunks().chunkBytes() / KeptOutcomes.LANE_BYTES;
        while (idle.size() > kept && canRetire()) {
            retireOldest();
        }
        evicted &= !idle.isEmpty();
    }

    private boolean canRetire() {
        return !idle.isEmpty() && part.isRunning() && isOn(part) && archive.hasRoom();
    }

    private void retireOldest() {
        ClientLane lane = idle.pollFirstEntry().getKey();
        if (lane.isIdle()) {
            part.context.count(Counter.NAMES_RETIRED);
            lane.retire();
        }
    }
}
