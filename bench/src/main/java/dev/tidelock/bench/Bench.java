package dev.tidelock.bench;

import com.google.common.collect.Maps;
import dev.tidelock.bench.Workload.Deployment;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.verify.HistoryChecker;
import java.nio.file.Path;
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

    /** A checker for histories of the connectors that a workload deploys. */
    public static HistoryChecker checker(Path workload) {
        Map<String, Deployment> deployments = WorkloadFile.read(workload).deployments();
        HistoryChecker checker = new HistoryChecker(Maps.transformValues(deployments, Deployment::connector));
        deployments.forEach((name, deployment) -> {
            if (deployment.division() != null) {
                checker.partitioned(
                        name, deployment.division().key(), deployment.division().count());
            }
        });
        return checker;
    }
}
