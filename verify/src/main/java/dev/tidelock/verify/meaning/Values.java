package dev.tidelock.verify.meaning;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.hash.Hashing;
import dev.tidelock.model.Json;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares items by what they mean: numbers across types, and objects whatever their spacing and order. */
public final class Values {
    private Values() {}

    /** The item as a tree, or a missing node if it is opaque. */
    public static JsonNode tree(Value value) {
        return value.opaque() ? MissingNode.getInstance() : Json.read(value.bytes(), JsonNode.class);
    }

    /** Whether a channel can give a value that it did not get or start with. */
    public static boolean makes(Primitive primitive) {
        return primitive instanceof Primitive.Transformer
                || primitive instanceof Primitive.Rules
                || primitive instanceof Primitive.SyncSpout;
    }

    /** Whether both are empty, or both mean the same. */
    public static boolean same(@Nullable Value one, @Nullable Value other) {
        if (one == null || other == null) {
            return one == null && other == null;
        }
        return one.equals(other) || key(one) == key(other);
    }

    /** A hash that is equal for items that mean the same. */
    public static long key(Value value) {
        return value.opaque() ? value.fingerprint() : key(tree(value));
    }

    private static long key(JsonNode node) {
        long key = node.getNodeType().name().hashCode();
        if (node.isObject()) {
            for (Map.Entry<String, JsonNode> field : node.properties()) {
                key += mix(hash(field.getKey()), key(field.getValue()));
            }
        } else if (node.isArray()) {
            for (JsonNode element : node) {
                key = mix(key, key(element));
            }
        } else if (node.isNumber() && Double.isFinite(node.doubleValue())) {
            key += hash(node.decimalValue().stripTrailingZeros().toString());
        } else {
            key += hash(node.asText());
        }
        return mix(key);
    }

    public static long hash(CharSequence text) {
        return Hashing.farmHashFingerprint64().hashUnencodedChars(text).asLong();
    }

    /** Scatters a number over all 64 bits; no two numbers give the same result. */
    public static long mix(long number) {
        long bits = (number + 0x9e3779b97f4a7c15L) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 29)) * 0x94d049bb133111ebL;
        bits = (bits ^ (bits >>> 32)) * 0xd6e8feb86659fd93L;
        return bits ^ (bits >>> 31);
    }

    public static long mix(long first, long second) {
        return mix(mix(first) + second);
    }
}
