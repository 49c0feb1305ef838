package dev.tidelock.server.ports;

import dev.tidelock.client.proto.Numbering;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.Directory;
import dev.tidelock.engine.Opening;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.api.Requester;
import dev.tidelock.server.security.AccessGrant;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Finds out whether a writer may replay its input by its numbers. It may not if it has put under another count or key. Any one
 * partition may be the only one that knows so, even one that has gone, so all are asked. That is only for a name whose division has changed.
 */
public final class Numberings {
    /** A partition that is down holds up an opening for so long. Its writer may then put, but not replay. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Directory directory;
    private final Forwarder forwarder;

    public Numberings(Forwarder forwarder) {
        this.directory = forwarder.directory();
        this.forwarder = forwarder;
    }

    /** Whether a library opens a writer that may go by its numbers, and not one of its partitions. */
    public static boolean isOwedTo(Open open) {
        boolean asks = open.getResume()
                ? open.getIsPutPort()
                : open.getReplays() && open.getGeneration() == Opening.ANY_GENERATION;
        return asks && open.getPartitionEpoch() == 0 && !open.getRenumber();
    }

    /** Call it on that thread. It never fails. */
    public CompletableFuture<Numbering> of(PortClient writer, EventExecutor thread) {
        List<String> connectors = directory.divisions(PartitionNames.wholeOf(writer.connector()));
        if (connectors.isEmpty()) {
            return CompletableFuture.completedFuture(Numbering.PRESENT);
        }
        Requester requester = Requester.ofSmallAnswers(thread);
        var verdict = new CompletableFuture<Numbering>();
        var unlessEarlier = new AtomicReference<>(Numbering.PRESENT);
        var left = new AtomicInteger(connectors.size());
        for (String connector : connectors) {
            var _ = at(connector, writer, requester).thenAccept(own -> {
                if (own == Numbering.EARLIER) {
                    verdict.complete(own);
                } else if (own == Numbering.UNTOLD) {
                    unlessEarlier.set(own);
                }
                if (left.decrementAndGet() == 0) {
                    verdict.complete(unlessEarlier.get());
                }
            });
        }
        return verdict;
    }

    /** For a client that says that it replays. */
    public static void require(Numbering verdict, String client) {
        if (verdict == Numbering.EARLIER) {
            throw Failure.REPARTITIONED.because(
                    client + " has put under another count of partitions or another key, so its"
                            + " numbers do not tell which records were put. Put the rest under a new name");
        }
        if (verdict != Numbering.PRESENT) {
            throw Failure.UNAVAILABLE.because(
                    "a partition cannot say now whether " + client + " has put under another count or key");
        }
    }

    /** Adds the verdict to an {@code opened}, or to directions. */
    public static PortResponse tell(PortResponse response, Numbering verdict) {
        Response.Builder rest = response.rest().toBuilder();
        if (rest.hasOpened() && rest.getOpened().getNumbering() == Numbering.PRESENT) {
            rest.getOpenedBuilder().setNumbering(verdict);
        } else if (rest.getError().hasPartitioning()) {
            rest.getErrorBuilder().getPartitioningBuilder().setNumbering(verdict);
        }
        return response.withRest(rest);
    }

    /** The writer's token owns the name, though it may have no right to that partition. */
    private CompletableFuture<Numbering> at(String connector, PortClient writer, Requester requester) {
        Request peek = Request.newBuilder()
                .setOpen(Open.newBuilder()
                        .setPort(connector + "/" + writer.port())
                        .setClient(writer.client())
                        .setIsPutPort(true))
                .build();
        return CompletableFuture.completedFuture(peek)
                .thenCompose(request -> forwarder.carry(request, AccessGrant.OPEN, PATIENCE, requester))
                .handle((response, thrown) -> thrown == null
                        ? judge(response.getOpened(), directory.port(connector, writer.port()) != null)
                        : judge(ApiException.from(thrown).failure()));
    }

    private static Numbering judge(Opened opened, boolean runs) {
        return !runs && opened.getNextSeq() > 1 ? Numbering.EARLIER : opened.getNumbering();
    }

    /** A port that is gone, and keeps nothing of the name, gives one of these. */
    private static Numbering judge(Failure failure) {
        return failure == Failure.NOT_FOUND || failure == Failure.BAD_REQUEST || failure == Failure.WRONG_DIRECTION
                ? Numbering.PRESENT
                : Numbering.UNTOLD;
    }
}
