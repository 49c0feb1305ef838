package dev.tidelock.engine.store;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * When the items of one buffer came, for its {@link Items}. A stamp dates a span of items by its first. There are never more than
 * {@link #MOST}, because neighbours are merged where that makes the least difference to an age.
 */
final class Stamps {
    private static final int MOST = 256;

    private record Span(long end, long epochMillis) {}

    private final List<Span> spans = new ArrayList<>(1);

    boolean isEmpty() {
        return spans.isEmpty();
    }

    long end() {
        return spans.getLast().end();
    }

    long oldestMillis() {
        return spans.getFirst().epochMillis();
    }

    OptionalLong millisAt(long index) {
        return spans.stream()
                .filter(span -> index < span.end())
                .mapToLong(Span::epochMillis)
                .findFirst();
    }

    void add(long end, long epochMillis) {
        spans.add(new Span(end, epochMillis));
        if (spans.size() > MOST) {
            int closest = 1;
            for (int i = 2; i < spans.size(); i++) {
                closest = errorOfMerging(i, epochMillis) < errorOfMerging(closest, epochMillis) ? i : closest;
            }
            spans.set(
                    closest - 1,
                    new Span(spans.remove(closest).end(), spans.get(closest - 1).epochMillis()));
        }
    }

    void dropBefore(long index) {
        while (!spans.isEmpty() && spans.getFirst().end() <= index) {
            spans.removeFirst();
        }
    }

    /** The effects that date this range, once it has been added to the buffer at {@code end}. */
    List<Effect> describe(int end, long from, long to) {
        List<Effect> effects = new ArrayList<>();
        long dated = from;
        for (Span span : spans) {
            if (dated < Math.min(to, span.end())) {
                dated = Math.min(to, span.end());
                effects.add(new Effect.Stamp(end, to - dated, span.epochMillis()));
            }
        }
        return effects;
    }

    /** By what share the age of a span's last item would be overstated, if it joined the span before it. */
    private double errorOfMerging(int span, long nowMillis) {
        long lastMillis = span + 1 < spans.size() ? spans.get(span + 1).epochMillis() : nowMillis;
        return Math.abs(lastMillis - spans.get(span - 1).epochMillis()) / (1.0 + Math.abs(nowMillis - lastMillis));
    }
}
