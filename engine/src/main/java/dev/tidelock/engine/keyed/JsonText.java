package dev.tidelock.engine.keyed;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;

/** Puts items into a JSON text as they were sent, without parsing them. */
final class JsonText {
    private final List<ByteString> pieces = new ArrayList<>();
    private int size;

    JsonText(String start) {
        text(start);
    }

    @CanIgnoreReturnValue
    JsonText text(String json) {
        return add(ByteString.copyFromUtf8(json));
    }

    @CanIgnoreReturnValue
    JsonText item(Value item) {
        return add(item.bytes());
    }

    @CanIgnoreReturnValue
    JsonText list(List<Value> items) {
        text("[");
        for (int index = 0; index < items.size(); index++) {
            text(index == 0 ? "" : ",").item(items.get(index));
        }
        return text("]");
    }

    /** An object that was made here, with a first field that says where it is. */
    static Value withState(String state, Value object) {
        return new JsonText("{\"state\":\"" + state + "\",")
                .add(object.bytes().substring(1, object.size() - 1))
                .close();
    }

    /** Ends the object. */
    Value close() {
        byte[] whole = new byte[size + 1];
        int length = 0;
        for (ByteString piece : pieces) {
            piece.copyTo(whole, length);
            length += piece.size();
        }
        whole[length] = '}';
        return Value.toKeep(UnsafeByteOperations.unsafeWrap(whole), false);
    }

    @CanIgnoreReturnValue
    private JsonText add(ByteString piece) {
        pieces.add(piece);
        size += piece.size();
        return this;
    }
}
