package dev.tidelock.engine.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.tidelock.engine.Completion;
import dev.tidelock.engine.history.PageFormat.Name;
import dev.tidelock.engine.history.PageFormat.Numbered;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Writes the pages of one block, in the {@link PageFormat}. */
final class PageWriter {
    private static final int BUFFER_BYTES = 256;

    private final ByteString.Output page = ByteString.newOutput();
    private final CodedOutputStream out = CodedOutputStream.newInstance(page, BUFFER_BYTES);
    private final Map<Name, Numbered> names = new HashMap<>();
    private final IdentityHashMap<Value, Integer> numbers = new IdentityHashMap<>();

    /** The open page's place, and then its values. Empty while there is none. */
    private final List<Value> items = new ArrayList<>();

    private boolean isBegun;
    private long pageTime;
    private long lastStep;
    private long valueBytes;

    boolean hasPage() {
        return !items.isEmpty();
    }

    /** What the open page's values take of the heap. */
    long valueBytes() {
        return valueBytes;
    }

    /**
     * The steps of a page have consecutive times, so {@code time} counts only for its first.
     *
     * @param dateMillis the same for all of a page, and 0 if {@code time} tells it
     */
    void add(long time, long dateMillis, long firstStep, int count, List<Completion> completions) {
        try {
            if (!hasPage()) {
                items.add(Value.NULL);
                out.writeUInt32NoTag(
                        (isBegun ? 0 : PageFormat.BEGINS_BLOCK) | (dateMillis == 0 ? 0 : PageFormat.DATED));
                out.writeUInt64NoTag(time - pageTime);
                if (dateMillis != 0) {
                    out.writeUInt64NoTag(dateMillis);
                }
                isBegun = true;
                pageTime = time;
            }
            out.writeSInt64NoTag(firstStep - lastStep);
            lastStep = firstStep;
            out.writeUInt32NoTag(count);
            out.writeUInt32NoTag(completions.size());
            List<Value> before = List.of();
            for (Completion completion : completions) {
                write(completion, firstStep, count, areSame(completion.values(), before));
                before = completion.values();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the open page, and then its values. */
    List<Value> finishPage() {
        try {
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        items.set(0, Value.copyOf(page.toByteString(), true));
        List<Value> finished = List.copyOf(items);
        page.reset();
        items.clear();
        valueBytes = 0;
        return finished;
    }

    private void write(Completion completion, long firstStep, int count, boolean sameValues) throws IOException {
        Name name = new Name(completion.kind(), completion.end(), completion.client());
        int known = names.size();
        Numbered numbered = names.get(name);
        if (numbered == null) {
            numbered = new Numbered(name, known);
            names.put(name, numbered);
        }
        List<Value> values = completion.values();
        boolean otherSeq = completion.firstSeq() != numbered.nextSeq;
        boolean spaced = values.size() != count;
        out.writeUInt32NoTag(numbered.number << PageFormat.FLAG_BITS
                | (otherSeq ? PageFormat.OTHER_SEQ : 0)
                | (spaced ? PageFormat.SPACED : 0)
                | (sameValues ? PageFormat.SAME_VALUES : 0));
        if (numbered.number == known) {
            out.writeUInt32NoTag(ordinal(name.kind()));
            out.writeStringNoTag(name.end());
            out.writeStringNoTag(name.client());
        }
        if (otherSeq) {
            out.writeUInt64NoTag(completion.firstSeq());
        }
        numbered.nextSeq = completion.firstSeq() + values.size();
        if (spaced) {
            out.writeUInt64NoTag((completion.firstStep() - firstStep) / 2);
            out.writeUInt32NoTag(completion.stride());
            out.writeUInt32NoTag(values.size());
        }
        for (int place = 0; !sameValues && place < values.size(); place++) {
            write(values.get(place));
        }
    }

    private void write(Value value) throws IOException {
        int next = numbers.size();
        Integer earlier = numbers.putIfAbsent(value, next);
        out.writeUInt32NoTag(earlier == null ? PageFormat.NEW_VALUE : next - earlier);
        if (earlier == null) {
            items.add(value);
            valueBytes += value.heapBytes();
        }
    }

    @SuppressWarnings("EnumOrdinal")
    private static int ordinal(Completion.Kind kind) {
        return kind.ordinal();
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean areSame(List<Value> some, List<Value> others) {
        boolean same = some.size() == others.size();
        for (int place = 0; same && some != others && place < some.size(); place++) {
            same = some.get(place) == others.get(place);
        }
        return same;
    }
}
