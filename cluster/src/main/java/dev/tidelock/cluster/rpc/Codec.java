package dev.tidelock.cluster.rpc;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.model.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The form of records that servers send each other or store: JSON, plain or gzipped. */
public final class Codec {
    // Unknown fields are skipped, so that a later release can add some during a rolling upgrade.
    private static final ObjectMapper MAPPER = Json.MAPPER
            .copy()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .registerModule(new SimpleModule()
                    .addSerializer(ByteString.class, new BytesWriter())
                    .addDeserializer(ByteString.class, new BytesReader()));

    private Codec() {}

    public static ByteString write(Object value) {
        return Json.write(MAPPER, value);
    }

    /** For what is too large to be held twice. It leaves the stream open. */
    public static void write(Object value, OutputStream output) throws IOException {
        MAPPER.writer().without(JsonGenerator.Feature.AUTO_CLOSE_TARGET).writeValue(output, value);
    }

    public static <T> T read(ByteString json, Class<T> type) {
        return Json.read(MAPPER, json, type);
    }

    /** Gzip, which also adds a checksum. */
    public static ByteString pack(Object value) {
        ByteString.Output packed = ByteString.newOutput();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            write(value, out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return packed.toByteString();
    }

    public static <T> T unpack(ByteString packed, Class<T> type) {
        // Reading to the end is what verifies the checksum.
        try (InputStream in = new GZIPInputStream(packed.newInput())) {
            return MAPPER.readValue(in.readAllBytes(), type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class BytesWriter extends JsonSerializer<ByteString> {
        @Override
        public void serialize(ByteString bytes, JsonGenerator out, SerializerProvider provider) throws IOException {
            out.writeBinary(bytes.newInput(), bytes.size());
        }
    }

    private static final class BytesReader extends JsonDeserializer<ByteString> {
        @Override
        public ByteString deserialize(JsonParser in, DeserializationContext context) throws IOException {
            return UnsafeByteOperations.unsafeWrap(in.getBinaryValue());
        }
    }
}
