package dev.tidelock.engine.buffer;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Items;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The buffers of one part. It joins the ends of those that are whole, and passes the halves what their peers say. */
public final class Buffers {
    /** By then a shard whose copies are all in reach has answered, or said that it has stopped. */
    private static final long WORD_DUE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long LOOK_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Map<String, BufferHalf> halves = new LinkedHashMap<>();

    public Buffers(LivePart part, List<OwnEnd> ends) {
        join(ends);
        // The host, which says when a buffer is long, is attached only after this.
        for (OwnEnd own : ends) {
            if (own instanceof BufferEnd end && end.store.items().size() > 1) {
                part.context.sweeping.add(end::reweigh);
            }
        }
        Rings.mark(ends);
        part.backlog.watch(new Enclosure(part, ends)::review);
        long dueNanos = part.context.nowNanos + WORD_DUE_NANOS;
        if (!withUnusedCredit().isEmpty()) {
            part.context.timers.after(0, () -> reviewSavedCredit(part, dueNanos));
        }
    }

    /** A new leader goes by a saved credit only if it cannot expect word of the reading half, which may have been put back. */
    private void reviewSavedCredit(LivePart part, long dueNanos) {
        if (!part.isAlive()) {
            return;
        }
        withUnusedCredit().stream()
                .filter(half -> part.context.nowNanos >= dueNanos
                        || part.context.host.missesCopyOf(part.partLocations.shardOf(half.peer)))
                .forEach(BufferHalf.Writing::trustSavedCredit);
        if (!withUnusedCredit().isEmpty()) {
            part.context.timers.after(LOOK_EVERY_NANOS, () -> reviewSavedCredit(part, dueNanos));
        }
    }

    private List<BufferHalf.Writing> withUnusedCredit() {
        return halves.values().stream()
                .filter(BufferHalf.Writing.class::isInstance)
                .map(BufferHalf.Writing.class::cast)
                .filter(BufferHalf.Writing::doubtsCredit)
                .toList();
    }

    public void greet(int neighbour) {
        halves.values().stream().filter(half -> half.peer == neighbour).forEach(BufferHalf::greet);
    }

    /** The neighbour may have lost its reading halves. One that it still has grants its places again. */
    public void cancelCredit(int neighbour) {
        for (BufferHalf half : halves.values()) {
            if (half.peer == neighbour && half instanceof BufferHalf.Writing writing && writing.cancelCredit()) {
                writing.greet();
            }
        }
    }

    public void receive(Messages.Items items) {
        ((BufferHalf.Reading) half(items.getBuffer())).receive(items);
    }

    public void receive(Messages.Credit credit) {
        ((BufferHalf.Writing) half(credit.getBuffer())).receive(credit);
    }

    public void receive(Messages.Room room) {
        switch (half(room.getBuffer())) {
            case BufferHalf.Writing writing -> writing.roomQuestions.hear(room);
            case BufferHalf.Reading reading -> reading.roomAnswers.hear(room);
        }
    }

    /** Whether each half whose other half is at that neighbour has heard from it in this term. */
    public boolean haveHeard(int neighbour) {
        return halves.values().stream().allMatch(half -> half.peer != neighbour || half.compared);
    }

    /** See {@link BufferHalf#isOutOfStep}. */
    public boolean areOutOfStep() {
        return halves.values().stream().anyMatch(BufferHalf::isOutOfStep);
    }

    /** See {@link BufferHalf#isUnsettled}. */
    public boolean areUnsettled() {
        return halves.values().stream().anyMatch(BufferHalf::isUnsettled);
    }

    /** A reading half may have been lost since it was last heard, so each is asked again. */
    public void pause() {
        halves.values().stream().filter(BufferHalf.Writing.class::isInstance).forEach(BufferHalf::greet);
    }

    public void resume() {
        halves.values().forEach(BufferHalf::resume);
    }

    private BufferHalf half(String buffer) {
        return requireNonNull(halves.get(buffer));
    }

    private void join(List<OwnEnd> ends) {
        Map<Items, BufferEnd> firstEnds = new HashMap<>();
        Map<Integer, ItemWindow> windows = new HashMap<>();
        for (OwnEnd own : ends) {
            if (own instanceof BufferEnd end) {
                if (end.buffer.writerShard() != end.buffer.readerShard()) {
                    end.half = BufferHalf.of(end, peer -> windows.computeIfAbsent(peer, _ -> new ItemWindow()));
                    halves.put(end.buffer.name(), end.half);
                }
                BufferEnd twin = firstEnds.putIfAbsent(end.store.items(), end);
                if (twin != null) {
                    end.pair(twin);
                    twin.pair(end);
                }
                end.weigh();
                end.lane.refresh();
            }
        }
    }
}
