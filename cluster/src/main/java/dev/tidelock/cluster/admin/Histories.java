package dev.tidelock.cluster.admin;

import com.google.common.collect.Lists;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.History;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.query.HistoryQueries;
import dev.tidelock.cluster.shard.query.HistoryQueries.Found;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Operation;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.net.Levels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the histories of a name's parts, in all its partitions. Each step is in exactly one of them. Either all answer or the call fails, so
 * a page has no gaps. An undeployed name keeps its history beside its outcomes.
 *
 * @param catalog gives one that is confirmed, if it can
 * @param confirmed gives one that is, or throws
 */
record Histories(Supplier<Catalog> catalog, Supplier<Catalog> confirmed, Calls calls, LeaderCalls leaders) {
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final Duration RETRY_AFTER = Duration.ofMillis(50);
    private static final int AT_ONCE = 64;

    /** The first answers tell how far the page can reach, which spares the later parts most of their reading. */
    private static final int FIRST_AT_ONCE = 8;

    /** Of the answers that are asked for at once. */
    private static final long ANSWERS_BYTES = 2L << 20;

    /** An answer is held as bytes and as text, and is then written as JSON. */
    private static final int COPIES = 4;

    private static final long PAGE_HEAP_BYTES = COPIES * ANSWERS_BYTES;

    private record Source(Deployment row, Layout layout, int shard) {
        Queries.PartOf part() {
            return new Queries.PartOf(shard, layout.id());
        }
    }

    /** One search of all parts. */
    private static final class Gathering {
        final HistoryPage page;

        /** By source, without their steps. */
        final List<Found> answers = new ArrayList<>();

        private final LeaderCalls leaders;
        private final List<Source> sources;
        private final HistoryRequest wanted;
        private final History.@Nullable Scope scope;
        private final @Nullable String keyFields;

        Gathering(
                Histories histories,
                List<Source> sources,
                HistoryRequest wanted,
                History.@Nullable Scope scope,
                @Nullable String keyFields) {
            this.leaders = histories.leaders;
            this.sources = sources;
            this.wanted = wanted;
            this.scope = scope;
            this.keyFields = keyFields;
            page = new HistoryPage(wanted);
            while (answers.size() < sources.size()) {
                int count =
                        Math.min(Math.clamp(answers.size(), FIRST_AT_ONCE, AT_ONCE), sources.size() - answers.size());
                HistoryRequest narrowed = wanted.upTo(page.lastTime());
                long bytes = Math.min(HistoryPage.BYTES, ANSWERS_BYTES / count);
                List<Source> some = sources.subList(answers.size(), answers.size() + count);
                for (Found found : histories.calls.all(some, source -> ask(source, narrowed, bytes))) {
                    page.add(answers.size(), sources.get(answers.size()).row.name(), found);
                    answers.add(found.withoutSteps());
                }
            }
        }

        /** Returns false if the step's part can no longer answer. */
        boolean fetchWithheld(LongConsumer hold) {
            HistoryPage.Withheld large = page.awaited();
            if (large == null) {
                return true;
            }
            hold.accept(PAGE_HEAP_BYTES + COPIES * large.step().bytes());
            Source source = sources.get(large.source());
            Found found = ask(source, wanted.only(large.step().place()), Long.MAX_VALUE);
            page.addAwaited(source.row.name(), found);
            return found.present();
        }

        private Found ask(Source source, HistoryRequest request, long bytes) {
            HistoryQueries.Visible visible = scope == null ? null : visible(scope, source);
            return leaders.call(
                    source.shard,
                    HistoryQueries.SEARCH,
                    request.search(source.part(), keyFields, visible, bytes),
                    PATIENCE);
        }
    }

    /**
     * @param scope null for an admin
     * @param hold is told how much of the heap the page takes, before it does
     */
    History.Page page(History request, History.@Nullable Scope scope, LongConsumer hold) {
        HistoryRequest wanted = HistoryRequest.of(request, catalog.get().level() >= Levels.FOURTH);
        return persist(request.connector(), () -> {
            List<Source> known = sources(request.connector());
            List<Source> sources = known.stream()
                    .filter(source -> scope == null || seesAnything(scope, source))
                    .toList();
            if (sources.isEmpty()) {
                throw notDeployed(request.connector());
            }
            hold.accept(PAGE_HEAP_BYTES);
            Gathering first = new Gathering(this, sources, wanted, scope, null);
            String keyFields = request.key() == null ? null : latestKeyFields(sources, first.answers);
            boolean keysDiffer = keyFields != null
                    && first.answers.stream()
                            .anyMatch(found -> found.newestTime() > 0 && !keyFields.equals(keyFieldsOf(found)));
            Gathering all = keysDiffer ? new Gathering(this, sources, wanted, scope, keyFields) : first;
            if (!leftNothing(request.connector(), those(sources, all.answers, found -> !found.present()))) {
                return Optional.empty();
            }
            List<Source> ended = those(sources, all.answers, Found::hasEnded);
            // A stale view may lack the parts of a later deploy.
            if (!ended.stream().allMatch(source -> source.row.isStopped())
                    && !parts(sources(confirmed.get(), request.connector())).equals(parts(known))) {
                return Optional.empty();
            }
            requireHistory(request, all.answers);
            return all.fetchWithheld(hold) ? Optional.of(all.page.show(request.asText())) : Optional.empty();
        });
    }

