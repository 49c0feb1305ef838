package dev.tidelock.engine.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Writes and reads a {@link Messages.Cargo} with no message for each item, since every item that crosses a cut to a reader is in one. */
public final class Cargo {
    private static final int ITEM = Messages.Cargo.ITEMS_FIELD_NUMBER;
    private static final int DATA = Messages.Item.DATA_FIELD_NUMBER;
    private static final int OPAQUE = Messages.Item.OPAQUE_FIELD_NUMBER;
    private static final int TAG_BYTES = 1;

    private Cargo() {}

    public static ByteString encode(List<Value> items) {
        int bytes = 0;
        for (Value item : items) {
            bytes += encodedBytes(item);
        }
        byte[] encoded = new byte[bytes];
        CodedOutputStream out = CodedOutputStream.newInstance(encoded);
        try {
            for (Value item : items) {
                out.writeTag(ITEM, WireFormat.WIRETYPE_LENGTH_DELIMITED);
                out.writeUInt32NoTag(itemBytes(item));
                out.writeTag(DATA, WireFormat.WIRETYPE_LENGTH_DELIMITED);
                item.writeTo(out);
                if (item.opaque()) {
                    out.writeBool(OPAQUE, true);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return UnsafeByteOperations.unsafeWrap(encoded);
    }

    /** The values do not keep the cargo alive. */
    public static List<Value> decode(ByteString cargo) {
        List<Value> items = new ArrayList<>();
        CodedInputStream in = cargo.newCodedInput();
        in.enableAliasing(true);
        try {
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == ITEM) {
                    int outer = in.pushLimit(in.readRawVarint32());
                    items.add(readItem(in));
                    in.popLimit(outer);
                } else {
                    in.skipField(tag);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return items;
    }

    private static Value readItem(CodedInputStream in) throws IOException {
        ByteString data = ByteString.EMPTY;
        boolean opaque = false;
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case DATA -> data = in.readBytes();
                case OPAQUE -> opaque = in.readBool();
                default -> in.skipField(tag);
            }
        }
        return Value.copyOf(data, opaque);
    }

    static int encodedBytes(Value item) {
        return fieldBytes(itemBytes(item));
    }

    /** How many of those come before the item's own bytes. */
    static int headBytes(Value item) {
        return encodedBytes(item) - itemBytes(item) + fieldBytes(item.size()) - item.size();
    }

    private static int itemBytes(Value item) {
        return fieldBytes(item.size()) + (item.opaque() ? CodedOutputStream.computeBoolSize(OPAQUE, true) : 0);
    }

    private static int fieldBytes(int contentBytes) {
        return TAG_BYTES + CodedOutputStream.computeUInt32SizeNoTag(contentBytes) + contentBytes;
    }
}
