package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;
import static dev.tidelock.sim.servers.world.World.require;

import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.sim.servers.judge.Ledger;
import dev.tidelock.sim.servers.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Uses one connector of a cluster that has healed, where everything must work. */
final class Audit {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int TRIES = 40;
    private static final int BACKLOG_ITEMS = 120;

    private final Stage stage;
    private final World world;
    private final Tenant tenant;
    private final List<Client> own = new ArrayList<>();

    Audit(Stage stage, Tenant tenant) {
        this.stage = stage;
        this.tenant = tenant;
        world = stage.world;
    }

    /** The number of the shape that runs. */
    int shape() {
        for (int tries = 0; tries < TRIES; tries++, world.rest(500)) {
            Optional<Integer> shape = tenant.describe();
            if (shape.isPresent()) {
                return shape.get();
            }
        }
        throw new AssertionError("`describe` is never sure: " + tenant.name);
    }

    void deployIfStopped() {
        Status.Reply status = stage.status().require("status");
        if (status.unconfirmed()) {
            status = new Healing(stage).run();
        }
        if (status.connectors().stream().noneMatch(connector -> connector.name().equals(tenant.name))) {
            deployFreely();
        }
    }

    /** A change that no rule refuses. */
    void deployFreely() {
        tenant.deploy(Shape.FREE, true).require("deploy");
    }

    void endClients() {
        tenant.clients.forEach(Client::stop);
        for (Client client : tenant.clients) {
            require(client.endsWithin(PATIENCE), "an operation never gets its outcome: " + client);
            within(client, () -> {
                client.repeatLast();
                return true;
            });
        }
    }

    /** Puts a last item, and takes all. Returns those before it. */
    List<Long> emptyQueue() {
        long newest = stage.nextNumber();
        CompletableFuture<Long> last = begin(Ledger.IN);
        var reader = new Client(stage, tenant, Ledger.OUT);
        List<Long> items = new ArrayList<>();
        while (true) {
            long item = complete(reader);
            if (item > newest && item == last.join()) {
                reader.sayDone();
                return items;
            }
            items.add(item);
        }
    }

    /** With so many bulky items that some go to chunks. */
    void fillBacklog() {
        deployFreely();
        putMany();
    }

    void putOne() {
        var _ = complete(new Client(stage, tenant, Ledger.IN));
    }

    void putMany() {
        var writer = new Client(stage, tenant, Ledger.IN);
        for (int count = 0; count < BACKLOG_ITEMS; count++) {
            var _ = complete(writer);
        }
    }

    void crossWire() {
        CompletableFuture<Long> put = begin(Ledger.WIRE_IN);
        require(begin(Ledger.WIRE_OUT).join().equals(put.join()), "the wire delivers another item: " + tenant.name);
    }

    /** Once every bad item has become one. */
    List<Long> letters() {
        for (int tries = 0; tries < TRIES; tries++, world.sleep(250 * MILLISECOND)) {
            Status.Reply status = stage.desk
                    .ask("status", admin -> admin.status(new Status(tenant.name)))
                    .require("status");
            if (status.connectors().getFirst().buffers().stream()
                    .anyMatch(buffer -> buffer.name().equals(Shape.BAD_WAY)
                            && Long.valueOf(0).equals(buffer.fill()))) {
                return allLetters().stream()
                        .map(letter -> Client.itemIn(letter.value()))
                        .toList();
            }
        }
        throw new AssertionError("bad items never become dead letters: " + tenant.name);
    }

    /** Empties it, and asks to forget it while a last step may come. The model judges what runs after a refusal. */
    void raceToForget() {
        List<String> ids = allLetters().stream().map(Dead.Letter::id).toList();
        if (!ids.isEmpty()) {
            stage.desk
                    .ask("dead drop", admin -> admin.dropDead(new Dead.Choice(tenant.name, ids)))
                    .require("dead drop");
        }
        Stream.concat(tenant.clients.stream(), own.stream()).forEach(Client::sayDone);
        List<Client> last =
                List.of(new Client(stage, tenant, Ledger.WIRE_IN), new Client(stage, tenant, Ledger.WIRE_OUT));
        long delayNanos = world.span(60);
        for (Client client : last) {
            world.outside.start("last", () -> {
                world.sleep(delayNanos);
                var _ = client.operate(Duration.ofMillis(100));
            });
        }
        world.sleep(world.span(10));
        world.note(tenant.undeploy(false, true).isRefused() ? "last step wins" : "forgetting wins", tenant.name);
        last.forEach(Client::abandon);
        var _ = shape();
        world.sleep(300 * MILLISECOND);
    }

    private List<Dead.Letter> allLetters() {
        List<Dead.Letter> letters = new ArrayList<>();
        String after = null;
        do {
            Dead.Page page = tenant.listLetters(after).require("dead list");
            letters.addAll(page.letters());
            after = page.next();
        } while (after != null);
        return letters;
    }

    private CompletableFuture<Long> begin(String port) {
        var item = new CompletableFuture<Long>();
        var client = new Client(stage, tenant, port);
        own.add(client);
        world.outside.start(port, () -> item.complete(complete(client)));
        return item;
    }

    private long complete(Client client) {
        return within(client, () -> client.operate(TIMEOUT))
                .orElseThrow(() -> new AssertionError("a step that is enabled never fires: " + client));
    }

    private <T> T within(Client client, Supplier<T> work) {
        var over = new CompletableFuture<Boolean>();
        world.clock.after(
                PATIENCE.toNanos(), () -> require(over.isDone(), "an operation never gets its outcome: " + client));
        T result = work.get();
        over.complete(true);
        client.requireNoComplaint();
        return result;
    }
}
