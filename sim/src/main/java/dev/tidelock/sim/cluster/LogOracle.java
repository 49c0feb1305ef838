package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tidelock.engine.Seek;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.model.Value;
import dev.tidelock.verify.LogEntry;
import dev.tidelock.verify.SubscriberNote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has a run's subscribers seek, and notes that for the history's checker. It checks what no history shows: that a timeout refuses
 * no take which had an item, and that in the end no take waits beside an item, and no item stays without a cause.
 */
final class LogOracle {
    private static final List<String> FILTERS =
            List.of("", "", "value % 2 == 0", "value > 20", "6 / (value % 5) > 2", "false");
    private static final long LATE_NANOS = 2000 * Clock.MILLISECOND;

    private record Take(String client, long seq) {}

    final List<SubscriberNote> notes = new ArrayList<>();

    private final World world;
    private final Set<String> ports;
    private final Set<String> throwaways = new HashSet<>();

    /** For takes that are watched, the offset below which items had been acknowledged when each first arrived. */
    private final Map<Take, Long> endsAtArrival = new HashMap<>();

    private final ListMultimap<String, LogEntry> taken = ArrayListMultimap.create();
    private boolean checksRefusals;

    LogOracle(World world, Connector connector) {
        this.world = world;
        Set<Integer> nodes = connector.channels().stream()
                .filter(channel -> channel.primitive() instanceof Primitive.Log)
                .map(channel -> channel.outputs().getFirst())
                .collect(Collectors.toSet());
        ports = connector.ports().stream()
                .filter(port -> nodes.contains(port.node()))
                .map(Connector.Port::name)
                .collect(Collectors.toSet());
    }

    boolean isLogPort(Connector.Port port) {
        return ports.contains(port.name());
    }

    /** Adds subscribers over that time, of which a third are throwaways, and has the others seek. */
    void spreadOver(long nanos, SplittableRandom random) {
        for (Connector.Port port : world.clients.stream()
                .map(client -> client.port)
                .filter(this::isLogPort)
                .distinct()
                .toList()) {
            random.longs(random.nextInt(4), 0, nanos)
                    .forEach(delay -> world.clock.after(delay, () -> {
                        Client client = new Client(world, port, random.split());
                        if (random.nextInt(3) == 0) {
                            throwaways.add(client.name());
                            notes.add(new SubscriberNote.Throwaway(address(client), client.name()));
                        }
                        world.clients.add(client);
                        client.burst(random.nextInt(12));
                    }));
        }
        random.longs(random.nextInt(8), 0, nanos)
                .forEach(delay -> world.clock.after(delay, () -> {
                    List<Client> named = world.clients.stream()
                            .filter(client -> isLogPort(client.port) && !isThrowaway(client.name()))
                            .toList();
                    Client client = named.get(random.nextInt(named.size()));
                    client.seek(drawSeek(client.port, random));
                }));
    }

    private Seek drawSeek(Connector.Port port, SplittableRandom random) {
        List<LogEntry> entries = taken.get(port.name());
        LogEntry known =
                entries.isEmpty() ? new LogEntry(0, 0, Value.NULL) : entries.get(random.nextInt(entries.size()));
        List<Seek.Target> targets = List.of(Seek.Target.values());
        Seek.Target to = targets.get(random.nextInt(targets.size()));
        long number = to == Seek.Target.TIME
                ? Math.max(0, known.epochMillis() + (long) random.nextInt(3) * random.nextInt(-20, 200))
                : known.offset();
        return new Seek(to, number, FILTERS.get(random.nextInt(FILTERS.size())), false);
    }

    boolean isThrowaway(String client) {
        return throwaways.contains(client);
    }

    /** Only for a run without faults or cancels. */
    void checkRefusals() {
        checksRefusals = true;
    }

