package dev.tidelock.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Purge;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Undeploy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one name should hold. Each method makes a call on a real cluster, and compares the answer with the model's. */
final class AdminModel {
    /** A queue, a way for bad items and a wire. With sites, the queue and the wire run from the one to the other. */
    record Shape(int capacity, List<String> sites) {
        Deploy request(String name, boolean reuse) {
            String treo = "import reo.filter; main(in, out, bad, never, p, q) { fifo<" + capacity
                    + ">(in, out) fifo<8>(bad, x) filter<\"value.ok\">(x, never) sync(p, q) }";
            Deploy plain = sites.isEmpty()
                    ? TestCluster.request(name, treo, true)
                    : TestCluster.request(
                            name,
                            treo,
                            true,
                            TestCluster.at("in", sites.getFirst()),
                            TestCluster.at("p", sites.getFirst()),
                            TestCluster.at("out", sites.getLast()),
                            TestCluster.at("q", sites.getLast()));
            return new Deploy(
                    name,
                    plain.connector(),
                    plain.placement(),
                    plain.fullSettings(),
                    false,
                    true,
                    List.of(),
                    List.of(),
                    reuse);
        }
    }

    private final Operator operator;
    private final String name;
    /** Of all histories. */
    private final Set<Long> steps;

    private final Deque<Long> items = new ArrayDeque<>();
    private @Nullable Shape shape;
    private boolean known;
    private boolean forgotten;
    private boolean keepsTake;
    private int letters;
    private long puts;
    private long takes;
    private long badPuts;
    private long meetings;

    AdminModel(Operator operator, String name, Set<Long> steps) {
        this.operator = operator;
        this.name = name;
        this.steps = steps;
    }

    AdminModel copy() {
        var copy = new AdminModel(operator, name, steps);
        copy.items.addAll(items);
        copy.shape = shape;
        copy.known = known;
        copy.forgotten = forgotten;
        copy.keepsTake = keepsTake;
        copy.letters = letters;
        copy.puts = puts;
        copy.takes = takes;
        copy.badPuts = badPuts;
        copy.meetings = meetings;
        return copy;
    }

    boolean runs() {
        return shape != null;
    }

    void deploy(Shape next, boolean reuse) {
        Deploy request = next.request(name, reuse);
        if ((forgotten && !reuse) || next.capacity() < items.size()) {
            refuse(admin -> admin.deploy(request));
            return;
        }
        Deploy.Reply reply = operator.ask(admin -> admin.deploy(request));
        assertThat(reply.applied()).isTrue();
        assertThat(reply.changed()).as("changed").isEqualTo(!next.equals(shape));
        shape = next;
        known = true;
        forgotten = false;
    }

    void undeploy(boolean force, boolean forget) {
        var request = new Undeploy(name, force, forget);
        int held = items.size() + letters;
        if (!known || (!force && (held > 0 || (forget && keepsTake)))) {
            refuse(admin -> admin.undeploy(request));
            return;
        }
        Undeploy.Reply reply = operator.ask(admin -> admin.undeploy(request));
        assertThat(reply).isEqualTo(new Undeploy.Reply(name, held));
        shape = null;
        items.clear();
        letters = 0;
        if (forget) {
            forgotten = true;
            keepsTake = false;
            puts = takes = badPuts = meetings = 0;
        }
    }

    void purge() {
        Purge.Reply reply = operator.ask(admin -> admin.purge(new Purge(name, "in->out")));
        assertThat(reply.dropped()).isEqualTo(items.size());
        items.clear();
    }

    void move(String server) {
        boolean free = requireNonNull(shape).sites().isEmpty();
        int before = operator.cluster().shardOf(name, "in").id();
        Move.Reply reply = operator.ask(admin -> admin.move(new Move(name, server, false)));
        if (free) {
            assertThat(reply.keptAt()).isEqualTo(server);
            assertThat(reply.moved()
                            || before
                                    == operator.catalog()
                                            .requireDeployed(name)
                                            .layout()
                                            .shards()
                                            .getFirst())
                    .as("moved")
                    .isTrue();
        }
    }

    /** A letter that is retried fails again. */
    void release(boolean retry) {
        var request = new Dead.Choice(name, awaitLetters());
        if (letters > 0) {
            Dead.Outcome outcome = operator.ask(admin -> retry ? admin.retryDead(request) : admin.dropDead(request));
            assertThat(outcome).isEqualTo(new Dead.Outcome(letters, 0, List.of()));
            letters = retry ? letters : 0;
            var _ = awaitLetters();
        }
    }

    void put() {
        if (items.size() < requireNonNull(shape).capacity()) {
            items.add(put("in", ++puts));
        }
    }

    /** No more than can go back to their buffer at once. */
    void putBad() {
        if (letters < 8) {
            var _ = put("bad", ++badPuts);
            letters++;
            var _ = awaitLetters();
        }
    }

    void take() {
        if (!items.isEmpty()) {
            assertThat(client("out").takeAt(++takes)).isEqualTo(items.remove().toString());
            keepsTake = true;
        }
    }

    void meet() {
        long seq = ++meetings;
        var take = CompletableFuture.supplyAsync(() -> client("q").takeAt(seq), Thread::startVirtualThread);
        assertThat(Long.toString(put("p", seq))).isEqualTo(take.join());
        keepsTake = true;
    }

    /** The last item shows that no other was there. */
    void empty() {
        take();
        put();
        while (!items.isEmpty()) {
            take();
        }
    }

    void check() {
        assertThat(operator.cluster().status().connectors().stream()
                        .filter(each -> each.name().equals(name))
                        .map(Status.ConnectorStatus::state))
                .isEqualTo(runs() ? List.of("running") : List.of());
        if (runs()) {
            var _ = awaitLetters();
        }
    }

    /** Returns the item, which no other put has. */
    private long put(String port, long seq) {
        long item = steps.size();
        TestClient writer = client(port);
        assertThat(writer.putAt(seq, item)).isEqualTo(TestClient.COMPLETED);
        assertThat(steps.add(writer.step)).as("step %s is new", writer.step).isTrue();
        return item;
    }

    private List<String> awaitLetters() {
        return TestCluster.await(
                () -> operator.cluster().admin().listDead(new Dead.Listing(name, null, false)).letters().stream()
                        .map(Dead.Letter::id)
                        .toList(),
                ids -> ids.size() == letters);
    }

    private void refuse(Function<ClusterAdmin, ?> call) {
        operator.askInVain(call, known ? ClusterException.Kind.REFUSED : ClusterException.Kind.NOT_FOUND);
    }

    private TestClient client(String port) {
        return new TestClient(operator.cluster(), name, port);
    }
}
