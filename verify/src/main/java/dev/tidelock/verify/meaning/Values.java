package dev.tidelock.verify.meaning;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.hash.Hashing;
import dev.tidelock.model.Json;
import dev.tidelock.model.JsonParsers;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Racks;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares items by what they mean: numbers across types, and objects whatever their spacing and order. */
public final class Values {
    /** A join or jobs wraps its items, so what it gives may be nested deeper than any put. */
    public static final ObjectMapper MAPPER = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNestingDepth(Integer.MAX_VALUE)
                    .build())
            .streamWriteConstraints(StreamWriteConstraints.builder()
                    .maxNestingDepth(Integer.MAX_VALUE)
                    .build())
            .build());

    private Values() {}

    public static Value of(JsonNode tree) {
        return new Value(Json.write(MAPPER, tree), false);
    }

    /** Whether it is nested more deeply than an expression reads. */
    static boolean isTooDeep(JsonNode tree) {
        List<JsonNode> level = List.of(tree);
        for (int depth = 0; depth < JsonParsers.MAX_DEPTH && !level.isEmpty(); depth++) {
            level = level.stream()
                    .flatMap(JsonNode::valueStream)
                    .filter(JsonNode::isContainerNode)
                    .toList();
        }
        return !level.isEmpty();
    }

    /** The item as a tree, or a missing node if it is opaque. */
    public static JsonNode tree(Value value) {
        return value.opaque() ? MissingNode.getInstance() : Json.read(MAPPER, value.bytes(), JsonNode.class);
    }

    /** As {@link #tree}, with every digit of its numbers. */
    public static JsonNode exactTree(Value value) {
        try {
            return MAPPER.reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                    .readTree(value.toString());
        } catch (IOException | NumberFormatException _) {
            // An exponent may be beyond what a BigDecimal takes.
            return tree(value);
        }
    }

    /** Whether it is a join, jobs, a mailbox or a rack, which gives its items in another order, and may put them inside others. */
    public static boolean regroups(Primitive primitive) {
        return primitive instanceof Primitive.Join
                || primitive instanceof Primitive.Jobs
                || primitive instanceof Primitive.Mailbox
                || Racks.isRack(primitive);
    }

    /** Whether a channel can give a value that it did not get or start with. */
    public static boolean makes(Primitive primitive) {
        return primitive instanceof Primitive.Transformer
                || primitive instanceof Primitive.Stamp
                || primitive instanceof Primitive.Log
                || primitive instanceof Primitive.Rules
                || primitive instanceof Primitive.SyncSpout
                || regroups(primitive);
    }

    /** Whether both are empty, or a guard finds them equal. */
    public static boolean same(@Nullable Value one, @Nullable Value other) {
        if (one == null || other == null) {
            return one == null && other == null;
        }
        return one.equals(other)
                || (!one.opaque()
                        && !other.opaque()
                        && Standard.equal(Expression.toCel(exactTree(one)), Expression.toCel(exactTree(other))));
    }

    /** A hash that is equal for items that mean the same. Every digit of a number counts. */
    public static long key(Value value) {
        if (value.opaque()) {
            return value.fingerprint();
        }
        try (JsonParser parser = MAPPER.createParser(value.bytes().newInput())) {
            parser.nextToken();
            return key(parser);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long key(JsonParser parser) throws IOException {
        JsonToken token = parser.currentToken();
        if (token == null) {
            return 0;
        }
        if (token.isNumeric()) {
            return hash(exactly(parser.getText()));
        }
        long key = mix(token.id());
        if (token == JsonToken.START_OBJECT) {
            // Of a repeated name the last counts.
            Map<String, Long> fields = new HashMap<>();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                parser.nextToken();
                fields.put(name, mix(hash(name), key(parser)));
            }
            key += fields.values().stream().mapToLong(Long::longValue).sum();
        } else if (token == JsonToken.START_ARRAY) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                key = mix(key, key(parser));
            }
        } else {
            key += hash(parser.getText());
        }
        return mix(key);
    }

    /** One text for all ways to write a number. Its exponent may be beyond what a BigDecimal takes. */
    private static String exactly(String number) {
        int mark = Math.max(number.indexOf('e'), number.indexOf('E'));
        BigDecimal digits = new BigDecimal(mark < 0 ? number : number.substring(0, mark)).stripTrailingZeros();
        BigInteger exponent = mark < 0 ? BigInteger.ZERO : new BigInteger(number.substring(mark + 1));
        return digits.signum() == 0
                ? "0"
                : digits.unscaledValue() + "e" + exponent.subtract(BigInteger.valueOf(digits.scale()));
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
