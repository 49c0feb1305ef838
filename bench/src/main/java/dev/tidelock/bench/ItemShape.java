package dev.tidelock.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Makes an entry's items: {@code {"id":"…", FIELDS, "pad":"…"}}, with a blank where {@link ItemId} goes. */
final class ItemShape {
    static final Set<String> OWN_FIELDS = Set.of("id", "pad");
    static final String KEY = "key";
    static final int MAX_COMBINATIONS = 1 << 14;
    static final String OPENING = "{\"id\":\"";

    /** Padding is copied from random places in this text, since drawing each byte took a tenth of a hot writer's thread. */
    private static final byte[] RANDOM_TEXT = randomText(128 << 10);

    private static final int PIECE_BYTES = 1 << 10;

    /** It follows the id, and has room for any int. */
    private static final String BLANK_KEY = "\"key\":          0,";

    private static final int KEY_END = OPENING.length() + ItemId.LENGTH + "\",".length() + BLANK_KEY.indexOf(',');

    /** Null if items have no field {@code key}. */
    final @Nullable Keys keys;

    private final int[] sizes;
    private final List<Value> combinations = new ArrayList<>();
    /** For each combination, everything before the padding. */
    private final byte[][] heads;

    ItemShape(List<Integer> sizes, Map<String, List<JsonNode>> fields, @Nullable Keys keys) {
        this.keys = keys;
        this.sizes = sizes.stream().mapToInt(Integer::intValue).toArray();
        heads = new byte[fields.values().stream().mapToInt(List::size).reduce(1, (a, b) -> a * b)][];
        for (int combination = 0; combination < heads.length; combination++) {
            ObjectNode drawn = JsonNodeFactory.instance.objectNode();
            int rest = combination;
            for (Map.Entry<String, List<JsonNode>> field : fields.entrySet()) {
                drawn.set(
                        field.getKey(),
                        field.getValue().get(rest % field.getValue().size()));
                rest /= field.getValue().size();
            }
            String text = drawn.toString();
            combinations.add(Value.json(text));
            String members = (keys != null ? BLANK_KEY : "")
                    + (drawn.isEmpty() ? "" : text.substring(1, text.length() - 1) + ",");
            heads[combination] = (OPENING + "0".repeat(ItemId.LENGTH) + "\"," + members + "\"pad\":\"").getBytes(UTF_8);
        }
    }

    int combinations() {
        return heads.length;
    }

    /** The drawn fields of a combination, as a JSON object. */
    Value fields(int combination) {
        return combinations.get(combination);
    }

    /** A size too small for the id and the fields gives an item with no padding. */
    byte[] make(int combination, SplittableRandom random) {
        byte[] head = heads[combination];
        int size = sizes.length == 1 ? sizes[0] : sizes[random.nextInt(sizes.length)];
        byte[] item = new byte[Math.max(size, head.length + 2)];
        for (int at = head.length; at < item.length; at += PIECE_BYTES) {
            int from = random.nextInt(RANDOM_TEXT.length - PIECE_BYTES);
            System.arraycopy(RANDOM_TEXT, from, item, at, Math.min(PIECE_BYTES, item.length - at));
        }
        System.arraycopy(head, 0, item, 0, head.length);
        item[item.length - 2] = '"';
        item[item.length - 1] = '}';
        return item;
    }

    static void setKey(byte[] item, int key) {
        int at = KEY_END;
        for (int rest = key; rest > 0; rest /= 10) {
            item[--at] = (byte) ('0' + rest % 10);
        }
    }

    /** Six random bits each, from {@code <} to {@code |} without the backslash, so none needs escaping. */
    private static byte[] randomText(int length) {
        var random = new SplittableRandom();
        byte[] text = new byte[length];
        for (int at = 0; at < length; at++) {
            int bits = random.nextInt(64);
            text[at] = (byte) ('<' + bits + bits / 32);
        }
        return text;
    }
}
