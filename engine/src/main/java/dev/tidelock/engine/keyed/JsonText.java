package dev.tidelock.engine.keyed;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.store.Concatenation;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts items into a JSON object as they were sent, without parsing them. */
final class JsonText {
    private final List<ByteString> texts = new ArrayList<>(3);
    private final List<Value> items = new ArrayList<>(2);
    private String lastText;

    JsonText(String start) {
        lastText = start;
    }

    @CanIgnoreReturnValue
    JsonText text(String json) {
        lastText = lastText.isEmpty() ? json : lastText + json;
        return this;
    }

    @CanIgnoreReturnValue
    JsonText item(Value item) {
        texts.add(ByteString.copyFromUtf8(lastText));
        items.add(item);
        lastText = "";
        return this;
    }

    @CanIgnoreReturnValue
    JsonText list(List<Value> elements) {
        text("[");
        for (int index = 0; index < elements.size(); index++) {
            text(index == 0 ? "" : ",").item(elements.get(index));
        }
        return text("]");
    }

    /** A join's group, or a piece at {@code cancelled}. */
    static JsonText group(String key, List<Value> items) {
        return new JsonText(opening(key)).list(items);
    }

    /** What those of that key begin with, or those of any. */
    static ByteString startOfGroup(@Nullable String key) {
        return ByteString.copyFromUtf8(key == null ? "" : opening(key));
    }

    private static String opening(String key) {
        return "{\"key\":" + key + ",\"items\":";
    }

    /** An object that was made here, with a first field that says where it is. */
    static Value withState(String state, Value object) {
        return new Value(
                ByteString.copyFromUtf8("{\"state\":\"" + state + "\",")
                        .concat(object.bytes().substring(1)),
                false);
    }

    /** Ends the object. */
    Concatenation close() {
        texts.add(ByteString.copyFromUtf8(text("}").lastText));
        return new Concatenation(texts, items);
    }
}
