package dev.tidelock.engine.history;

import com.google.protobuf.CodedInputStream;
import dev.tidelock.engine.Completion;
import dev.tidelock.engine.HistoryReader.Operation;
import dev.tidelock.engine.HistoryReader.Place;
import dev.tidelock.engine.HistoryReader.Step;
import dev.tidelock.engine.history.PageFormat.Name;
import dev.tidelock.engine.history.PageFormat.Numbered;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Reads what one or more {@link PageWriter}s wrote, one after the other. */
final class PageReader {
    private static final List<Completion.Kind> KINDS = List.of(Completion.Kind.values());

    private final Iterator<Value> items;
    private final Consumer<Step> out;
    private final List<Numbered> names = new ArrayList<>();
    private final List<Value> values = new ArrayList<>();
    private List<Value> lastValues = List.of();
    private long pageTime;
    private long lastStep;

    private PageReader(List<Value> items, Consumer<Step> out) {
        this.items = items.iterator();
        this.out = out;
    }

    static void read(List<Value> items, Consumer<Step> out) {
        PageReader reader = new PageReader(items, out);
        try {
            while (reader.items.hasNext()) {
                reader.readPage(reader.items.next().bytes().newCodedInput());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void readPage(CodedInputStream in) throws IOException {
        int flags = in.readUInt32();
        if ((flags & PageFormat.BEGINS_BLOCK) != 0) {
            names.clear();
            values.clear();
            pageTime = 0;
            lastStep = 0;
        }
        pageTime += in.readUInt64();
        long dateMillis = (flags & PageFormat.DATED) == 0 ? 0 : in.readUInt64();
        for (long time = pageTime; !in.isAtEnd(); ) {
            lastStep += in.readSInt64();
            Step[] group = new Step[in.readUInt32()];
            for (int place = 0; place < group.length; place++) {
                long millis = dateMillis == 0 ? Place.millisOf(time) : dateMillis;
                group[place] =
                        new Step(new Place(time++, Effect.Run.step(lastStep, place)), millis, new ArrayList<>(2));
            }
            for (int left = in.readUInt32(); left > 0; left--) {
                readCompletion(in, group);
            }
            for (Step step : group) {
                if (!step.operations().isEmpty()) {
                    out.accept(step);
                }
            }
        }
    }

    private void readCompletion(CodedInputStream in, Step[] group) throws IOException {
        int head = in.readUInt32();
        int number = head >>> PageFormat.FLAG_BITS;
        if (number == names.size()) {
            names.add(new Numbered(new Name(KINDS.get(in.readUInt32()), in.readString(), in.readString()), number));
        }
        Numbered numbered = names.get(number);
        if ((head & PageFormat.OTHER_SEQ) != 0) {
            numbered.nextSeq = in.readUInt64();
        }
        boolean spaced = (head & PageFormat.SPACED) != 0;
        int place = spaced ? in.readUInt32() : 0;
        int stride = spaced ? in.readUInt32() : 1;
        int count = spaced ? in.readUInt32() : group.length;
        if ((head & PageFormat.SAME_VALUES) == 0) {
            lastValues = new ArrayList<>(count);
            while (lastValues.size() < count) {
                lastValues.add(value(in.readUInt32()));
            }
        }
        Name name = numbered.name;
        for (Value value : lastValues) {
            group[place]
                    .operations()
                    .add(new Operation(name.kind(), name.end(), name.client(), numbered.nextSeq++, value));
            place += stride;
        }
    }

    private Value value(int back) {
        if (back != PageFormat.NEW_VALUE) {
            return values.get(values.size() - back);
        }
        values.add(items.next());
        return values.getLast();
    }
}
