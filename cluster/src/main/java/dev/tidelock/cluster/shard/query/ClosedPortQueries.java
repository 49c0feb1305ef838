package dev.tidelock.cluster.shard.query;

import dev.tidelock.cluster.api.Collect;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.KeptClient;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Lists, reads and releases the outcomes at the closed ports of the parts that this server leads. */
public final class ClosedPortQueries {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final int MOST_CLIENTS = 10_000;
    private static final int PAGE_OUTCOMES = 1024;
    private static final int PAGE_BYTES = 1 << 20;

    /** Without a client it asks for all. */
    public record Listing(Queries.PartOf part, @Nullable String client) {}

    public record Clients(List<KeptClient> all) {}

    /** A client's outcomes after {@code seq}, for a read, or up to it, for a release. */
    public record Outcomes(Queries.PartOf part, KeptClient client, long seq) {}

    /** The takes among the outcomes up to {@code lastSeq}. */
    public record Page(List<Collect.Take> takes, long lastSeq) {}

    public static final Method<Listing, Clients> LIST = new Method<>("closed-clients", Listing.class, Clients.class);
    public static final Method<Outcomes, Page> READ = new Method<>("closed-read", Outcomes.class, Page.class);
    public static final Method<Outcomes, Boolean> RELEASE =
            new Method<>("closed-release", Outcomes.class, Boolean.class);

    private final Queries queries;

    ClosedPortQueries(Queries queries) {
        this.queries = queries;
    }

    void serve(Calls calls) {
        calls.serve(
                LIST,
                listing -> new Clients(queries.<List<KeptClient>>look(
                        listing.part(),
                        PATIENCE,
                        (admin, done) -> admin.closedClients(
                                listing.part().deployment(),
                                name -> listing.client() == null
                                        || listing.client().equals(name),
                                MOST_CLIENTS,
                                done::complete))));
        calls.serve(READ, this::read);
        calls.serve(
                RELEASE,
                order -> queries.<Boolean>look(
                        order.part(),
                        PATIENCE,
                        (admin, done) -> admin.releaseClosed(
                                order.part().deployment(),
                                order.client().port(),
                                order.client().operation(),
                                order.client().client(),
                                order.seq(),
                                () -> done.complete(true))));
    }

    private Page read(Outcomes wanted) {
        KeptClient client = wanted.client();
        long lastSeq = Math.min(client.nextSeq() - 1, wanted.seq() + PAGE_OUTCOMES);
        var opening = new Opening(Opening.Kind.CALL, false, Opening.ANY_GENERATION, Opening.ANY_GENERATION, 0);
        var opened = new AtomicReference<@Nullable Session>();
        try {
            return queries.<Page>look(wanted.part(), PATIENCE, (admin, done) -> {
                Session session = admin.openClosed(
                        wanted.part().deployment(),
                        client.port(),
                        client.operation(),
                        client.client(),
                        opening,
                        new Pager(wanted.seq(), lastSeq, done));
                opened.set(session);
                for (long seq = wanted.seq() + 1; seq <= lastSeq; seq++) {
                    session.recall(seq);
                }
            });
        } finally {
            var _ = queries.<Boolean>look(wanted.part(), PATIENCE, (_, done) -> {
                Optional.ofNullable(opened.get()).ifPresent(Session::close);
                done.complete(true);
            });
        }
    }

    /** Puts the answers in order, until the page is full. */
    private static final class Pager implements Caller {
        private final long lastSeq;
        private final CompletableFuture<Page> page;
        private final Map<Long, Optional<Collect.Take>> early = new HashMap<>();
        private final List<Collect.Take> takes = new ArrayList<>();
        private long reachedSeq;
        private long bytes;

        Pager(long afterSeq, long lastSeq, CompletableFuture<Page> page) {
            this.reachedSeq = afterSeq;
            this.lastSeq = lastSeq;
            this.page = page;
        }

        @Override
        public boolean isCongested() {
            return page.isDone();
        }

        @Override
        public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {
            if (!page.isDone()) {
                add(
                        seq,
                        Optional.ofNullable(value)
                                .map(Queries.Item::of)
                                .map(item ->
                                        new Collect.Take(seq, Long.toHexString(step), item.json(), item.opaque())));
            }
        }

        @Override
        public void refused(long seq, String reason) {
            add(seq, Optional.empty());
        }

        private void add(long seq, Optional<Collect.Take> outcome) {
            early.put(seq, outcome);
            while (!page.isDone() && early.containsKey(reachedSeq + 1)) {
                Objects.requireNonNull(early.remove(++reachedSeq)).ifPresent(take -> {
                    takes.add(take);
                    bytes += take.value().length();
                });
                if (reachedSeq == lastSeq || bytes >= PAGE_BYTES) {
                    page.complete(new Page(takes, reachedSeq));
                }
            }
        }

        @Override
        public void unknown(long seq, String reason) {
            page.completeExceptionally(Waiting.unavailable(reason));
        }

        @Override
        public void rejected(long seq, Problem problem, String message) {
            unknown(seq, message);
        }

        @Override
        public void failed(Problem problem, String message) {
            unknown(reachedSeq + 1, message);
        }

        @Override
        public void opened(Operation operation, long nextSeq, long done) {}

        @Override
        public void doneSaved(long seq) {}
    }
}
