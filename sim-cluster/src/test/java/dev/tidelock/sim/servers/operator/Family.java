package dev.tidelock.sim.servers.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Describe;
import dev.tidelock.cluster.api.Purge;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Settings;
import dev.tidelock.sim.servers.judge.CallOrder;
import dev.tidelock.sim.servers.judge.Division;
import dev.tidelock.sim.servers.judge.KeyedLedger;
import dev.tidelock.sim.servers.judge.Ledger;
import dev.tidelock.sim.servers.judge.Partitioned;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.sim.servers.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** As {@link Tenant}, for a name that is deployed now in partitions and now whole. Each partition has a ledger of its own. */
final class Family {
    static final String NAME = "gamma";

    /** A client completed an operation that it sent at the second time, in a generation that it had by the first. */
    private record Lifetime(String client, long sinceNanos, long sentNanos) {}

    record Debt(String client, long takes, String port) {}

    private static final Pattern DEBT = Pattern.compile("([\\w-]+) has not said done for (\\d+) items? at ([\\w@/-]+)");

    /** Those that have neither resumed nor confirmed, whose takes may hold up nothing. */
    final Set<String> plainClients = new HashSet<>();

    final List<Shape> shapes;
    final List<RoutingClient> clients = new ArrayList<>();

    /** Of the calls that may have deployed or undeployed any of it. */
    final List<Span> changes = new ArrayList<>();

    /** What all calls together were told that they had dropped. */
    final List<Ledger.Drop> drops = new ArrayList<>();

    /** Whether the connector has keyed buffers, beside its queue. */
    final boolean hasKeyedBuffers;

    final KeyedLedger keyed = new KeyedLedger();

    Division lastAsked;
    boolean damaged;

    private final Stage stage;
    private final World world;
    private final Map<Integer, Ledger> ledgers;
    private final CallOrder<Partitioned> model = new CallOrder<>(NAME);
    private final List<Span> repartitionings = new ArrayList<>();
    private final List<Lifetime> lifetimes = new ArrayList<>();
    private int rests;

    /** When partitions were first asked for. A restored cluster may have had them all along. */
    long firstDivisionNanos = Span.NEVER;

    Family(Stage stage, boolean hasKeyedBuffers) {
        this.hasKeyedBuffers = hasKeyedBuffers;
        this.stage = stage;
        world = stage.world;
        shapes = List.of(Shape.FREE, Shape.draw(world, 1), Shape.draw(world, 2));
        ledgers = Maps.toMap(
                Division.allIndexes(), index -> new Ledger(nameOf(index).replace('@', '-')));
        lastAsked = anyDivision();
    }

    static boolean includes(String connector) {
        return PartitionNames.wholeOf(connector).equals(NAME);
    }

    String nameOf(int index) {
        return index == Division.WHOLE ? NAME : PartitionNames.of(NAME, index);
    }

    Ledger ledger(int index) {
        return requireNonNull(ledgers.get(index));
    }

    Collection<Ledger> ledgers() {
        return ledgers.values();
    }

    Division anyDivision() {
        int count = world.pick(List.of(0, 1, 2, 2, 3, 3, 3));
        return count == 0
                ? Division.NONE
                : new Division(count, world.chance(0.15) ? null : world.pick(List.of("k", "k", "j")));
    }

    void startClients() {
        if (hasKeyedBuffers) {
            new KeyedServices(stage, this).start();
        }
        RoutingClient writer = newClient();
        RoutingClient reader = newClient();
        writer.start(world.pick(List.of(100, 400)), () -> {
            if (!writersRest()) {
                var _ = writer.put(world.chance(0.07) ? Ledger.BAD : Ledger.IN, Duration.ofNanos(world.span(1000)));
            }
        });
        reader.start(
                world.pick(List.of(50, 200, 1000)),
                () -> reader.take(likelyIndex(), Ledger.OUT, Duration.ofNanos(world.span(200))));
    }

    /** One that the storm's end stops. */
    RoutingClient newClient() {
        clients.add(new RoutingClient(stage, this));
        return clients.getLast();
    }

    int likelyIndex() {
        return world.pick(world.chance(0.8) ? lastAsked.indexes() : Division.allIndexes());
    }

    boolean writersRest() {
        return rests > 0;
    }

    private Deploy request(Shape shape, String name, boolean confirm) {
        return hasKeyedBuffers ? shape.requestWithKeyedBuffers(name, confirm) : shape.request(name, confirm, true);
    }

    void whileWriterRests(Runnable work) {
        rests++;
        work.run();
        rests--;
    }

