package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.servers.judge.NameModel.NOT_DEPLOYED;

import dev.tidelock.cluster.ClusterAdmin;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Describe;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Purge;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.sim.servers.judge.Ledger;
import dev.tidelock.sim.servers.judge.NameModel;
import dev.tidelock.sim.servers.judge.NameModel.Meaning;
import dev.tidelock.sim.servers.judge.NameModel.State;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.sim.servers.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One connector's name, its clients, and the admin calls about it. Each call tells the judges what its answer means. */
final class Tenant {
    private static final int SHAPES = 4;

    final String name;
    final List<Shape> shapes;
    final Ledger ledger;
    final NameModel model;
    final List<Client> clients = new ArrayList<>();

    /** Of the calls that may have deployed or undeployed it. */
    final List<Span> changes = new ArrayList<>();

    /** Whether an operator has been told that it may have lost something. */
    boolean damaged;

    /** Whether an operation has completed since it was last forgotten. */
    boolean keepsMarks;

    private final Stage stage;
    private final World world;
    private boolean forgetting;

    // Of the calls that take letters away. One that ends unknown stays under way.
    private int releases;
    private int releasesUnderWay;

    Tenant(Stage stage, String name) {
        this.stage = stage;
        this.name = name;
        world = stage.world;
        shapes = IntStream.range(0, SHAPES)
                .mapToObj(number -> number == 0 ? Shape.FREE : Shape.draw(world, number))
                .toList();
        ledger = new Ledger(name);
        model = new NameModel(name);
    }

    /** The reader is often slower than the writer, so that calls find items in the queue. */
    void startClients() {
        long restMillis = world.pick(List.of(100, 400));
        start(Ledger.IN, world.mix.bulky ? 40 : restMillis);
        start(Ledger.OUT, world.pick(List.of(restMillis, 3 * restMillis, 2000L)));
        if (world.chance(0.7)) {
            start(Ledger.BAD, 1500);
        }
        start(Ledger.WIRE_IN, restMillis);
        start(Ledger.WIRE_OUT, restMillis);
    }

    private void start(String port, long restMillis) {
        var client = new Client(stage, this, port);
        clients.add(client);
        client.start(restMillis);
    }

    Answer<Deploy.Reply> deploy(Shape shape, boolean reuse) {
        String words = "deploy " + name + " " + shape + (reuse ? " --reuse" : "");
        Answer<Deploy.Reply> answer = stage.desk.ask(words, admin -> admin.deploy(shape.request(name, true, reuse)));
        changes.add(answer.span());
        model.add(
                words + ": "
                        + answer.reply()
                                .map(reply -> "changed " + reply.changed())
                                .orElse(answer.toString()),
                answer.span(),
                state -> {
                    boolean barred = state.forgotten() && !reuse;
                    if (answer.isRefused()) {
                        boolean tighter = state.runs()
                                && shape.capacity() < shapes.get(state.shape()).capacity();
                        return barred || tighter || stage.mayRefuse(answer.span()) ? List.of(state) : List.of();
                    }
                    boolean truthful = answer.reply()
                            .map(reply -> reply.applied() && reply.changed() == (state.shape() != shape.number()))
                            .orElse(true);
                    return truthful && !barred ? List.of(new State(shape.number(), false)) : List.of();
                });
        return answer;
    }

    /** Without {@code confirm} it only shows a change, but makes a first deploy. */
    void preview(Shape shape) {
        String words = "deploy unconfirmed " + name + " " + shape;
        Answer<Deploy.Reply> answer = stage.desk.ask(words, admin -> admin.deploy(shape.request(name, false, false)));
        changes.add(answer.span());
        model.add(
                words + ": "
                        + answer.reply()
                                .map(reply -> "changed " + reply.changed() + ", applied " + reply.applied())
                                .orElse(answer.toString()),
                answer.span(),
                state -> {
                    boolean same = state.shape() == shape.number();
                    boolean truthful = answer.reply()
                            .map(reply -> reply.changed() != same && reply.applied() == (same || !state.runs()))
                            .orElse(true);
                    if (answer.isRefused() || (truthful && state.runs())) {
                        return List.of(state);
                    }
                    return truthful && !state.forgotten() ? List.of(new State(shape.number(), false)) : List.of();
                });
    }

    Answer<Undeploy.Reply> undeploy(boolean force, boolean forget) {
        var request = new Undeploy(name, force, forget);
        boolean used = keepsMarks;
        if (force) {
            stage.noteUpheaval();
            releases++;
            releasesUnderWay++;
        }
        Answer<Undeploy.Reply> answer = stage.desk.ask(request.toString(), admin -> admin.undeploy(request));
        changes.add(answer.span());
        keepsMarks &= !forget || answer.isRefused();
        if (force) {
            releasesUnderWay -= answer.isUnknown() ? 0 : 1;
            noteDrop(answer, Set.of(Ledger.IN, Ledger.BAD), Undeploy.Reply::dropped);
        }
        model.add(request + ": " + answer, answer.span(), state -> {
            var stopped = new State(NOT_DEPLOYED, state.forgotten());
            var erased = new State(NOT_DEPLOYED, true);
            if (answer.isRefused()) {
                boolean truthful = answer.isNotFound() ? !state.runs() : !force || world.mix.faulty;
                return truthful ? List.of(state) : List.of();
            } else if (forget) {
                // A name that keeps nothing need not be noted as forgotten.
                return used && !answer.isUnknown() ? List.of(erased) : List.of(stopped, erased);
            }
            return List.of(stopped);
        });
        return answer;
    }