    /** @param offset {@link SubscriberNote.Seek#UNKNOWN} if no answer came */
    void sought(Client client, Seek seek, long nextSeq, long offset, long sentNanos) {
        String to = switch (seek.to()) {
            case OLDEST, NEWEST -> seek.to().name().toLowerCase(Locale.ROOT);
            case OFFSET -> Long.toString(seek.number());
            case TIME -> TimesOfDay.format(seek.number());
        };
        world.count(offset < 0 ? "seek has no answer" : "subscriber seeks " + seek.to());
        notes.add(new SubscriberNote.Seek(
                address(client), client.name(), nextSeq, to, seek.where(), offset, sentNanos, world.clock.nanos()));
    }

    void arrived(Client client, String name, long seq) {
        if (checksRefusals && isLogPort(client.port)) {
            find(client.port.name()).ifPresent(log -> {
                EndStore inlet = log.buffer.outer.getFirst();
                endsAtArrival.putIfAbsent(
                        new Take(name, seq), inlet.items().end() + world.auditor.unappliedUses(log.part, inlet));
            });
        }
    }

    void completed(Client client, @Nullable Value item) {
        if (item != null && isLogPort(client.port)) {
            taken.put(client.port.name(), LogEntry.of(item).orElseThrow());
        }
    }

    void refused(Client client, String name, long seq, String reason) {
        if (!isLogPort(client.port)) {
            return;
        }
        notes.add(new SubscriberNote.Refusal(address(client), name, seq, reason));
        world.count("subscriber is refused: " + reason.split(" [0-9]", -1)[0]);
        Long end = endsAtArrival.get(new Take(name, seq));
        if (end != null && reason.equals(Ledger.TIMEOUT) && !client.hasSought()) {
            long offset = find(client.port.name()).orElseThrow().offsetOf(name).orElseThrow();
            checkState(
                    offset >= end,
                    "take %s of %s timed out at offset %s, though the log had reached %s",
                    seq,
                    name,
                    offset,
                    end);
        }
    }

    /** The cluster has been calm for long. */
    void checkAtRest() {
        Set<String> idle = faults();
        if (!idle.isEmpty()) {
            world.clock.runFor(LATE_NANOS);
            idle.retainAll(faults());
        }
        checkState(idle.isEmpty(), "%s", idle);
    }

    private Set<String> faults() {
        Set<String> faults = new TreeSet<>();
        for (String port : ports) {
            Found log = find(port).orElseThrow();
            Items items = log.buffer.outer.getFirst().items();
            for (Client client : world.clients) {
                long offset = log.offsetOf(client.name()).orElse(-1);
                if (client.port.name().equals(port) && client.isWaiting() && offset < items.end()) {
                    faults.add("take %d of %s waits at offset %d"
                            .formatted(client.firstWaitingSeq(), client.name(), offset));
                }
            }
            boolean isHeld = log.cursors().anyMatch(cursor -> cursor.holds() && cursor.offset() <= items.start());
            long keptNanos = ((Primitive.Log) log.buffer.definition).millis() * Clock.MILLISECOND;
            if (items.size() > 0 && !isHeld && keptNanos < LATE_NANOS) {
                faults.add("%s keeps offset %d for nobody".formatted(port, items.start()));
            }
        }
        return faults;
    }

    private record Found(PartStore part, KeyedStore buffer) {
        Stream<Effect.Subscribe> cursors() {
            return requireNonNull(buffer.log).cursors().stream();
        }

        OptionalLong offsetOf(String client) {
            return cursors()
                    .filter(cursor -> cursor.client().equals(client))
                    .mapToLong(Effect.Subscribe::offset)
                    .findAny();
        }
    }

    private Optional<Found> find(String port) {
        return world.shards.keySet().stream()
                .flatMap(shard -> world.auditor.saved(shard, world.operator.deployment()).stream())
                .filter(world.auditor::isOwner)
                .flatMap(part -> part.keyed().stream().map(buffer -> new Found(part, buffer)))
                .filter(found ->
                        found.buffer.log != null && found.buffer.buffer.name().endsWith("->" + port))
                .findAny();
    }

    private static String address(Client client) {
        return World.NAME + "/" + client.port.name();
    }
}
