package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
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

        Files.setLastModifiedTime(file, FileTime.fromMillis(1_000_000));
        // A file system that keeps no birth times cannot show that the file was put back.
        boolean putBack = !Files.getAttribute(file, "creationTime").equals(Files.getLastModifiedTime(file));

        try (var folder = new DataFolder(directory, "s0")) {
            assertThat(folder.load().members()).isEqualTo(now.members());
            assertThat(folder.isPutBack()).isEqualTo(putBack);
        }
        try (var folder = new DataFolder(directory, "s0")) {
            folder.load();
            assertThat(folder.isPutBack()).as("still known for a backup").isEqualTo(putBack);
        }

        JsonNode stored = Codec.unpack(ByteString.copyFrom(Files.readAllBytes(file)), JsonNode.class);
        assertThat(stored.at("/catalog/format").asInt()).isGreaterThan(1);
    }
}
