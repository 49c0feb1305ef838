package dev.tidelock.cluster.load;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.load.ServerLoad.PartLoad;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.host.Tally;
import dev.tidelock.cluster.shard.query.BufferTotals;
import dev.tidelock.engine.PartReport;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Measures this server's load. It does so only when asked, and steps never wait for it. */
public final class Meter {
    /** A busy engine's last reading is used, rather than wait longer for a new one. */
    private static final Duration ENGINE_PATIENCE = Duration.ofMillis(300);

    /** A server that runs less than this is not watched for stalls. */
    private static final double BUSY_CORES = 0.05;

    /** Which parts an answer lists. The others are idle, and may be a hundred thousand. */
    public enum Scope {
        /** Those through which anything has flowed in the last few seconds. */
        FLOWING,
        /** Those, and the ones that hold items. */
        FLOWING_OR_HOLDING
    }

    /**
     * Rates are to be taken over {@code spanMillis}. The round trips are from the asked server's site to the others.
     *
     * @param scope null from release 0.5.0, which wants every part
     */
    private record Request(
            long spanMillis,
            String site,
            Map<String, Long> nanosBySite,
            @Nullable Scope scope) {}

    private static final Method<Request, ServerLoad> LOAD = new Method<>("load", Request.class, ServerLoad.class);

    private record Led(EngineHost term, PartMeter parts) {}

    private final ClientLocator clientLocator;
    private final BooleanSupplier demoted;
    private final Copies copies;
    private final CatalogView view;
    private final Tally tally;
    private final Processor processor = new Processor();
    private final PutWaits putWaits = new PutWaits();
    private final Recent<Processor.Totals> usage = new Recent<>();
    private final Map<Integer, Led> led = new ConcurrentHashMap<>();

    public Meter(Copies copies, CatalogView view, Tally tally, ClientLocator clientLocator, BooleanSupplier demoted) {
        this.clientLocator = clientLocator;
        this.demoted = demoted;
        this.copies = copies;
        this.view = view;
        this.tally = tally;
    }

    public ClientLocator audience() {
        return clientLocator;
    }

    public void noteWait(String connector, long nanos) {
        putWaits.note(connector, nanos, Time.nanos());
    }

    public void serve(Calls calls) {
        calls.serve(LOAD, this::measure);
    }

    /** Asks every server that holds a copy of a data shard, and leaves out those that do not answer promptly. */
    public static Map<String, ServerLoad> survey(
            Calls calls, Catalog catalog, Duration span, Scope scope, Map<String, Map<String, Long>> roundTripNanos) {
        Set<String> holders = holders(catalog);
        Duration timeout = Duration.ofMillis(1200L + holders.size());
        return calls.answers(holders, server -> {
            String site = catalog.requireServer(server).server().site();
            Request request = new Request(span.toMillis(), site, roundTripNanos.getOrDefault(site, Map.of()), scope);
            return calls.call(server, LOAD, request, timeout);
        });
    }

    public static Set<String> holders(Catalog catalog) {
        return catalog.dataShards().stream()
                .flatMap(shard -> shard.holders().stream())
                .collect(Collectors.toSet());
    }

    private ServerLoad measure(Request request) {
        Duration span = Duration.ofMillis(request.spanMillis());
        Recent.At<Processor.Totals> now = read();
        Recent.At<Processor.Totals> before = usage.before(now, span, _ -> true);
        if (before == null) {
            before = now;
            Waiting.sleep(Recent.SHORTEST_SPAN.plusMillis(100));
            now = read();
        }
        Usage used = now.totals().since(before.totals(), now.secondsSince(before));
        if (used.cpu() > BUSY_CORES) {
            processor.watchForStalls();
        }
        List<PartLoad> parts = new ArrayList<>();
        Map<ClientLocator.Seat, String> sites = clientLocator.sites(request.site(), request.nanosBySite());
        Set<Integer> abridged = new HashSet<>();
        led.forEach((shard, lead) -> {
            PartMeter.Reading latest = lead.parts().read(EngineHost.nowNanos());
            if (latest == null) {
                return;
            }
            if (request.scope() != null && latest.knowsIdleParts()) {
                abridged.add(shard);
            }
            for (PartReport part : latest.within(request.scope())) {
                Deployment row = view.get().deployments().withLayout(part.deployment());
                if (row != null && row.name().equals(part.connector())) {
                    parts.add(new PartLoad(
                            part.connector(),
                            part.deployment(),
                            shard,
                            latest.traffic(part, span),
                            sites.get(new ClientLocator.Seat(part.connector(), shard)),
                            BufferTotals.of(row.layout(), List.of(part)),
                            putWaits.meanSeconds(part.connector(), Time.nanos())));
                }
            }
        });
        return new ServerLoad(used, Set.copyOf(led.keySet()), parts, demoted.getAsBoolean(), abridged);
    }

    private Recent.At<Processor.Totals> read() {
        Set<Integer> shards = copies.led();
        led.keySet().retainAll(shards);
        CompletableFuture<?>[] asked = shards.stream().map(this::count).toArray(CompletableFuture<?>[]::new);
        Waiting.done(CompletableFuture.allOf(asked), ENGINE_PATIENCE);
        Processor.Totals totals = processor.read(tally.turnNanos());
        return usage.add(Time.nanos(), totals);
    }

    private CompletableFuture<Void> count(int shard) {
        EngineHost term = copies.host(shard);
        if (term == null) {
            return CompletableFuture.completedFuture(null);
        }
        Led lead = led.compute(
                shard,
                (_, known) -> known != null && known.term().equals(term) ? known : new Led(term, new PartMeter()));
        return term.samples().take().thenAccept(lead.parts()::add).exceptionally(_ -> null);
    }
}
