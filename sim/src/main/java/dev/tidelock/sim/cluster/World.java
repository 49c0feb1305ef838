package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.tidelock.compiler.Plan;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import dev.tidelock.verify.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A simulated cluster with one connector deployed, and its clients. */
final class World {
    static final String NAME = "c";
    static final long DEPLOYMENT = 1;

    final Clock clock = new Clock();
    final Map<Integer, Shard> shards = new TreeMap<>();
    final List<Client> clients = new ArrayList<>();
    final List<Call> history = new ArrayList<>();
    final Network network;
    final Plan plan;
    boolean timeoutsAllowed = true;

    /** Operations whose clients have heard an outcome. */
    long settled;

    private int items;

    World(Scenario scenario, SplittableRandom random) {

        this.plan = scenario.plan();
        this.network = new Network(clock, random.split(), shards);
        for (Part part : plan.parts()) {
            Shard shard = new Shard(part.shard(), clock, random.split(), network);
            shards.put(part.shard(), shard);
            clock.after(
                    random.nextLong(20 * Clock.MILLISECOND),
                    () -> shard.leader()
                            .orElseThrow()
                            .input(engine -> engine.admin().install(part, List.of(), () -> {})));
        }
        clock.runFor(60 * Clock.MILLISECOND);
        for (Connector.Port port : scenario.ports()) {
            Shard shard = requireNonNull(shards.get(plan.portShards().get(port.name())));
            for (int count = random.nextInt(4) == 0 ? 2 : 1; count > 0; count--) {
                clients.add(new Client(this, port, "client-" + clients.size(), shard, random.split()));
            }
        }
    }

    Value newItem() {
        return Value.json(Integer.toString(++items));
    }

    Map<String, Long> counters() {
        Map<String, Long> totals = new TreeMap<>();
        shards.values()
                .forEach(shard -> shard.counters().forEach((name, count) -> totals.merge(name, count, Long::sum)));
        return totals;
    }
}
