package dev.tidelock.cli.command;

import dev.tidelock.cli.local.ClusterFolder;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

final class FolderOption {
    static final String DEFAULT = "tidelock-data";

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            defaultValue = DEFAULT,
            description = "The local cluster's folder. Default: ./${DEFAULT-VALUE}")
    Path path;

    ClusterFolder existing() throws IOException {
        return ClusterFolder.existing(path);
    }
}