    History.Trimmed trim(History.Trim request) {
        String name = request.connector();
        long beforeMillis = HistoryRequest.time("before", request.before());
        return persist(name, () -> {
            List<Source> sources = sources(name);
            List<Boolean> answers = each(
                    sources,
                    source -> leaders.call(
                            source.shard,
                            HistoryQueries.TRIM,
                            new HistoryQueries.Trim(source.part(), beforeMillis),
                            PATIENCE));
            boolean trimmed = leftNothing(name, those(sources, answers, done -> !done));
            // A deploy may have copied an undeployed name's history before that.
            boolean holds = trimmed && parts(sources(name)).equals(parts(sources));
            return Optional.of(new History.Trimmed(name, TimesOfDay.format(beforeMillis)))
                    .filter(_ -> holds);
        });
    }

    /** Gives a name's new time to the steps that its former partitions have left. */
    void keep(String name, long millis) {
        var _ = each(
                sources(catalog.get(), name).stream()
                        .filter(source -> source.row.isStopped())
                        .toList(),
                source -> leaders.call(
                        source.shard, HistoryQueries.KEEP, new HistoryQueries.Keep(source.part(), millis), PATIENCE));
    }

    /** An undeploy removes the parts that have nothing to keep. Any other that is absent has a successor, of which the catalog knows first. */
    private boolean leftNothing(String name, List<Source> absent) {
        return absent.isEmpty()
                || (absent.stream().allMatch(source -> source.row.isStopped())
                        && sources(confirmed.get(), name).containsAll(absent));
    }

    private static <R> List<Source> those(List<Source> sources, List<R> answers, Predicate<R> test) {
        return IntStream.range(0, sources.size())
                .filter(place -> test.test(answers.get(place)))
                .mapToObj(sources::get)
                .toList();
    }

    /** Former partitions may have been deployed with others. */
    private static @Nullable String latestKeyFields(List<Source> sources, List<Found> answers) {
        return those(sources, answers, found -> keyFieldsOf(found) != null).stream()
                .max(Comparator.comparingLong(source -> source.layout.id()))
                .map(source -> keyFieldsOf(answers.get(sources.indexOf(source))))
                .orElse(null);
    }

    private static @Nullable String keyFieldsOf(Found found) {
        return found.settings() == null ? null : found.settings().key();
    }

    private static List<Queries.PartOf> parts(List<Source> sources) {
        return sources.stream().map(Source::part).toList();
    }

    private static <T> T persist(String connector, Supplier<Optional<T>> attempt) {
        Deadline deadline = Deadline.after(PATIENCE);
        for (Optional<T> result = attempt.get(); ; result = attempt.get()) {
            if (result.isPresent()) {
                return result.get();
            }
            if (deadline.passed()) {
                throw Waiting.unavailable("a part of " + connector
                        + " cannot answer for its history, since it is being changed or is lost; `status` says which");
            }
            Waiting.sleep(RETRY_AFTER);
        }
    }

    private <R> List<R> each(List<Source> sources, Function<Source, R> ask) {
        return Lists.partition(sources, AT_ONCE).stream()
                .flatMap(some -> calls.all(some, ask).stream())
                .toList();
    }

    private List<Source> sources(String name) {
        List<Source> sources = sources(catalog.get(), name);
        if (sources.isEmpty()) {
            throw notDeployed(name);
        }
        return sources;
    }

    private static List<Source> sources(Catalog catalog, String name) {
        List<Source> sources = new ArrayList<>();
        for (Deployment row : catalog.deployments().family(name)) {
            // The old parts of a change answer until they are frozen, and no new one fires before that.
            Layout layout = row.state() instanceof Changing change ? change.installed() : row.layout();
            if (!row.isStopped() || layout.closedPort(Stock.HISTORY, Operation.TAKE) != null) {
                layout.shards().forEach(shard -> sources.add(new Source(row, layout, shard)));
            }
        }
        return sources;
    }

    private static ClusterException notDeployed(String name) {
        return new ClusterException(ClusterException.Kind.NOT_FOUND, "no connector named '" + name + "' is deployed");
    }

    private static boolean seesAnything(History.Scope scope, Source source) {
        HistoryQueries.Visible visible = visible(scope, source);
        return !visible.putPorts().isEmpty() || !visible.takePorts().isEmpty();
    }

    private static HistoryQueries.Visible visible(History.Scope scope, Source source) {
        Function<Operation, Set<String>> ports = operation -> source.layout.ports().keySet().stream()
                .filter(port -> source.layout.hasPort(port, operation)
                        && scope.allows().test(operation, source.row.name() + "/" + port))
                .collect(Collectors.toSet());
        return new HistoryQueries.Visible(
                ports.apply(Operation.PUT),
                ports.apply(Operation.TAKE),
                scope.clients(),
                new HistoryQueries.Patterns(source.row.name(), scope.puts(), scope.takes()));
    }

    /** An empty answer would say that nothing has happened. */
    private static void requireHistory(History request, List<Found> answers) {
        if (answers.stream().allMatch(found -> found.settings() == null && found.newestTime() == 0)) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    request.connector() + " records no history; deploy it with --history, such as --history 30d");
        }
        if (request.key() != null && answers.stream().allMatch(found -> keyFieldsOf(found) == null)) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    "the history of " + request.connector() + " has no key; deploy it with --history-key FIELD");
        }
    }
}
