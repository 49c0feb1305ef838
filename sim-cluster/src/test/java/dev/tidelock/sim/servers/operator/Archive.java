package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.servers.world.World.require;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.History;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Settings;
import dev.tidelock.sim.servers.judge.Division;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.treo.Treo;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A connector that records its steps, whole or in partitions, while an operator changes and moves it, and searches its history. That must equal what its clients did. */
final class Archive extends Resident {
    private static final String NAME = "archive";
    private static final int KEYS = 5;

    /** The field that picks an item's partition. It differs from the history's key, so each key has steps in all. */
    private static final String ROUTE = "route";

    /** A change from the queue is refused while that has items. */
    private static final List<Connector> SHAPES = Stream.of("sync(in, out)", "fifo<4>(in, out)", "fifo<1000>(in, out)")
            .map(body -> Treo.compileText(
                    "main", "import reo.sync; import reo.fifo; main(in, out) { " + body + " }", Map.of()))
            .toList();

    /** What a client and a history both know of an operation. */
    private record Line(
            String step,
            String op,
            String port,
            @Nullable String client,
            @Nullable Long seq,
            String value) {
        static Line of(Call call) {
            return new Line(
                    String.valueOf(call.step()),
                    call.op().name().toLowerCase(Locale.ROOT),
                    call.port(),
                    call.client(),
                    call.seq(),
                    String.valueOf(call.value()));
        }

        static Stream<Line> of(History.Step step) {
            return step.operations().stream()
                    .map(entry -> new Line(
                            step.step(), entry.op(), entry.port(), entry.client(), entry.seq(), entry.value()));
        }
    }

    private final List<Call> completed = new ArrayList<>();

    /** The steps that a trim has dropped. A backup may be cut before that or after it. */
    private final Set<Line> trimmed = new HashSet<>();

    private long trimmedNanos = Long.MAX_VALUE;
    private Division division;

    /** By the partitions that it begins with. */
    private final Map<Integer, User> writers;

    Archive(Stage stage) {
        super(stage, NAME, "history", SHAPES);
        division = world.chance(0.4) ? new Division(2, ROUTE) : Division.NONE;
        writers = Maps.toMap(division.indexes(), index -> new User(index, "in", "writer"));
    }

    @Override
    Deploy.@Nullable Partitions partitions() {
        return division.count() == 0 ? null : new Deploy.Partitions(division.count(), ROUTE, false);
    }

    @Override
    Settings settings() {
        // A step from before a change of the field has no index for the next.
        return Settings.DEFAULT.withHistory(
                new Recording(world.pick(List.of(3_600_000L, 86_400_000L)), world.pick(List.of("key", "key,other"))));
    }

    @Override
    void begin() {
        deploy(world.pick(SHAPES)).require("deploy");
    }

    @Override
    void startClients() {
        whileStormy(world.mix.bulky ? 40 : 100, () -> {
            long number = stage.nextNumber();
            String route = "r" + number;
            int index = division.placeOf("writer", Map.of(ROUTE, route)).orElseThrow();
            requireNonNull(writers.get(index))
                    .put(
                            "{\"key\":%d,\"%s\":\"%s\",\"pad\":\"%s\"}"
                                    .formatted(number % KEYS, ROUTE, route, padding()),
                            Duration.ofNanos(world.span(1500)));
        });
        for (int index : division.indexes()) {
            User reader = new User(index, "out", "reader");
            whileStormy(world.mix.bulky ? 40 : 100, () -> reader.take(Duration.ofNanos(world.span(1500))));
        }
        whileStormy(2000, this::search);
    }

