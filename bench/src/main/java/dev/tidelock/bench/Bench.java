package dev.tidelock.bench;

import dev.tidelock.model.Connector;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Deploys and drives workloads. Bad input is a {@link WorkloadException} or a {@code TreoException}, and trouble with
 * the cluster a {@code TidelockException}.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Bench {
    private Bench() {}

    /** Deploys the workload, drives this process's clients, drains, and checks what they saw. */
    public static Report run(BenchOptions options) {
        throw new UnsupportedOperationException("the generator is not written yet");
    }

    /** Makes one report of the {@linkplain BenchOptions#result results} of all the processes of a run. */
    public static Report merge(Path workload, List<Path> results) {
        throw new UnsupportedOperationException("the generator is not written yet");
    }

    /** The connectors that a workload deploys, by name, as the history checker needs them. */
    public static Map<String, Connector> connectors(Path workload) {
        throw new UnsupportedOperationException("the generator is not written yet");
    }
}
