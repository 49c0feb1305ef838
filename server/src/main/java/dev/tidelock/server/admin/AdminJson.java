package dev.tidelock.server.admin;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.AdminCall;
import dev.tidelock.model.Json;
import dev.tidelock.model.JsonParsers;
import dev.tidelock.model.NearNames;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.ports.JsonText;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads an administrative request, or says which field is wrong. */
public final class AdminJson {
    private static final ByteString EMPTY_OBJECT = ByteString.copyFromUtf8("{}");

    private static final JsonParsers PARSERS = new JsonParsers(JsonParsers.MAX_DEPTH);

    // What a request takes at most while it is read and passed on.
    private static final int COPIES = 5;
    private static final int STRING_BYTES = 90;
    private static final int TOKEN_BYTES = 25;

    /** Nothing is converted from another type, since a guess could drop items. */
    private static final ObjectMapper STRICT = JsonMapper.builder()
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .addModule(new SimpleModule().addDeserializer(String.class, new Text()))
            .build()
            .setSubtypeResolver(Json.MAPPER.getSubtypeResolver());

    private static final class Text extends JsonDeserializer<String> {
        @Override
        public String deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            if (!parser.hasToken(JsonToken.VALUE_STRING)) {
                throw JsonMappingException.from(parser, "it must be a string");
            }
            if (!StandardCharsets.UTF_8.newEncoder().canEncode(parser.getText())) {
                throw JsonMappingException.from(parser, "it has half of a surrogate pair");
            }
            return parser.getText();
        }
    }

    private AdminJson() {}

    /** What {@link #read} would take. Finding that out takes next to nothing. */
    static long heapBytes(ByteString json) {
        long bytes = (long) COPIES * json.size();
        try (JsonParser parser = PARSERS.of(json)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                bytes += token == JsonToken.VALUE_STRING ? STRING_BYTES : token.isStructEnd() ? 0 : TOKEN_BYTES;
            }
        } catch (IOException _) {
            // Reading will stop at the same place, and say why.
        }
        return bytes;
    }

    /** Takes {@code id} and {@code ifVersion}, which stand beside a request's own fields. */
    static final class CallFields extends DeserializationProblemHandler {
        private final Class<?> request;
        private AdminCall call;

        /** {@code sent} holds for what the JSON does not say. */
        CallFields(Class<?> request, AdminCall sent) {
            this.request = request;
            call = sent;
        }

        AdminCall call() {
            return call;
        }

        @Override
        public boolean handleUnknownProperty(
                DeserializationContext context,
                JsonParser parser,
                JsonDeserializer<?> reader,
                Object owner,
                String name)
                throws IOException {
            boolean isId = name.equals("id");
            if (!(request.equals(owner) || request.isInstance(owner)) || !(isId || name.equals("ifVersion"))) {
                return false;
            }
            if (!parser.hasToken(JsonToken.VALUE_NULL)) {
                if (!parser.hasToken(JsonToken.VALUE_STRING)) {
                    throw JsonMappingException.from(parser, "'" + name + "' must be a string");
                }
                call = isId
                        ? new AdminCall(parser.getText(), call.ifVersion())
                        : new AdminCall(call.id(), parser.getText());
            }
            return true;
        }
    }

    public static <T extends Record> T read(ByteString json, Class<T> type) {
        return read(json, type, STRICT.reader());
    }

    static <T extends Record> T read(ByteString json, Class<T> type, CallFields fields) {
        return read(json, type, STRICT.reader().withHandler(fields));
    }

    private static <T extends Record> T read(ByteString json, Class<T> type, ObjectReader reader) {
        try (JsonParser parser = PARSERS.of(json.isEmpty() ? EMPTY_OBJECT : json)) {
            T request = reader.forType(type).readValue(parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION));
            requireFields(request);
            return request;
        } catch (UnrecognizedPropertyException e) {
            throw Failure.BAD_REQUEST.because("there is no field '" + path(e) + "'"
                    + NearNames.suggest(
                            e.getPropertyName(),
                            e.getKnownPropertyIds().stream().map(String::valueOf)));
        } catch (JsonMappingException e) {
            String what = e.getPath().isEmpty() ? "the request" : "the field '" + path(e) + "'";
            throw Failure.BAD_REQUEST.because(what + " has the wrong form: " + JsonText.describe(e));
        } catch (JsonProcessingException e) {
            throw Failure.BAD_REQUEST.because("the request is not JSON: " + JsonText.describe(e));
        } catch (IOException e) {
            throw Failure.BAD_REQUEST.because("the request is not JSON: " + e.getMessage());
        }
    }

    private static String path(JsonMappingException e) {
        return e.getPath().stream()
                .map(step -> step.getFieldName() == null ? Integer.toString(step.getIndex()) : step.getFieldName())
                .collect(Collectors.joining("."));
    }

    private static void requireFields(@Nullable Record request) {
        if (request == null) {
            throw Failure.BAD_REQUEST.because("the request must be a JSON object");
        }
        for (RecordComponent field : request.getClass().getRecordComponents()) {
            if (!field.getAnnotatedType().isAnnotationPresent(Nullable.class) && valueOf(field, request) == null) {
                throw Failure.BAD_REQUEST.because("the field '" + field.getName() + "' is missing");
            }
        }
    }

    private static @Nullable Object valueOf(RecordComponent field, Record request) {
        try {
            return field.getAccessor().invoke(request);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("a request's fields must be public", e);
        }
    }
}
