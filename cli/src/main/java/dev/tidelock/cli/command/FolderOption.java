package dev.tidelock.cli.command;

import dev.tidelock.cli.local.ClusterFolder;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

final class FolderOption {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            defaultValue = "tidelock-data",
            description = "The local cluster's folder. Default: ./${DEFAULT-VALUE}")
    Path path;

    ClusterFolder existing() throws IOException {
        return ClusterFolder.existing(path);
    }
}
