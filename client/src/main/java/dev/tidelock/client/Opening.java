package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.client.proto.Numbering;
import dev.tidelock.client.proto.Partitioning;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.keys.Routing;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Opens a port, or learns that it has partitions and starts on those. */
final class Opening {
    /** Makes a session of the connection, and starts it. */
    interface Sessions {
        Session start(String port, SessionOptions options, boolean puts, Terms terms);
    }

    final CompletableFuture<Partitions> result;

    private final Servers servers;
    private final Sessions sessions;
    private final Set<Partitions> unclosed;
    private final String port;
    private final SessionOptions options;
    private final boolean puts;
    private final Terms terms;

    /** The one that the result waits for. */
    private Session awaited;

    private @Nullable Partitions routed;
    private boolean calledOff;

    /** A result with several partitions is among the {@code unclosed} until it begins to close. */
    Opening(
            Servers servers,
            Sessions sessions,
            Set<Partitions> unclosed,
            String port,
            SessionOptions options,
            boolean puts,
            Terms terms) {
        this.servers = servers;
        this.sessions = sessions;
        this.unclosed = unclosed;
        this.port = port;
        this.options = options;
        this.puts = puts;
        this.terms = terms;
        Session whole = sessions.start(port, options, puts, terms);
        awaited = whole;
        result = whole.opened()
                .thenApply(this::undivided)
                .exceptionallyCompose(error -> error.getCause() instanceof TidelockException refusal
                        ? divide(refusal)
                        : CompletableFuture.failedFuture(error));
    }

    /** Its caller will never get the result. */
    synchronized void callOff() {
        calledOff = true;
        awaited.callOff();
        if (routed != null) {
            TidelockException error = new TidelockException(Code.CLOSED, "the opening of " + port + " was given up");
            routed.all.forEach(partition -> partition.callOff(error));
            var unused = routed.close();
        }
    }

    private Partitions undivided(Session open) {
        if (!options.partitions().isEmpty() && !options.partitions().equals(Set.of(open.partition))) {
            var unused = open.close();
            throw new TidelockException(Code.BAD_REQUEST, port + " is not divided into partitions");
        }
        Numbering numbering = Numbering.PRESENT;
        if (puts && (options.resumes() || options.replaysAt(port))) {
            numbering = open.atOpen().getNumbering();
        }
        if (numbering != Numbering.PRESENT && options.firstSeq() > 0) {
            var unused = open.close();
            throw Partitions.noReplay(numbering, port, options);
        }
        return Partitions.of(open, numbering);
    }

    private synchronized CompletableFuture<Partitions> divide(TidelockException refusal) {
        Partitioning answer = refusal.partitioning();
        if (answer == null || calledOff) {
            throw refusal;
        }
        if (answer.getIsPutPort() != puts) {
            throw Session.wrongDirection(port, puts);
        }
        if (answer.getBy() == Partitioning.By.UNRECOGNIZED) {
            throw refusal;
        }
        if (answer.getNumbering() != Numbering.PRESENT && options.firstSeq() > 0) {
            throw Partitions.noReplay(answer.getNumbering(), port, options);
        }
        Routing routing =
                new Routing(answer.getCount(), Routing.By.valueOf(answer.getBy().name()), answer.getField());
        List<Integer> indexes = indexes(routing);
        if (indexes.size() == 1) {
            awaited = sessions.start(
                    PartitionNames.of(port, indexes.get(0)), options, puts, terms.atOnlyPartition(answer.getEpoch()));
            return awaited.opened()
                    .thenApply(open -> new Partitions(
                            servers, port, options, routing, List.of(Partition.of(open)), answer.getNumbering()));
        }
        Terms each = terms.amongPartitions(
                answer.getEpoch(), puts || options.forgetOnClose() ? null : new Enrolment(indexes));
        List<Partition> all = indexes.stream()
                .map(index -> new Partition(index, servers.loop(), options, () -> start(index, each)))
                .toList();
        Partitions partitions = new Partitions(servers, port, options, routing, all, answer.getNumbering());
        routed = partitions;
        unclosed.add(partitions);
        var unused = partitions.closing().thenRun(() -> unclosed.remove(partitions));
        if (!puts || options.resumes()) {
            // The name's other sessions end now, and not whenever a partition happens to get its first put.
            try {
                for (Partition partition : all) {
                    var unusedOpening = partition.open();
                }
            } catch (TidelockException connectionClosed) {
                callOff();
                throw connectionClosed;
            }
        }
        return CompletableFuture.completedFuture(partitions);
    }

    private Session start(int index, Terms each) {
        Session session = sessions.start(PartitionNames.of(port, index), options, puts, each);
        var unused = session.ended().thenAcceptAsync(this::ended, servers.loop().executor());
        return session;
    }

    private synchronized void ended(TidelockException error) {
        if (routed != null) {
            routed.ended(error);
        }
    }

    private List<Integer> indexes(Routing routing) {
        List<Integer> chosen = options.partitions().isEmpty()
                ? IntStream.range(0, routing.count()).boxed().toList()
                : options.partitions().stream().sorted().toList();
        int last = chosen.get(chosen.size() - 1);
        if (last >= routing.count()) {
            throw new TidelockException(
                    Code.NOT_FOUND, port + " has the partitions 0 to " + (routing.count() - 1) + ", and no " + last);
        }
        if (!puts || routing.by() != Routing.By.WRITER) {
            return chosen;
        }
        int own = routing.partitionOfWriter(options.client());
        if (!chosen.contains(own)) {
            throw new TidelockException(
                    Code.WRONG_PARTITION, "the puts of " + options.client() + " belong to partition " + own);
        }
        return List.of(own);
    }
}