    @Override
    BooleanSupplier audit() {
        awaitClients();
        List<History.Step> all = readAll();
        requireEqual(all);
        if (world.chance(0.5)) {
            stage.desk
                    .ask("undeploy " + NAME, admin -> admin.undeploy(new Undeploy(NAME, true, false)))
                    .require("undeploy");
            require(all.isEmpty() || readAll().equals(all), "an undeploy changes a history");
            if (division.count() > 0) {
                division = new Division(Division.MOST, ROUTE);
                world.note("history outlives its partitions", all.size());
            }
            begin();
            require(readAll().equals(all), "a deploy changes the history of its name");
            world.note("history outlives an undeploy", all.size());
        }
        if (!all.isEmpty()) {
            String at = world.pick(all).at();
            stage.desk
                    .ask("history --trim " + at, admin -> admin.trimHistory(new History.Trim(NAME, at)))
                    .require("trim");
            List<History.Step> rest =
                    all.stream().filter(step -> step.at().compareTo(at) >= 0).toList();
            require(readAll().equals(rest), "a trim to " + at + " leaves other steps than those from then on");
            trimmed.addAll(Sets.difference(linesOf(all), linesOf(rest)));
            trimmedNanos = world.clock.nanos();
        }
        return () -> true;
    }

    @Override
    void auditRestored(Span cut) {
        Set<Line> lines = new HashSet<>(linesOf(readAll()));
        if (trimmedNanos <= cut.sentNanos()) {
            require(
                    Collections.disjoint(lines, trimmed),
                    "a restore brings back steps that were trimmed before the cut");
            lines.addAll(trimmed);
        }
        require(
                lines.containsAll(lines(call -> call.answeredNs() < cut.sentNanos())),
                "a restored history lacks a step from before the cut");
        require(
                lines(call -> call.sentNs() <= cut.answeredNanos()).containsAll(lines),
                "a restored history has a step from after the cut");
        world.note("history is restored", lines.size());
    }

    /** Under faults a search may fail. If it answers, it has every step that was answered before it began. */
    private void search() {
        int key = world.random.nextInt(KEYS);
        Predicate<String> hasKey = value -> value.startsWith("{\"key\":" + key + ",");
        Set<Line> known = lines(call -> hasKey.test(String.valueOf(call.value())));
        read(key).ifPresent(steps -> {
            Set<Line> found = linesOf(steps);
            require(found.containsAll(known), "a search by key misses a step");
            require(found.stream().map(Line::value).allMatch(hasKey), "a search by key finds another");
            world.note("history is searched", key);
        });
    }

    private void requireEqual(List<History.Step> steps) {
        require(linesOf(steps).equals(lines(_ -> true)), "a history differs from what its clients did");
        require(
                steps.stream().map(History.Step::step).distinct().count() == steps.size(),
                "a step is in more than one entry");
    }

    private Set<Line> lines(Predicate<Call> wanted) {
        return new HashSet<>(completed.stream().filter(wanted).map(Line::of).toList());
    }

    private static Set<Line> linesOf(List<History.Step> steps) {
        List<Line> lines = steps.stream().flatMap(Line::of).toList();
        require(Set.copyOf(lines).size() == lines.size(), "an operation is recorded twice");
        require(
                steps.equals(steps.stream()
                        .sorted(Comparator.comparing(History.Step::at))
                        .toList()),
                "a history's time goes back");
        return Set.copyOf(lines);
    }

    private List<History.Step> readAll() {
        return read(null).orElseThrow(() -> new AssertionError("history fails in a healthy cluster"));
    }

    private Optional<List<History.Step>> read(@Nullable Integer key) {
        List<History.Step> steps = new ArrayList<>();
        var request = new History(NAME, key, null, null, null, null, world.pick(List.of(7, 1000)), false);
        while (true) {
            History asked = request;
            Answer<History.Page> answer = stage.desk.ask("history " + asked, admin -> admin.history(asked));
            require(!answer.isRefused(), "history is refused: " + answer);
            History.Page page = answer.reply().orElse(null);
            if (page == null) {
                return Optional.empty();
            }
            steps.addAll(page.steps());
            if (page.next() == null) {
                return Optional.of(steps);
            }
            request = request.following(page);
        }
    }

    private final class User extends SteadyClient {
        User(int index, String port, String name) {
            super(
                    Archive.this.stage,
                    (index == Division.WHOLE ? NAME : PartitionNames.of(NAME, index)) + "/" + port,
                    name);
        }

        @Override
        void onOutcome(Call call, @Nullable String refusal) {
            if (call.outcome() == Outcome.COMPLETED) {
                completed.add(call);
            }
        }
    }
}
