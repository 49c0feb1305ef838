package dev.tidelock.engine;

import dev.tidelock.engine.link.Links;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.store.Store;
import dev.tidelock.model.End;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The deployments on one leader: adds and removes them, and passes each what its neighbours say. */
final class Parts implements Admin, Links.Listener {
    /** Up to this much, a stopped part's outcomes are cheaper to keep alone than with the part. */
    private static final long LIGHT_BYTES = 256 << 10;

    final Context context;
    private final Arrivals arrivals;
    private final Map<Long, LivePart> parts = new LinkedHashMap<>();
    private final Map<String, List<LivePart>> byConnector = new HashMap<>();

    Parts(Store store, long term, long nowNanos) {
        context = new Context(store, term, nowNanos, this);
        arrivals = new Arrivals(context.journal, this::start);
        for (PartStore part : store.parts()) {
            if (part.stage() == Stage.FILLING) {
                arrivals.recover(part);
            } else {
                add(part);
            }
        }
        keepLinks();
    }

    @Nullable
    PortEnd port(String connector, String port) {
        for (LivePart part : byConnector.getOrDefault(connector, List.of())) {
            if (part.isRunning()) {
                return part.port(port);
            }
        }
        return null;
    }

    @Override
    public void linkUp(int peer) {
        alive().forEach(part -> part.greet(peer));
    }

    @Override
    public void linkDown(int peer) {
        context.count(Counter.LINKS_LOST);
        alive().forEach(part -> part.lose(peer));
    }

    /** A part that is installed later greets its neighbours, so nothing is lost by dropping what comes before. */
    @Override
    public void receive(int peer, Messages.Message message) {
        LivePart part = parts.get(message.getDeployment());
        if (part != null && part.isAlive()) {
            part.receive(peer, message);
        }
    }

    @Override
    public void install(Delivery delivery, Consumer<Delivery.Receipt> saved) {
        Delivery.Receipt receipt =
                parts.containsKey(delivery.deployment()) ? Delivery.Receipt.STARTED : arrivals.accept(delivery);
        context.afterCommit(() -> saved.accept(receipt));
    }

    @Override
    public void freeze(long deployment, boolean frozen, Runnable saved) {
        change(deployment, saved, part -> part.enter(frozen ? Stage.FROZEN : Stage.RUNNING));
    }

    @Override
    public void count(long deployment, Consumer<List<Holding>> saved) {
        LivePart part = parts.get(deployment);
        List<Holding> holdings = part == null ? List.of() : Holdings.count(part.store);
        context.afterCommit(() -> saved.accept(holdings));
    }

    @Override
    public Space space(long deployment) {
        LivePart part = parts.get(deployment);
        return context.budget.space(part == null ? null : part.account);
    }

    @Override
    public boolean export(long deployment, List<Move> moves, Consumer<Shipment> saved) {
        LivePart part = parts.get(deployment);
        Shipment shipment = part == null ? null : Holdings.export(part.store, moves);
        if (shipment != null) {
            context.afterCommit(() -> saved.accept(shipment));
        }
        return shipment != null;
    }

    @Override
    public void discard(long deployment, Runnable saved) {
        change(deployment, saved, part -> {
            part.enter(Stage.DISCARDED);
            Holdings.discard(part.store, part::write);
        });
    }

    @Override
    public void retire(long deployment, Runnable saved) {
        change(deployment, saved, part -> {
            Part definition = part.store.part();
            long bytes = Holdings.count(part.store).stream()
                    .mapToLong(Holding::bytes)
                    .sum();
            Holdings.withdraw(part.store, part::write);
            if (definition.fragments().isEmpty() || bytes > LIGHT_BYTES) {
                return;
            }
            List<Effect.Orphan> outcomes = Holdings.orphans(part.store);
            remove(part);
            if (!outcomes.isEmpty()) {
                LivePart bare = add(context.journal.install(new Part(
                        definition.connector(), deployment, definition.shard(), List.of(), List.of(), List.of())));
                outcomes.forEach(bare::write);
                bare.enter(Stage.DISCARDED);
            }
        });
    }

    @Override
    public void remove(long deployment, Runnable saved) {
        arrivals.remove(deployment);
        change(deployment, saved, this::remove);
    }

    @Override
    public List<PartReport> report() {
        return parts.values().stream().map(Inspection::report).toList();
    }

    @Override
    public void items(long deployment, String buffer, int limit, Consumer<List<Value>> saved) {
        List<Value> found = new ArrayList<>();
        LivePart part = parts.get(deployment);
        for (OwnEnd end : part == null ? List.<OwnEnd>of() : part.ends()) {
            if (end.kind() == End.Kind.POP && end.definition.name().equals(buffer)) {
                var items = end.store.items();
                for (long index = items.start(); index < items.end() && found.size() < limit; index++) {
                    found.add(items.at(index));
                }
            }
        }
        context.afterCommit(() -> saved.accept(found));
    }

    @Override
    public Explanation why(long deployment, int region, int shard, End.Kind kind, String name) {
        LivePart part = parts.get(deployment);
        return part == null || !part.isRunning()
                ? new Explanation(
                        -1,
                        List.of(new Explanation.Cause(
                                Explanation.Kind.STRUCTURE, context.shard(), "the connector is being changed")))
                : Inspection.why(part.region(region), shard, kind, name);
    }

    @Override
    public Runnable trace(long deployment, Consumer<TracedStep> listener) {
        LivePart part = parts.get(deployment);
        if (part == null) {
            return () -> {};
        }
        part.tracers.add(listener);
        return () -> part.tracers.remove(listener);
    }

    @Override
    public void limitStoredBytes(long bytes) {
        context.budget.limit(bytes);
    }

    @Override
    public Map<String, Long> counters() {
        return context.counters();
    }

    private void change(long deployment, Runnable saved, Consumer<LivePart> change) {
        LivePart part = parts.get(deployment);
        if (part != null) {
            change.accept(part);
            keepLinks();
        }
        context.afterCommit(saved);
    }

    private void start(PartStore store) {
        LivePart live = add(store);
        keepLinks();
        live.neighbours().forEach(live::greet);
    }

    private void remove(LivePart part) {
        part.remove();
        parts.remove(part.deployment());
        byConnector.computeIfPresent(part.store.part().connector(), (_, deployments) -> {
            deployments.remove(part);
            return deployments.isEmpty() ? null : deployments;
        });
    }

    private LivePart add(PartStore store) {
        LivePart part = new LivePart(context, store);
        parts.put(part.deployment(), part);
        byConnector
                .computeIfAbsent(store.part().connector(), name -> new ArrayList<>())
                .add(part);
        return part;
    }

    private List<LivePart> alive() {
        return parts.values().stream().filter(LivePart::isAlive).toList();
    }

    private void keepLinks() {
        Set<Integer> neighbours = new TreeSet<>();
        alive().forEach(part -> neighbours.addAll(part.neighbours()));
        context.links.keep(neighbours, context.nowNanos);
    }
}
