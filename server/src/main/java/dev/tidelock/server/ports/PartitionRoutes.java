package dev.tidelock.server.ports;

import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Partitioning.By;
import dev.tidelock.cluster.Directory;
import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Seek;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.keys.Routing;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Partitioning;
import dev.tidelock.model.Value;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a client hears that names a connector with partitions, or a partition that is no longer what it was. */
record PartitionRoutes(Directory directory) {
    /** Whether a library has chosen the port by another count or key than it now has. */
    static boolean isOutdated(PortClient client, Route route) {
        long epoch = client.open().getPartitionEpoch();
        return epoch != 0 && epoch != Partitioning.epochOf(route.partitioning());
    }

    /** Whether a library that routes begins a session here, and so has nothing to repeat. */
    static boolean begins(PortClient client) {
        return client.open().getPartitionEpoch() != 0 && !continues(client.open());
    }

    /** For a library that begins a session at {@code NAME/PORT}, how to route. Null for any other client. */
    @Nullable
    ApiException directions(PortClient client) {
        ApiException directions = isLibrary(client.open()) && !continues(client.open()) && !isPartition(client)
                ? insteadOfMissing(client)
                : null;
        Seek seek = directions == null ? null : Seeks.of(client.open());
        return seek != null && seek.to() == Seek.Target.OFFSET
                ? Failure.BAD_REQUEST.because("an offset belongs to a partition, so seek at one, such as "
                        + PartitionNames.of(client.address(), 0))
                : directions;
    }

    /** For a port that does not run, or {@link #isOutdated}. Null if partitions are not the cause. */
    @Nullable
    ApiException insteadOfMissing(PortClient client) {
        String whole = PartitionNames.wholeOf(client.connector());
        Route now = Optional.ofNullable(directory.portInPartitions(whole, client.port()))
                .orElseGet(() -> isPartition(client) ? directory.port(whole, client.port()) : null);
        if (now == null) {
            return null;
        }
        Partitioning partitioning = now.partitioning();
        boolean gone = partitioning == null
                || !isPartition(client)
                || PartitionNames.indexOf(client.connector()) >= partitioning.count();
        if (isOutdated(client, now) || (gone && continues(client.open()))) {
            return Failure.REPARTITIONED.because(
                    whole + " now has "
                            + (partitioning == null ? "no partitions" : partitioning.inWords())
                            + ", which has ended every generation. Resume the name, and go on from its next seq at each partition");
        }
        if (!gone
                && client.open().getPartitionEpoch() != 0
                && directory.port(client.connector(), client.port()) == null) {
            // An error would end the library's sessions at the partitions that run. So to it, this one is down.
            return Failure.UNAVAILABLE.because(client.address() + " is not deployed, though other partitions are");
        }
        if (!gone || partitioning == null || (isPartition(client) && isLibrary(client.open()))) {
            return null;
        }
        Routing routing = partitioning.routing(client.port());
        String port = whole + "/" + client.port();
        Failure failure = isPartition(client) ? Failure.NOT_FOUND : Failure.BAD_REQUEST;
        String nameOne = whole + " has " + partitioning.inWords() + ". Name one, from " + PartitionNames.of(port, 0)
                + " to " + PartitionNames.of(port, partitioning.count() - 1);
        if (routing.by() == Routing.By.NAMED) {
            return failure.because(nameOne + ", since " + routing.whyNoKey());
        }
        return failure.because(nameOne + ", or use a library of release 0.6.0 or later")
                .with(Error.newBuilder()
                        .setPartitioning(dev.tidelock.client.proto.Partitioning.newBuilder()
                                .setCount(routing.count())
                                .setEpoch(partitioning.epoch())
                                .setIsPutPort(now.operation() == Operation.PUT)
                                .setBy(By.valueOf(routing.by().name()))
                                .setField(routing.by() == Routing.By.FIELD ? routing.field() : ""))
                        .build());
    }

    /** Turns directions into the place where a single request's first put belongs. */
    static ApiException forPut(ApiException directions, PortClient client, @Nullable Value value) {
        var told = directions.error().getPartitioning();
        if (value == null || !told.getIsPutPort()) {
            return directions;
        }
        var routing =
                new Routing(told.getCount(), Routing.By.valueOf(told.getBy().name()), told.getField());
        int partition = routing.partitionOf(client.client(), value.array(), value.opaque());
        return partition == Routing.NO_KEY
                ? Failure.BAD_REQUEST.because(routing.whyNoKey())
                : Failure.exception(belongsAt(portAt(client, partition)));
    }

    static String portAt(PortClient client, int partition) {
        return PartitionNames.of(PartitionNames.wholeOf(client.address()), partition);
    }

    static Error belongsAt(String port) {
        return Failure.WRONG_PARTITION
                .error("the put belongs at " + port + ", where its client has a seq of its own")
                .toBuilder()
                .setPort(port)
                .build();
    }

    private static boolean isPartition(PortClient client) {
        return client.connector().indexOf('@') >= 0;
    }

    private static boolean isLibrary(Open open) {
        return open.getProtocol() > 0;
    }

    /** Whether it shows a generation that it was given. A single request that shows none is of the first. */
    private static boolean continues(Open open) {
        return !open.getResume()
                && open.getGeneration() != Opening.ANY_GENERATION
                && (isLibrary(open) || open.getGeneration() != Opening.FIRST_GENERATION);
    }
}
