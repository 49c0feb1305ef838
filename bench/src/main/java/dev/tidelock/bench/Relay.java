package dev.tidelock.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.tidelock.client.Payload;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Puts each item that its reader takes, or a worker's result for it, under a new id, and acknowledges the take once the put has settled. */
final class Relay {
    private static final byte[] WRAPPER =
            (ItemShape.OPENING + "0".repeat(ItemId.LENGTH) + "\",\"item\":").getBytes(UTF_8);

    private record Taken(Payload item, long atNanos, Runnable acknowledge) {}

    private final Writer writer;
    private final Timeline timeline;
    private final @Nullable Handler handler;
    private final int kind;
    private final Queue<Taken> waiting = new ArrayDeque<>();

    Relay(Writer writer, Timeline timeline, @Nullable Handler handler) {
        this.handler = handler;
        this.writer = writer;
        this.timeline = timeline;
        kind = writer.kind(Value.NULL);
    }

    void pass(Payload item, long nowNanos, Runnable acknowledge) {
        Payload passed = handler == null ? item : handler.result(item);
        if (passed == null) {
            acknowledge.run();
            return;
        }
        waiting.add(new Taken(passed, nowNanos, acknowledge));
        putWaiting();
    }

    private void putWaiting() {
        while (!waiting.isEmpty() && writer.hasRoom()) {
            Taken taken = waiting.remove();
            byte[] item = taken.item().opaque()
                    ? "null".getBytes(UTF_8)
                    : taken.item().bytes().toByteArray();
            int idAt = ItemId.find(item, item.length);
            if (idAt < 0) {
                item = Bytes.concat(WRAPPER, item, new byte[] {'}'});
                idAt = ItemShape.OPENING.length();
            }
            writer.put(item, idAt, kind, Math.max(0, taken.atNanos()), timeline.now(), () -> {
                taken.acknowledge().run();
                putWaiting();
            });
        }
    }
}