    Answer<Deploy.Reply> deploy(Division division, Shape shape, boolean confirm) {
        boolean independent = hasKeyedBuffers && !"k".equals(division.key());
        Deploy request = request(shape, NAME, confirm)
                .withPartitions(
                        division.count() == 0
                                ? null
                                : new Deploy.Partitions(division.count(), division.key(), independent));
        if (division.count() > 0) {
            firstDivisionNanos = Math.min(firstDivisionNanos, world.clock.nanos());
        }
        String words = "deploy " + NAME + " " + division + " " + shape + (confirm ? "" : " unconfirmed");
        Answer<Deploy.Reply> answer = stage.desk.ask(words, admin -> admin.deploy(request));
        changes.add(answer.span());
        answer.reply().filter(Deploy.Reply::applied).ifPresent(reply -> {
            lastAsked = division;
            if (reply.difference().stream().anyMatch(line -> line.contains("every client must resume"))) {
                world.note("partitions are divided anew", division);
                repartitionings.add(answer.span());
            }
        });
        if (answer.toString().contains("the same command changes the rest")) {
            world.note("change ends after some partitions", answer);
        }
        Partitioned target = Partitioned.running(division, shape.number());
        boolean isOwed = namesReadersThatOwe(answer);
        model.add(words + ": " + brief(answer), answer.span(), state -> {
            boolean redivides = state.runs() && !state.division().equals(division);
            boolean asks = !confirm
                    && (redivides || state.shapes().values().stream().anyMatch(number -> number != shape.number()));
            if (answer.reply().isPresent()) {
                Deploy.Reply reply = answer.reply().get();
                boolean truthful = reply.applied() != asks && reply.changed() != state.equals(target);
                return truthful ? List.of(asks ? state : target) : List.of();
            }
            if (answer.isRefused() && !mayRefuse(state, redivides, shape, answer) && !(isOwed && !state.runs())) {
                return List.of();
            }
            if (asks || (answer.isRefused() && !state.runs() && !stage.mayRefuse(answer.span()))) {
                return List.of(state);
            }
            if (state.division().equals(division)) {
                return state.withSome(division.indexes(), shape.number());
            }
            // Once a new division is decided, only the install of a partition can still be given up.
            return answer.isRefused() && !answer.toString().contains("memory")
                    ? List.of(state)
                    : Stream.concat(Stream.of(state), target.withSome(division.indexes(), null).stream())
                            .toList();
        });
        return answer;
    }

    private boolean mayRefuse(Partitioned state, boolean redivides, Shape shape, Answer<?> answer) {
        return stage.mayRefuse(answer.span())
                || isOwedToEarlierLevel(answer)
                || (redivides && answer.toString().contains("undelivered"))
                || state.shapes().values().stream()
                        .anyMatch(
                                number -> shape.capacity() < shapes.get(number).capacity());
    }

    /** Readers' numbers go on from partition 0 and back only from level 4 on, and a division before that may have left takes behind. */
    boolean isOwedToEarlierLevel(Answer<?> refusal) {
        return world.mix.beginsAtEarlierLevel
                && ((refusal.toString().contains("upgrade --finish")
                                && refusal.span().sentNanos() <= stage.raisedNanos)
                        || (refusal.toString().contains("from an earlier division")
                                && firstDivisionNanos <= stage.raisedNanos));
    }

    /** The takes for which a refusal says that it waits. */
    static List<Debt> debtsIn(Answer<?> refusal) {
        return DEBT.matcher(refusal.toString())
                .results()
                .map(debt -> new Debt(debt.group(1), Long.parseLong(debt.group(2)), debt.group(3)))
                .toList();
    }

    private boolean namesReadersThatOwe(Answer<?> refusal) {
        List<Debt> debts = debtsIn(refusal);
        return !debts.isEmpty() && debts.stream().map(Debt::client).noneMatch(plainClients::contains);
    }

    void changeOne(int index, Shape shape) {
        String words = "deploy " + nameOf(index) + " " + shape;
        Answer<Deploy.Reply> answer = stage.desk.ask(
                words,
                admin -> admin.deploy(request(shape, nameOf(index), true)
                        .withPartitions(hasKeyedBuffers ? new Deploy.Partitions(null, null, true) : null)));
        changes.add(answer.span());
        model.add(words + ": " + brief(answer), answer.span(), state -> {
            boolean exists = state.runs() && index < state.division().count();
            if (answer.isRefused()) {
                return (answer.isNotFound() ? !exists : mayRefuse(state, false, shape, answer))
                        ? List.of(state)
                        : List.of();
            }
            Partitioned next = state.with(List.of(index), shape.number());
            return exists && answer.reply().stream().allMatch(reply -> reply.changed() != next.equals(state))
                    ? List.of(next)
                    : List.of();
        });
    }

    Answer<Undeploy.Reply> undeploy(int index, boolean force, boolean forget) {
        var request = new Undeploy(nameOf(index), force, forget);
        if (force) {
            stage.noteUpheaval();
        }
        Answer<Undeploy.Reply> answer = stage.desk.ask(request.toString(), admin -> admin.undeploy(request));
        changes.add(answer.span());
        // A refusal may come after some partitions were stopped, whose count a later call is told.
        boolean mayBeHalfDone = force && index == Division.WHOLE && world.mix.faulty && !answer.isNotFound();
        if (force && (mayBeHalfDone || !answer.isRefused())) {
            noteDrop(answer, Set.of(Ledger.IN, Ledger.BAD), Undeploy.Reply::dropped);
            if (hasKeyedBuffers) {
                // Its count has their items too, which the ledgers of the queue do not know.
                drops.set(drops.size() - 1, new Ledger.Drop(drops.getLast().ports(), answer.span(), null));
                keyed.addDrop(answer.span());
            }
        }
        List<Integer> indexes = index == Division.WHOLE ? Division.allIndexes() : List.of(index);
        model.add(request + ": " + answer, answer.span(), state -> {
            Partitioned stopped = state.with(indexes, null);
            if (answer.reply().isEmpty() && mayBeHalfDone) {
                return state.withSome(indexes, null);
            } else if (answer.isRefused()) {
                return (answer.isNotFound() ? stopped.equals(state) : !force || world.mix.faulty)
                        ? List.of(state)
                        : List.of();
            }
            return List.of(stopped);
        });
        return answer;
    }

