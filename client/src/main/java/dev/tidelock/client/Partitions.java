package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.client.proto.Numbering;
import dev.tidelock.keys.BackingArray;
import dev.tidelock.keys.Routing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The partitions that one writer or reader uses. A port that has none counts as its own partition 0. */
final class Partitions {
    final Servers servers;
    final String port;
    final SessionOptions options;
    final List<Partition> all;

    /** Null if the port was not routed. */
    private final @Nullable Routing routing;

    private final Numbering numbering;
    private final @Nullable Partition[] byIndex;
    private final CompletableFuture<Void> closing = new CompletableFuture<>();

    Partitions(
            Servers servers,
            String port,
            SessionOptions options,
            @Nullable Routing routing,
            List<Partition> all,
            Numbering numbering) {
        this.numbering = numbering;
        this.servers = servers;
        this.port = port;
        this.options = options;
        this.routing = routing;
        this.all = all;
        byIndex = new Partition[all.get(all.size() - 1).index + 1];
        all.forEach(partition -> byIndex[partition.index] = partition);
    }

    static Partitions of(Session open, Numbering numbering) {
        return new Partitions(open.servers, open.port, open.options, null, List.of(Partition.of(open)), numbering);
    }

    boolean isRouted() {
        return routing != null;
    }

    int count() {
        return routing == null ? 1 : routing.count();
    }

    Partition get(int index) {
        Partition partition = index >= 0 && index < byIndex.length ? byIndex[index] : null;
        if (partition == null) {
            throw new TidelockException(Code.WRONG_PARTITION, "this session on " + port + " has no partition " + index);
        }
        return partition;
    }

    int indexOf(Payload value) {
        if (routing == null || routing.by() == Routing.By.WRITER) {
            return all.get(0).index;
        }
        int index = routing.partitionOf(options.client(), BackingArray.of(value.bytes()), value.opaque());
        if (index == Routing.NO_KEY) {
            throw new TidelockException(Code.BAD_REQUEST, "not sent to " + port + ": " + routing.whyNoKey());
        }
        return index;
    }

    /** For whatever goes by a bare {@code seq}. */
    Session only() {
        Session session = all.size() == 1 ? all.get(0).ready() : null;
        if (session == null) {
            throw new IllegalStateException(port + " has partitions, and each has its own numbers. Use partition(index)"
                    + ", and give acknowledge or repeat the outcome in place of its seq");
        }
        return session;
    }

    /** For the numbers by which a writer could replay its input. */
    Session numbered() {
        if (numbering != Numbering.PRESENT) {
            throw noReplay(numbering, port, options);
        }
        return only();
    }

    static TidelockException noReplay(Numbering numbering, String port, SessionOptions options) {
        String name = options.client();
        return numbering == Numbering.UNTOLD
                ? new TidelockException(
                        Code.UNREACHABLE,
                        "a partition of " + port + " could not say whether " + name
                                + " has put under another count or key. Open the writer again")
                : new TidelockException(
                        Code.REPARTITIONED,
                        name + " has put to " + port + " under another count of partitions or"
                                + " another key, so its numbers do not tell which records were put. Put the rest under a new name");
    }

    /** Waits for one partition to open, for as long as a connection may take. It goes on opening if that fails. */
    Partitions await(int index) {
        Partition partition = get(index);
        Session session = partition.ready();
        if (session == null) {
            session = Futures.await(
                    partition.open(),
                    servers.options().connectTimeout(),
                    () -> new TidelockException(
                                    Code.UNREACHABLE,
                                    "cannot open partition " + index + " of " + port + " at " + servers.options())
                            .at(index));
        }
        return of(session, numbering);
    }

    /**
     * The receipts of the partitions that are in use. One that saves no requests speaks for all.
     *
     * @param forReader whether those that stay out of reach for the connect timeout do not count. A put there would not be saved.
     */
    CompletableFuture<Boolean> receipt(boolean forReader) {
        CompletableFuture<Boolean> whole = new CompletableFuture<>();
        CompletableFuture<Boolean> first = new CompletableFuture<>();
        List<CompletableFuture<Boolean>> needed = new ArrayList<>(List.of(first));
        for (Partition partition : all) {
            if (!partition.isStarted()) {
                continue;
            }
            CompletableFuture<Boolean> one = partition.open().thenCompose(Session::receipt);
            if (forReader || partition.unsettled() > 0) {
                needed.add(one);
            }
            var unused = one.whenComplete((saved, error) -> {
                var unusedFirst = error != null
                        ? whole.completeExceptionally(error)
                        : saved ? first.complete(true) : whole.complete(false);
            });
        }
        if (all.stream().noneMatch(Partition::isStarted)) {
            whole.complete(true);
        }
        var unused = allOf(needed).thenAccept(saved -> whole.complete(!saved.contains(false)));
        if (forReader && all.size() > 1) {
            long patienceMillis = servers.options().connectTimeout().toMillis();
            var unusedLate = first.thenRun(() -> whole.completeOnTimeout(true, patienceMillis, TimeUnit.MILLISECONDS));
        }
        return whole;
    }

    /** A name has one user. So once another has taken it over anywhere, this one must not take it back elsewhere. */
    void ended(TidelockException error) {
        if (error.code() == Code.SUPERSEDED) {
            all.forEach(partition -> partition.callOff(error));
        }
    }

    /** Completes when closing begins. */
    CompletableFuture<Void> closing() {
        return closing;
    }

    CompletableFuture<Void> close() {
        closing.complete(null);
        return allOf(all.stream().map(Partition::close).toList()).thenRun(() -> {});
    }

    static <T> CompletableFuture<List<T>> allOf(Collection<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(
                        nothing -> futures.stream().map(CompletableFuture::join).toList());
    }
}
