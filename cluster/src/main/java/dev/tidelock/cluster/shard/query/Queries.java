package dev.tidelock.cluster.shard.query;

import com.google.common.collect.Lists;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.BufferBacklog;
import dev.tidelock.cluster.api.LogStatus;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.copy.CopyReport;
import dev.tidelock.cluster.slow.SlowWatch;
import dev.tidelock.cluster.slow.Symptom;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Explanation;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.StorageLimit;
import dev.tidelock.model.DeadLetter;
import dev.tidelock.model.End;
import dev.tidelock.model.Json;
import dev.tidelock.model.Release;
import dev.tidelock.model.Value;
import dev.tidelock.net.Bugs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Questions about what this server runs. They change nothing. */
public final class Queries {
    private static final Duration FILL_PATIENCE = Duration.ofMillis(400);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final int MOST_TROUBLED = 100;
    private static final long ITEM_BYTES = 1 << 20;

    /** What an item in an answer counts for, besides its own size. */
    public static final long BYTES_AROUND_AN_ITEM = 64;

    /** One shard's part of a deployment. */
    public record PartOf(int shard, long deployment) {}

    /** Empty if the part is not there. */
    public record Ends(
            List<PartReport.EndReport> all,
            @Nullable String whyAsleep,
            List<PartReport.Blockage> blockages,
            @Nullable Long historyBytes) {
        /** Release 0.5.0 reports no blockages. */
        public Ends {
            blockages = Objects.requireNonNullElse(blockages, List.of());
        }
    }

    /** See {@link Admin#streams}. */
    public record Streams(Map<String, Set<String>> byPort) {}

    /** Asks for a buffer's oldest items, but only for as many as fit in {@code bytes}. See {@link Admin#find} for the last two. */
    public record ItemsOf(
            PartOf part,
            String buffer,
            int limit,
            long bytes,
            @Nullable String key,
            Admin.@Nullable Bookmark from) {}

    /** They end after about a megabyte. */
    public record Items(List<Item> all, Admin.@Nullable Bookmark next) {}

    /** JSON text as it was sent, or opaque bytes as {@code {"base64": "…"}}. */
    public record Item(String json, boolean opaque) {
        public static Item of(Value value) {
            return new Item(
                    value.opaque()
                            ? "{\"base64\":\""
                                    + Base64.getEncoder()
                                            .encodeToString(value.bytes().toByteArray()) + "\"}"
                            : value.toString(),
                    value.opaque());
        }

        /** For {@code asText}, see {@link dev.tidelock.cluster.api.Inspect}. */
        public String json(boolean asText) {
            return asText ? Json.write(json).toStringUtf8() : json;
        }
    }

    /** Asks the shard of {@code part} about an end that lies at {@code place}. */
    public record WhyOf(PartOf part, Layout.Place place, End.Kind kind, String name) {}

    /**
     * A server's copies, and the buffers at the shards it leads.
     *
     * @param fault why it turns all clients away, in words that follow "which"
     * @param slow the slow ones among itself and its peers, with the reasons
     * @param asleep by deployment, why its part sleeps
     * @param blocked null from release 0.5.0
     * @param congested the peers that it hears, but late
     * @param revoked a digest of the tokens that it refuses; null from release 0.5.0
     * @param full why it turns streams away; null if it does not
     * @param histories null from release 0.5.0
     * @param release the one that it runs, which the catalog learns only while it has a leader
     */
    public record Survey(
            List<CopyReport> copies,
            List<Fill> fills,
            List<FullPort> fullPorts,
            Map<Long, String> asleep,
            @Nullable List<Blocked> blocked,
            @Nullable String fault,
            Map<String, Symptom> slow,
            Set<String> congested,
            String release,
            int newestLevel,
            Status.@Nullable Certificate certificate,
            Status.@Nullable BugsMet bugs,
            @Nullable Long revoked,
            @Nullable String full,
            @Nullable List<HistoryUse> histories) {}

    /** What a part's history holds, and the limit for which the part's ports wait. */
    public record HistoryUse(
            long deployment, long bytes, @Nullable StorageLimit limit) {
        static Stream<HistoryUse> of(PartReport part) {
            StorageLimit limit = part.ends().stream()
                    .filter(end -> end.kind().port())
                    .flatMap(end -> Stream.ofNullable(end.storageLimit()))
                    .findAny()
                    .orElse(null);
            return Stream.ofNullable(part.historyBytes()).map(bytes -> new HistoryUse(part.deployment(), bytes, limit));
        }
    }

    /** What blocks some of a deployment's buffers and cells. */
    public record Blocked(long deployment, PartReport.Blockage blockage) {}

    /** A port that turns new clients away, and why. */
    public record FullPort(long deployment, String port, String cause) {}

