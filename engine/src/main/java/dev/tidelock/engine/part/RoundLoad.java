package dev.tidelock.engine.part;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The values that one part's undecided rounds hold. Its coordinators ask it before they plan another step across a cut. */
public final class RoundLoad extends Occupant {
    private static final long MOST_BYTES = 16L << 20;

    private final Set<Runnable> waiting = new LinkedHashSet<>(0);

    RoundLoad(LivePart part) {
        super(part, Budget.Kind.ROUNDS);
    }

    /** If not, {@code whenRoom} runs once there is. */
    public boolean hasRoom(Runnable whenRoom) {
        rejudge();
        if (isOverLimit()) {
            waiting.add(whenRoom);
        }
        return !isOverLimit();
    }

    @Override
    protected boolean hasRoom() {
        return heapBytes() < MOST_BYTES && super.hasRoom();
    }

    @Override
    public long roomBytes() {
        return Math.min(MOST_BYTES - heapBytes(), super.roomBytes());
    }

    public void add(long moreBytes) {
        if (weigh(heapBytes() + moreBytes)) {
            reviewed();
        }
    }

    @Override
    protected void reviewed() {
        if (!isOverLimit()) {
            List<Runnable> due = List.copyOf(waiting);
            waiting.clear();
            due.forEach(Runnable::run);
        }
    }
}