    /** An operation in doubt would never get its outcome, so the clients end first, and new ones follow. */
    void forget(boolean force) {
        if (forgetting) {
            return;
        }
        forgetting = true;
        clients.forEach(Client::stop);
        if (clients.stream().allMatch(client -> client.endsWithin(Duration.ofSeconds(5)))) {
            clients.forEach(Client::dropLast);
            if (world.chance(0.7)) {
                List.copyOf(clients).forEach(Client::sayDone);
            }
            if (!undeploy(force, true).isUnknown() && world.stormy) {
                startClients();
                forgetting = false;
            }
        }
    }

    void purge() {
        noteDrop(
                use("purge", admin -> admin.purge(new Purge(name, Shape.queueOf(name)))),
                Set.of(Ledger.IN),
                Purge.Reply::dropped);
    }

    Answer<Move.Reply> move(@Nullable String server) {
        return use("move to " + server, admin -> admin.move(new Move(name, server, server == null)));
    }

    Answer<Dead.Page> listLetters(@Nullable String after) {
        return stage.desk.ask("dead list " + name, admin -> admin.listDead(new Dead.Listing(name, after, false)));
    }

    /** Makes a letter of the first item of the queue, unless the reader gets it first. */
    void setAside() {
        stage.desk
                .ask("dead first " + name, admin -> admin.firstItem(new Dead.Look(name, Shape.queueOf(name), false)))
                .reply()
                .ifPresent(first -> {
                    var request = new Dead.Addition(name, first.buffer(), first.item());
                    Answer<Dead.Added> answer = use("dead add " + first.item(), admin -> admin.addDead(request));
                    if (!answer.isRefused()) {
                        ledger.noteSetAside(Client.itemIn(first.value()), !answer.isUnknown());
                    }
                });
    }

    /** Only letters of bad items, which fail again if they are retried. The others would change the order of the queue. */
    void releaseLetters(boolean retry) {
        int releasesAtListing = releases;
        boolean idleAtListing = releasesUnderWay == 0;
        List<String> ids = listLetters(null).reply().stream()
                .flatMap(page -> page.letters().stream())
                .filter(letter -> Shape.BAD_WAY.equals(letter.buffer()) && world.chance(0.7))
                .map(Dead.Letter::id)
                .toList();
        if (ids.isEmpty()) {
            return;
        }
        var choice = new Dead.Choice(name, ids);
        int releasesBefore = releases++;
        boolean alone = releasesUnderWay++ == 0 && releasesBefore == releasesAtListing && idleAtListing;
        Answer<Dead.Outcome> answer = use(
                (retry ? "dead retry " : "dead drop ") + ids,
                admin -> retry ? admin.retryDead(choice) : admin.dropDead(choice));
        answer.reply()
                .ifPresent(outcome -> World.require(
                        outcome.done() + outcome.stayed() + outcome.unknown().size() <= ids.size(),
                        "more letters are accounted for than were named: " + outcome + " for " + ids));
        releasesUnderWay -= answer.isUnknown() ? 0 : 1;
        World.require(
                !alone
                        || releases > releasesBefore + 1
                        || stage.disaster != null
                        || answer.reply().stream()
                                .allMatch(outcome -> outcome.unknown().isEmpty()),
                "letters that nothing else has touched are called unknown: " + answer);
        if (!retry) {
            noteDrop(answer, Set.of(Ledger.BAD), Dead.Outcome::done);
        }
    }

    /** The number of the shape that runs, if the answer is sure. */
    Optional<Integer> describe() {
        Answer<Describe.Reply> answer = stage.desk.ask("describe " + name, admin -> admin.describe(new Describe(name)));
        Optional<Integer> shape = answer.isNotFound()
                ? Optional.of(NOT_DEPLOYED)
                : answer.reply().filter(reply -> !reply.unconfirmed()).map(reply -> Shape.numberIn(reply.settings()));
        shape.ifPresent(number -> sees(answer.span(), number));
        return shape;
    }

    void sees(Span span, int shape) {
        model.add("sees shape " + shape, span, Meaning.onlyIf(state -> state.shape() == shape));
    }

    /** A call that needs the connector to run, and leaves it so. */
    private <T> Answer<T> use(String words, Function<ClusterAdmin, T> request) {
        Answer<T> answer = stage.desk.ask(words + " " + name, request);
        if (answer.reply().isPresent()) {
            model.add(words + ": " + answer, answer.span(), Meaning.onlyIf(State::runs));
        }
        return answer;
    }

    private <T> void noteDrop(Answer<T> answer, Set<String> ports, Function<T, Long> count) {
        if (!answer.isRefused()) {
            ledger.add(new Ledger.Drop(
                    ports, answer.span(), answer.reply().map(count).orElse(null)));
        }
    }
}