    /**
     * The items in a whole buffer, or in one half of a split one.
     *
     * @param items or, with {@code groups}, the groups of a join
     * @param nextItem as in {@link PartReport.EndReport}
     * @param itemsInGroups 0 from release 0.5.0
     */
    public record Fill(
            long deployment,
            String buffer,
            boolean writing,
            long items,
            double fullness,
            @Nullable BufferBacklog backlog,
            @Nullable Long nextItem,
            boolean groups,
            long itemsInGroups,
            @Nullable LogStatus log) {
        private static final int SUBSCRIBERS_LISTED = 10;

        /** The fills that a part's ends report. */
        public static Stream<Fill> of(long deployment, List<PartReport.EndReport> ends) {
            return ends.stream()
                    .filter(end -> end.kind() == End.Kind.POP || end.nextItem() != null)
                    .map(end -> new Fill(
                            deployment,
                            end.name(),
                            end.kind() == End.Kind.PUSH,
                            end.waiting(),
                            end.fullness(),
                            BufferBacklogs.side(end),
                            end.nextItem(),
                            end.groups(),
                            end.groups() ? end.items() : 0,
                            LogStatus.of(end, SUBSCRIBERS_LISTED)));
        }
    }

    public static final Method<PartOf, Ends> ENDS = new Method<>("ends", PartOf.class, Ends.class);
    public static final Method<PartOf, PartPorts> PORTS = new Method<>("part-ports", PartOf.class, PartPorts.class);
    public static final Method<PartOf, Streams> STREAMS = new Method<>("streams", PartOf.class, Streams.class);
    public static final Method<ItemsOf, Items> ITEMS = new Method<>("items", ItemsOf.class, Items.class);
    static final Method<Letters.From, Letters.Run> LETTERS =
            new Method<>("letters", Letters.From.class, Letters.Run.class);
    public static final Method<WhyOf, Explanation> WHY = new Method<>("why", WhyOf.class, Explanation.class);

    /** The request says whether fills are wanted. */
    public static final Method<Boolean, Survey> SURVEY = new Method<>("survey", Boolean.class, Survey.class);

    /** The deployments whose fills are wanted. Some parts that may need an operator are added to them. */
    public record Page(List<Long> deployments) {}

    public static final Method<Page, Survey> SURVEY_PAGE = new Method<>("survey-page", Page.class, Survey.class);

    private final Copies copies;
    private final Supplier<Optional<String>> fault;
    private final SlowWatch slowWatch;
    private final int newestLevel;
    private final LongSupplier revoked;
    private final Supplier<Optional<Status.Certificate>> certificate;

    public Queries(
            Copies copies,
            Supplier<Optional<String>> fault,
            SlowWatch slowWatch,
            int newestLevel,
            Supplier<Optional<Status.Certificate>> certificate,
            LongSupplier revoked) {
        this.revoked = revoked;
        this.certificate = certificate;
        this.newestLevel = newestLevel;
        this.slowWatch = slowWatch;
        this.fault = fault;
        this.copies = copies;
    }

    public void serve(Calls calls) {
        LogReports.serve(calls, copies);
        new HistoryQueries(copies, this).serve(calls);
        new ClosedPortQueries(this).serve(calls);
        calls.serve(ENDS, this::ends);
        calls.serve(
                STREAMS,
                part -> look(
                        part, PATIENCE, (admin, done) -> done.complete(new Streams(admin.streams(part.deployment())))));
        calls.serve(
                PORTS,
                part -> look(
                        part,
                        PATIENCE,
                        (admin, done) -> done.complete(admin.definition(part.deployment())
                                .map(PartPorts::of)
                                .orElseGet(() -> PartPorts.ofLostPart(part.shard())))));
        calls.serve(ITEMS, this::items);
        calls.serve(LETTERS, this::letters);
        calls.serve(
                WHY,
                of -> look(
                        of.part(),
                        PATIENCE,
                        (admin, done) -> admin.why(
                                of.part().deployment(),
                                of.place().region(),
                                of.place().shard(),
                                of.kind(),
                                of.name(),
                                done::complete)));
        calls.serve(SURVEY, withFills -> survey(calls, shard -> withFills ? parts(shard) : List.of()));
        calls.serve(SURVEY_PAGE, page -> survey(calls, shard -> parts(shard, page)));
    }

    private Survey survey(Calls calls, Function<Integer, List<PartReport>> partsOn) {
        List<CopyReport> reports =
                Stream.concat(copies.reports().stream(), copies.unlisted()).toList();
        List<Integer> led = reports.stream()
                .filter(report -> report.used() && copies.host(report.shard()) != null)
                .map(CopyReport::shard)
                .toList();
        List<PartReport> parts = calls.answers(led, partsOn).values().stream()
                .flatMap(List::stream)
                .toList();
        return new Survey(
                reports,
                parts.stream()
                        .flatMap(part -> Fill.of(part.deployment(), part.ends()))
                        .toList(),
                parts.stream().flatMap(Queries::fullPorts).toList(),
                parts.stream()
                        .filter(part -> part.whyAsleep() != null)
                        .collect(Collectors.toMap(
                                PartReport::deployment,
                                part -> Objects.requireNonNull(part.whyAsleep()),
                                (first, _) -> first)),
                parts.stream()
                        .flatMap(part -> part.blockages().stream().map(met -> new Blocked(part.deployment(), met)))
                        .toList(),
                fault.get().orElse(null),
                slowWatch.verdicts(),
                slowWatch.congestedPeers(),
                Release.VERSION,
                newestLevel,
                certificate.get().orElse(null),
                bugsMet(),
                revoked.getAsLong(),
                MemoryPlan.ofServer().whyFull(),
                parts.stream().flatMap(HistoryUse::of).toList());
    }

