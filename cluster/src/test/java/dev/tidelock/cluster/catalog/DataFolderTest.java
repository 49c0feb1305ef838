package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    @Test
    void anEarlierReleasesFolderOpensAndThenHasAFormatThatItRefuses(@TempDir Path directory) throws IOException {
        Catalog now = Catalogs.crowd(3);
        var old = new Catalog(
                1, now.clusterId(), now.version(), now.servers(), now.shards(), now.deployments(), now.settings());
        Path file = directory.resolve("catalog.json.gz");
        Files.write(file, Codec.pack(Map.of("server", "s0", "catalog", old)).toByteArray());

        try (var folder = new DataFolder(directory, "s0")) {
            assertThat(folder.load().members()).isEqualTo(now.members());
        }

        JsonNode stored = Codec.unpack(ByteString.copyFrom(Files.readAllBytes(file)), JsonNode.class);
        assertThat(stored.at("/catalog/format").asInt()).isGreaterThan(1);
    }
}
