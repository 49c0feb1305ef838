package dev.tidelock.compiler;

import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** Reads placement rules from YAML. Every fault is a {@link PlanException} that names the file and the line. */
@SuppressWarnings("DoNotCallSuggester")
public final class PlacementFile {
    private PlacementFile() {}

    /**
     * Reads the rules for {@code connector}.
     *
     * @param sites the cluster's sites, or an empty set to accept any
     */
    public static List<PlacementRule> read(Path file, Connector connector, Set<String> sites) {
        throw new UnsupportedOperationException("placement files are not read yet");
    }
}