    private static Status.@Nullable BugsMet bugsMet() {
        long count = Bugs.count();
        return count == 0 ? null : new Status.BugsMet(count, String.valueOf(Bugs.latest()));
    }

    private List<PartReport> parts(int shard) {
        return look(shard, FILL_PATIENCE, (admin, done) -> done.complete(admin.report()));
    }

    private List<PartReport> parts(int shard, Page page) {
        Set<Long> troubled = copies.requireHost(shard).samples().latest().troubled();
        List<Long> wanted = Stream.concat(
                        page.deployments().stream(), troubled.stream().limit(MOST_TROUBLED))
                .distinct()
                .toList();
        return look(
                shard,
                FILL_PATIENCE,
                (admin, done) -> done.complete(
                        wanted.stream().flatMap(id -> admin.report(id).stream()).toList()));
    }

    private static Stream<FullPort> fullPorts(PartReport part) {
        return part.ends().stream()
                .flatMap(end -> Stream.ofNullable(end.closedToNewClients())
                        .map(cause -> new FullPort(part.deployment(), end.name(), cause)));
    }

    private Ends ends(PartOf part) {
        return look(part, PATIENCE, (admin, done) -> done.complete(ends(admin, part)));
    }

    private static Ends ends(Admin admin, PartOf part) {
        return admin.report(part.deployment())
                .map(report -> new Ends(report.ends(), report.whyAsleep(), report.blockages(), report.historyBytes()))
                .orElse(new Ends(List.of(), null, List.of(), null));
    }

    private Items items(ItemsOf of) {
        PartOf part = of.part();
        String key = of.key();
        Admin.Found found = look(part, PATIENCE, (admin, done) -> {
            if (key == null) {
                admin.items(
                        part.deployment(), of.buffer(), of.limit(), all -> done.complete(new Admin.Found(all, null)));
            } else {
                admin.find(part.deployment(), of.buffer(), key, of.from(), of.limit(), done::complete);
            }
        });
        List<Value> values = found.items();
        if (values.isEmpty()
                && ends(part).all().stream().noneMatch(end -> end.name().equals(of.buffer()))) {
            throw new ClusterException(
                    ClusterException.Kind.NOT_FOUND, "buffer " + of.buffer() + " has left shard " + part.shard());
        }
        boolean letters = Layout.BufferPlace.isForDeadLetters(of.buffer());
        return new Items(
                texts(
                        of.bytes(),
                        letters
                                ? Lists.transform(
                                        values, value -> DeadLetter.open(value).item())
                                : values),
                found.next());
    }

    private Letters.Run letters(Letters.From from) {
        PartOf part = from.part();
        return Letters.Run.of(
                look(part, PATIENCE, (admin, done) -> {
                    if (!admin.page(
                            part.deployment(), from.buffer(), from.number(), Letters.MOST_IN_A_RUN, done::complete)) {
                        String whyAsleep = ends(admin, part).whyAsleep();
                        done.completeExceptionally(
                                whyAsleep == null
                                        ? Waiting.unavailable("the dead letters have left shard " + part.shard())
                                        : new ClusterException(ClusterException.Kind.REFUSED, whyAsleep));
                    }
                }),
                from.mostBytes());
    }

    private static List<Item> texts(long room, List<Value> values) {
        List<Item> texts = new ArrayList<>();
        long bytes = 0;
        for (int i = 0; i < values.size() && bytes < ITEM_BYTES; i++) {
            Value value = values.get(i);
            room -= value.size() + BYTES_AROUND_AN_ITEM;
            if (room < 0) {
                break;
            }
            texts.add(Item.of(value));
            bytes += texts.getLast().json().length();
        }
        return texts;
    }

    <T> T look(PartOf part, Duration patience, BiConsumer<Admin, CompletableFuture<T>> question) {
        return await(part.shard(), patience, copies.requireHost(part.shard()).look(part.deployment(), question));
    }

    private <T> T look(int shard, Duration patience, BiConsumer<Admin, CompletableFuture<T>> question) {
        return await(shard, patience, copies.requireHost(shard).look(question));
    }

    private static <T> T await(int shard, Duration patience, CompletableFuture<T> answer) {
        return Waiting.result(answer, patience, () -> "shard " + shard + " is too busy to answer");
    }
}
