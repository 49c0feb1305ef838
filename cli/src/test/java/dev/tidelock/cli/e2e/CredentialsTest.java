package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.cli.local.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
    @TempDir
    Path folder;

    @Test
    void aServerStartedByHandHonoursTheCredentialsThatWereMadeForIt() throws IOException {
        Path authority = folder.resolve("authority");
        JsonNode made = new Cli()
                .ok("credentials", "init", "solo=127.0.0.1", "--dir", authority, "--json")
                .json();
        String token = new Cli()
                .ok("credentials", "token", "--dir", authority, "--client", "cli-*", "--put", "queue/in")
                .out()
                .strip();
        String address = "127.0.0.1:" + Layout.onFreePorts(1).port();
        Cli anonymous = new Cli()
                .with("TIDELOCK_CLUSTER", address)
                .with("TIDELOCK_CA", made.path("ca").asText());
        Cli writer = anonymous.with("TIDELOCK_TOKEN", token);
        Cli admin = anonymous.with(
                "TIDELOCK_TOKEN",
                Files.readString(Path.of(made.path("adminToken").asText())).strip());

        String data = "--data=" + folder.resolve("data");
        String credentials = "--credentials=" + made.at("/servers/solo").asText();
        try (var _ = new Cli().start("server", "--id=solo", "--listen=" + address, data, credentials)) {
            admin.ok("deploy", "examples/queue.treo", "--connect-timeout", "2m");
            anonymous.run("status").exits(1);
            writer.ok("put", "queue/in", 1);
            writer.run("take", "queue/out").exits(1);
            Path backups = folder.resolve("backups");
            writer.run("backup", backups).exits(1);
            admin.ok("backup", backups);
            admin.ok("undeploy", "queue", "--force");
            writer.run("restore", backups).exits(1);
            admin.ok("restore", backups);
            assertThat(admin.ok("take", "queue/out").lines()).containsExactly("1");
        }
    }
}
