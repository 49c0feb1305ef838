package dev.tidelock.bench;

import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.model.Connector;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Deploys and drives workloads. Bad input is a {@link WorkloadException}, and trouble with the cluster a {@link
 * TidelockException}.
 */
public final class Bench {
    private Bench() {}

    /** Deploys the workload, drives this process's clients, drains, and checks what they saw. */
    public static Report run(BenchOptions options) {
        BenchOptions.require(
                !options.isPartial() || options.startAt != null,
                "the processes of one run need a common start time; give --start-at");
        Workload workload = WorkloadFile.read(options.workload);
        if (options.result != null) {
            ResultFiles.prepare(options.result);
        }
        try (Tidelock connection = Tidelock.connect(options.cluster);
                History history = options.history == null ? null : new History(options.history, Long.MAX_VALUE)) {
            return new Run(options, workload, new Cluster(connection.admin())).perform(history);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidelockException(TidelockException.Code.CLOSED, "the run was interrupted");
        }
    }

    /** Makes one report of the {@linkplain BenchOptions#result results} of all the processes of a run. */
    public static Report merge(Path workload, List<Path> results) {
        try (Results merged = ResultFiles.merge(workload, results)) {
            return new Reporter(merged).whole();
        }
    }

    /** The connectors that a workload deploys, by name, as the history checker needs them. */
    public static Map<String, Connector> connectors(Path workload) {
        Map<String, Connector> connectors = new LinkedHashMap<>();
        WorkloadFile.read(workload)
                .deployments()
                .forEach((name, deployment) -> connectors.put(name, deployment.connector()));
        return connectors;
    }
}