    void purge(int index) {
        var request = new Purge(nameOf(index), Shape.queueOf(NAME));
        Answer<Purge.Reply> answer = stage.desk.ask(request.toString(), admin -> admin.purge(request));
        if (!answer.isRefused()) {
            noteDrop(answer, Set.of(Ledger.IN), Purge.Reply::dropped);
        }
    }

    /** Those of all partitions, as far as the cluster answers. */
    Optional<List<Dead.Letter>> letters() {
        List<Dead.Letter> letters = new ArrayList<>();
        for (String next = null; ; ) {
            var request = new Dead.Listing(NAME, next, false);
            Dead.Page page = stage.desk
                    .ask(request.toString(), admin -> admin.listDead(request))
                    .reply()
                    .orElse(null);
            if (page == null) {
                return Optional.empty();
            }
            letters.addAll(page.letters());
            next = page.next();
            if (next == null) {
                return Optional.of(letters);
            }
        }
    }

    void dropLetters() {
        var choice = new Dead.Choice(
                NAME, letters().orElse(List.of()).stream().map(Dead.Letter::id).toList());
        if (!choice.ids().isEmpty()) {
            Answer<Dead.Outcome> answer = stage.desk.ask("drop " + choice, admin -> admin.dropDead(choice));
            if (!answer.isRefused()) {
                noteDrop(answer, Set.of(Ledger.BAD), Dead.Outcome::done);
            }
        }
    }

    /** What runs, while no call is under way. */
    Partitioned look() {
        Map<Integer, Integer> running = new TreeMap<>();
        Division division = Division.NONE;
        long sentNanos = world.clock.nanos();
        for (Status.ConnectorStatus connector : stage.status().require("status").connectors()) {
            if (includes(connector.name())) {
                Status.Partition partition = connector.partition();
                division = partition == null ? Division.NONE : new Division(partition.count(), partition.key());
                var request = new Describe(connector.name());
                Settings settings = stage.desk
                        .ask(request.toString(), admin -> admin.describe(request))
                        .require("describe")
                        .settings();
                running.put(PartitionNames.indexOf(connector.name()), Shape.numberIn(settings));
            }
        }
        var seen = new Partitioned(division, running);
        sees(new Span(sentNanos, world.clock.nanos()), seen);
        return seen;
    }

    void sees(Span span, Partitioned seen) {
        holds("sees " + seen, span, state -> seen.runs() ? state.equals(seen) : !state.runs());
    }

    /** The cluster has said where a put belongs: nowhere if it lacks its key. */
    void sawRoute(String words, Span span, String writer, Map<String, String> fields, Optional<Integer> place) {
        holds(
                writer + " " + words + " at " + place,
                span,
                state -> state.division().placeOf(writer, fields).equals(place));
    }

    /** A ticket from a connector without partitions may lead anywhere. */
    void sawResultRoute(String json, Span span, int source, int place) {
        holds(
                json + " from " + source + " is sent to " + place,
                span,
                state -> state.division().count() > 0
                        && (source == Division.WHOLE
                                || source % state.division().count() == place));
    }

    void sawGeneration(String client, long sinceNanos, long sentNanos) {
        lifetimes.add(new Lifetime(client, sinceNanos, sentNanos));
    }

    void check() {
        model.check(Partitioned.NEVER_DEPLOYED);
        for (Span call : repartitionings) {
            lifetimes.forEach(life -> World.require(
                    life.sinceNanos() >= call.sentNanos() || life.sentNanos() <= call.answeredNanos(),
                    "a generation outlives its partitioning: " + life + " and " + call));
        }
    }

    private void holds(String words, Span span, Predicate<Partitioned> test) {
        model.add(words, span, state -> test.test(state) ? List.of(state) : List.of());
    }

    /** Only the sum is told, so no one ledger gets a count. */
    private <T> void noteDrop(Answer<T> answer, Set<String> ports, Function<T, Long> count) {
        drops.add(
                new Ledger.Drop(ports, answer.span(), answer.reply().map(count).orElse(null)));
        ledgers().forEach(ledger -> ledger.add(new Ledger.Drop(ports, answer.span(), null)));
    }

    private static String brief(Answer<Deploy.Reply> answer) {
        return answer.reply()
                .map(reply -> "changed " + reply.changed() + ", applied " + reply.applied())
                .orElse(answer.toString());
    }
}
