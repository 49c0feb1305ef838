package dev.tidelock.server.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.google.protobuf.ByteString;
import dev.tidelock.model.Json;
import dev.tidelock.model.NearNames;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.ports.JsonText;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads an administrative request, or says which field is wrong. */
public final class AdminJson {
    private static final ByteString EMPTY_OBJECT = ByteString.copyFromUtf8("{}");

    private AdminJson() {}

    public static <T extends Record> T read(ByteString json, Class<T> type) {
        try {
            T request = Json.MAPPER
                    .readerFor(type)
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readValue((json.isEmpty() ? EMPTY_OBJECT : json).newInput());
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
