package dev.tidelock.server.ports;

import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Request;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.api.Requester;
import dev.tidelock.server.security.AccessGrant;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Tries a seek at each partition of a log, and changes nothing. A library learns of the partitions only if all would accept its
 * seek, so one that is refused moves none.
 */
public record SeekTrial(Forwarder forwarder) {
    /** It outlasts a failover, and ends before a library gives up on its opening. */
    private static final Duration PATIENCE = Duration.ofSeconds(4);

    public static boolean isOwedTo(Open open) {
        return open.getResume() && open.hasSeek();
    }

    /** Call it on that thread. It fails with the refusal of the first partition that has one. */
    public CompletableFuture<Void> atEach(int partitions, PortClient subscriber, EventExecutor thread) {
        Requester requester = Requester.ofSmallAnswers(thread);
        List<CompletableFuture<Optional<ApiException>>> refusals = IntStream.range(0, partitions)
                .mapToObj(partition -> at(partition, subscriber, requester))
                .toList();
        return CompletableFuture.allOf(refusals.toArray(CompletableFuture[]::new))
                .thenRun(() -> refusals.stream()
                        .flatMap(refusal -> refusal.join().stream())
                        .findFirst()
                        .ifPresent(refusal -> {
                            throw refusal;
                        }));
    }

    /** The subscriber's token has been checked for the port, which covers its partitions. */
    private CompletableFuture<Optional<ApiException>> at(int partition, PortClient subscriber, Requester requester) {
        Request trial = Request.newBuilder()
                .setOpen(Open.newBuilder()
                        .setPort(PartitionRoutes.portAt(subscriber, partition))
                        .setClient(subscriber.client())
                        .setSeek(subscriber.open().getSeek().toBuilder().setTrial(true)))
                .build();
        return CompletableFuture.completedFuture(trial)
                .thenCompose(request -> forwarder.carry(request, AccessGrant.OPEN, PATIENCE, requester))
                .handle((_, thrown) -> Optional.ofNullable(thrown).map(cause -> refusal(partition, cause)));
    }

    /** A library would take a partition that is down for this server being so, and never show the cause. */
    private static ApiException refusal(int partition, Throwable thrown) {
        ApiException cause = ApiException.from(thrown);
        Failure failure = cause.failure() == Failure.UNAVAILABLE ? Failure.TOO_MANY : cause.failure();
        return failure.because("no partition has moved, since at partition " + partition + ": " + cause.getMessage());
    }
}
