package dev.tidelock.engine.link;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.RecordWriter;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Tells the host where a round's items lie: first in the frames that carry its {@link Cargo}, and then in the record that commits it.
 * The host can so send the same bytes less often. Nothing in the engine depends on it. See docs/internals/forwarding.md.
 */
public final class SentCargoes {
    /** The rounds of one coordinator. Its items may be logged before they are sent, or never, and its last round shows that. */
    public static final class Stream {
        private boolean isLoggedAfterwards;
    }

    /** One round's cargo. */
    public static final class Sent {
        private final Stream stream;
        private final long number;
        private final List<Value> items;
        private final ImmutableIntArray.Builder places;

        // The first item that has not been found in the record, and where its encoding begins.
        private int next;
        private int nextOffset;

        private Sent(Stream stream, long number, List<Value> items) {
            this.stream = stream;
            this.number = number;
            this.items = items;
            places = ImmutableIntArray.builder(Turn.Quotes.INTS * items.size());
        }

        /** A record has a round's items in the cargo's order, so comparing with the next one spares a table. */
        @SuppressWarnings("ReferenceEquality")
        private boolean quote(Value logged, int recordOffset) {
            while (next < items.size() && !RecordWriter.isPlaced(items.get(next))) {
                nextOffset += Cargo.encodedBytes(items.get(next++));
            }
            if (next == items.size() || items.get(next) != logged) {
                return false;
            }
            places.add(recordOffset).add(nextOffset + Cargo.headBytes(logged)).add(logged.size());
            nextOffset += Cargo.encodedBytes(items.get(next++));
            return true;
        }
    }

    /** The numbers of this turn's cargoes that the log will probably have. */
    private final IdentityHashMap<ByteString, Long> leaving = new IdentityHashMap<>(2);

    private final List<Sent> committed = new ArrayList<>();

    /** A round sends its cargo in this turn. The number tells it from the engine's others. */
    public Sent send(Stream stream, long number, List<Value> items, ByteString encoded) {
        if (stream.isLoggedAfterwards) {
            leaving.put(encoded, number);
        }
        return new Sent(stream, number, items);
    }

    /** The open record commits its round. */
    public void commit(Sent cargo) {
        committed.add(cargo);
    }

    /** Those of this turn's cargoes that a frame has, which is made of these messages. */
    List<Turn.Cargo> in(ByteString frame, List<Messages.Message> messages) {
        if (leaving.isEmpty()) {
            return List.of();
        }
        List<Turn.Cargo> cargoes = new ArrayList<>(2);
        for (int place = 0; place < messages.size(); place++) {
            ByteString cargo = messages.get(place).getPrepare().getCargo();
            Long number = leaving.get(cargo);
            if (number != null) {
                cargoes.add(new Turn.Cargo(number, offsetOfCargo(frame, place), cargo.size()));
            }
        }
        return cargoes;
    }

    void endTurn() {
        if (!leaving.isEmpty()) {
            leaving.clear();
        }
    }

    /** To be called just before the record is finished. */
    public List<Turn.Quotes> quotesIn(RecordWriter record) {
        if (committed.isEmpty()) {
            return List.of();
        }
        record.forEachPlaced((value, offset) -> {
            for (int tried = 0; tried < committed.size(); tried++) {
                if (committed.get(tried).quote(value, offset)) {
                    return;
                }
            }
        });
        List<Turn.Quotes> all = new ArrayList<>(committed.size());
        for (Sent cargo : committed) {
            var quotes = new Turn.Quotes(cargo.number, cargo.places.build());
            cargo.stream.isLoggedAfterwards = 2 * quotes.count() > cargo.items.size();
            all.add(quotes);
        }
        committed.clear();
        return all;
    }

    private static int offsetOfCargo(ByteString frame, int message) {
        CodedInputStream in = frame.newCodedInput();
        try {
            for (int earlier = 0; earlier < message; earlier++) {
                in.skipRawBytes(enter(in, Messages.Frame.MESSAGES_FIELD_NUMBER));
            }
            var _ = enter(in, Messages.Frame.MESSAGES_FIELD_NUMBER);
            var _ = enter(in, Messages.Message.PREPARE_FIELD_NUMBER);
            var _ = enter(in, Messages.Prepare.CARGO_FIELD_NUMBER);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return in.getTotalBytesRead();
    }

    /** Goes to the content of the next such field, and returns its length. */
    private static int enter(CodedInputStream in, int field) throws IOException {
        for (int tag = in.readTag(); WireFormat.getTagFieldNumber(tag) != field; tag = in.readTag()) {
            in.skipField(tag);
        }
        return in.readRawVarint32();
    }
}
