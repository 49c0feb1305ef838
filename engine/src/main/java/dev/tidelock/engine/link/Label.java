package dev.tidelock.engine.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import dev.tidelock.engine.proto.Messages;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The head of a parcel, which is a frame whose messages all have several hops to go the same way. A label says what other
 * frames say in their first fields, and lists those hops. Its layout is fixed, so a relay rewrites it in place and sends
 * the same bytes on.
 */
final class Label {
    private static final int TAG = Messages.Frame.LABEL_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private static final int SHARD = 0;
    private static final int SENDER = SHARD + Integer.BYTES;
    private static final int RECEIVER = SENDER + 2 * Long.BYTES;
    private static final int SEQ = RECEIVER + 2 * Long.BYTES;
    private static final int HOPS_LEFT = SEQ + Long.BYTES;
    /** The shards after the first receiver, the furthest first. */
    private static final int HOPS = HOPS_LEFT + Integer.BYTES;

    private final ByteBuffer bytes;
    private final int start;

    private Label(ByteBuffer bytes, int start) {
        this.bytes = bytes;
        this.start = start;
    }

    /** @param way the shards that the parcel is to reach, beginning with the neighbour */
    static Label along(List<Integer> way) {
        List<Integer> onward = way.subList(1, way.size());
        ByteBuffer bytes = ByteBuffer.allocate(HOPS + onward.size() * Integer.BYTES);
        bytes.position(HOPS_LEFT).putInt(onward.size());
        onward.reversed().forEach(bytes::putInt);
        return new Label(bytes, 0);
    }

    /** The label inside an encoded frame, or null if that is no parcel. */
    static @Nullable Label in(byte[] frame, int offset) {
        if (frame[offset] != TAG) {
            return null;
        }
        int lengthEnd = offset + 1;
        while (frame[lengthEnd] < 0) {
            lengthEnd++;
        }
        return new Label(ByteBuffer.wrap(frame), lengthEnd + 1);
    }

    /** Makes an ordinary frame of a parcel. */
    static Messages.Frame open(Messages.Frame parcel) {
        Label label = new Label(parcel.getLabel().asReadOnlyByteBuffer().slice(), 0);
        return Link.head(label.shard(), label.epoch(SENDER), label.epoch(RECEIVER), label.seq())
                .addAllMessages(parcel.getMessagesList())
                .build();
    }

    /** Encodes a parcel. The label is encoded apart from the messages, so that it comes first. */
    ByteString attachTo(Messages.Frame messages) {
        return Messages.Frame.newBuilder()
                .setLabel(ByteString.copyFrom(bytes.rewind()))
                .build()
                .toByteString()
                .concat(messages.toByteString());
    }

    int shard() {
        return bytes.getInt(start + SHARD);
    }

    long seq() {
        return bytes.getLong(start + SEQ);
    }

    boolean isBetween(Messages.Epoch sender, Messages.Epoch receiver) {
        return has(SENDER, sender) && has(RECEIVER, receiver);
    }

    /** The shard to pass the parcel to, or {@link Links#NOT_PASSED} if it has arrived. */
    int nextHop() {
        int left = bytes.getInt(start + HOPS_LEFT);
        return left == 0 ? Links.NOT_PASSED : bytes.getInt(start + HOPS + (left - 1) * Integer.BYTES);
    }

    void advance() {
        bytes.putInt(start + HOPS_LEFT, bytes.getInt(start + HOPS_LEFT) - 1);
    }

    void address(int shard, Messages.Epoch sender, Messages.Epoch receiver, long seq) {
        bytes.putInt(start + SHARD, shard).putLong(start + SEQ, seq);
        put(SENDER, sender);
        put(RECEIVER, receiver);
    }

    private Messages.Epoch epoch(int at) {
        return Messages.Epoch.newBuilder()
                .setTerm(bytes.getLong(start + at))
                .setNumber(bytes.getLong(start + at + Long.BYTES))
                .build();
    }

    private boolean has(int at, Messages.Epoch epoch) {
        return bytes.getLong(start + at) == epoch.getTerm()
                && bytes.getLong(start + at + Long.BYTES) == epoch.getNumber();
    }

    private void put(int at, Messages.Epoch epoch) {
        bytes.putLong(start + at, epoch.getTerm()).putLong(start + at + Long.BYTES, epoch.getNumber());
    }
}
