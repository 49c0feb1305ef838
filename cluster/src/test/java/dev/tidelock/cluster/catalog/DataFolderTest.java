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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFolderTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUnsealedCopyCountsAsOneUnlessAServerHasRunInIt(boolean hasRun, @TempDir Path directory) throws IOException {
        try (var folder = new DataFolder(directory, "s0")) {
            folder.save(Catalogs.crowd(3));
            Path vote =
                    Files.createDirectories(folder.groups().resolve("shard-1")).resolve("vote");
            Files.writeString(vote, "vote");
            Files.setLastModifiedTime(directory.resolve("catalog.json.gz"), FileTime.fromMillis(1000));
            if (!hasRun) {
                Files.setLastModifiedTime(vote, FileTime.fromMillis(1000));
            }

            folder.save(folder.load());

            assertThat(folder.isCopy()).isEqualTo(!hasRun);
        }
    }

    @Test
    void anEarlierReleasesFolderOpensAndThenHasAFormatThatItRefuses(@TempDir Path directory) throws IOException {
        Catalog now = Catalogs.crowd(3);
        var old = new Catalog(
                1, now.clusterId(), now.version(), now.servers(), now.shards(), now.deployments(), now.facts());
        Path file = directory.resolve("catalog.json.gz");
        Files.write(file, Codec.pack(Map.of("server", "s0", "catalog", old)).toByteArray());

        try (var folder = new DataFolder(directory, "s0")) {
            assertThat(folder.load().members()).isEqualTo(now.members());
        }

        JsonNode stored = Codec.unpack(ByteString.copyFrom(Files.readAllBytes(file)), JsonNode.class);
        assertThat(stored.at("/catalog/format").asInt()).isGreaterThan(1);
    }
}
