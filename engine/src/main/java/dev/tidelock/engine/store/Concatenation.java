package dev.tidelock.engine.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.model.Value;
import java.util.List;

/** A JSON text with items inside it: a text, an item, a text and so on, with a text at the end. A record can give it without repeating the items. */
public record Concatenation(List<ByteString> texts, List<Value> items) {
    public Value join() {
        int size = texts.getLast().size();
        for (int place = 0; place < items.size(); place++) {
            size += texts.get(place).size() + items.get(place).size();
        }
        byte[] whole = new byte[size];
        for (int piece = 0, length = 0; length < size; piece++) {
            ByteString bytes =
                    piece % 2 == 0 ? texts.get(piece / 2) : items.get(piece / 2).bytes();
            bytes.copyTo(whole, length);
            length += bytes.size();
        }
        return Value.toKeep(UnsafeByteOperations.unsafeWrap(whole), false);
    }
}
