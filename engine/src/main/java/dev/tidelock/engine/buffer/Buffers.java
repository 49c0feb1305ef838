package dev.tidelock.engine.buffer;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.proto.Messages;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The buffers of one part. It joins the ends of those that are whole, and passes the halves what their peers say. */
public final class Buffers {
    private final Map<String, BufferHalf> halves = new LinkedHashMap<>();

    public Buffers(LivePart part, List<OwnEnd> ends) {
        join(ends);
        Rings.mark(ends);
        part.account.onRationing(new Passes(part, ends).chore);
    }

    public void greet(int neighbour) {
        halves.values().stream().filter(half -> half.peer == neighbour).forEach(BufferHalf::greet);
    }

    public void receive(Messages.Items items) {
        ((BufferHalf.Reading) half(items.getBuffer())).receive(items);
    }

    public void receive(Messages.Credit credit) {
        ((BufferHalf.Writing) half(credit.getBuffer())).receive(credit);
    }

    /** See {@link BufferHalf#isOutOfStep}. */
    public boolean areOutOfStep() {
        return halves.values().stream().anyMatch(BufferHalf::isOutOfStep);
    }

    private BufferHalf half(String buffer) {
        return requireNonNull(halves.get(buffer));
    }

    private void join(List<OwnEnd> ends) {
        Map<String, BufferEnd> firstEnds = new HashMap<>();
        Map<Integer, ItemWindow> windows = new HashMap<>();
        for (OwnEnd own : ends) {
            if (own instanceof BufferEnd end) {
                if (end.buffer.writerShard() != end.buffer.readerShard()) {
                    end.half = BufferHalf.of(end, peer -> windows.computeIfAbsent(peer, _ -> new ItemWindow()));
                    halves.put(end.buffer.name(), end.half);
                }
                end.twin = firstEnds.putIfAbsent(end.buffer.name(), end);
                if (end.twin != null) {
                    end.twin.twin = end;
                }
                end.weigh();
                end.lane.refresh();
            }
        }
    }
}
