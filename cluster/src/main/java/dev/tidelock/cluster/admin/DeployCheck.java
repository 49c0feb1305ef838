package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.catalog.Digests;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.control.deploy.CheckedDeploy;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.memory.WorkPool;
import dev.tidelock.compiler.ConnectorCheck;
import dev.tidelock.compiler.PlanException;
import dev.tidelock.keys.PartitionNames;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a deploy at the server that received it, so that the catalog's leader is spared the work. */
final class DeployCheck {
    private static final int NAME_LENGTH = 128;
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0," + (NAME_LENGTH - 1) + "}");

    private final DeadlockCheck deadlocks = new DeadlockCheck();

    CheckedDeploy check(Deploy request) {
        requireName(request.name());
        checkPartitions(request);
        if (request.connector() == null || request.placement().stream().anyMatch(Objects::isNull)) {
            throw bad("a deploy needs a connector, and each of its placement rules must be an object");
        }
        if (Stream.concat(request.keep().stream(), request.drop().stream()).anyMatch(Objects::isNull)) {
            throw bad("'keep' and 'drop' list the names of buffers");
        }
        long expressionBytes;
        try {
            expressionBytes = ConnectorCheck.validate(request.connector());
        } catch (PlanException e) {
            throw bad(String.valueOf(e.getMessage()));
        }
        Footprint.requireRoomToPlan(
                request.name(),
                request.connector(),
                expressionBytes,
                MemoryPlan.ofServer().heapBytes());
        return MemoryPlan.ofServer()
                .work
                .run(
                        WorkPool.Task.CHECK_DEPLOY,
                        Footprint.toPlan(request.connector()) + expressionBytes,
                        () -> checkMeaning(request));
    }

    private CheckedDeploy checkMeaning(Deploy request) {
        String meaning = Digests.ofMeaning(request.connector());
        if (!request.force()) {
            deadlocks.require(request.name(), request.connector(), meaning);
        }
        return CheckedDeploy.of(request, meaning);
    }

    private static void checkPartitions(Deploy request) {
        if (request.settings().partitioning() != null) {
            throw bad("'settings' has no 'partitioning'; ask for 'partitions' beside it");
        }
        Deploy.Partitions asked = request.partitions();
        if (asked != null) {
            asked.problem(request.name()).ifPresent(problem -> {
                throw bad(problem);
            });
        }
    }

    static void requireName(@Nullable String name) {
        if (name == null || !NAME.matcher(PartitionNames.wholeOf(name)).matches()) {
            throw bad("a connector's name has 1 to " + NAME_LENGTH + " ASCII letters, digits, '_', '-' and '.',"
                    + " and does not start with '-' or '.'");
        }
    }

    private static ClusterException bad(String message) {
        return new ClusterException(ClusterException.Kind.BAD_REQUEST, message);
    }
}
