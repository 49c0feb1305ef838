package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;

import dev.tidelock.automaton.cel.Keys;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** What the {@link ProgressOracle} cannot see of a mailbox, once the cluster is calm. */
final class MailboxOracle {
    /** Any shorter time is over by the end of a run. */
    private static final long LONG_MILLIS = TimeUnit.MINUTES.toMillis(1);

    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(4);

    private MailboxOracle() {}

    private static long steps(World world) {
        return world.counters().getOrDefault("steps", 0L);
    }

    static boolean isServed(Connector connector, Connector.Port port) {
        return connector.channels().stream()
                .anyMatch(channel -> channel.primitive() instanceof Primitive.Mailbox
                        && channel.outputs().getFirst() == port.node());
    }

    static void check(World world) {
        if (mailboxes(world).findAny().isEmpty()) {
            return;
        }
        // At a limit, each item that expires lets another put in.
        for (long steps = -1; steps != steps(world); ) {
            steps = steps(world);
            world.clock.runFor(QUIET_NANOS);
        }
        mailboxes(world).forEach(mailbox -> check(world, mailbox));
    }

    private static Stream<KeyedStore> mailboxes(World world) {
        return world.shards.keySet().stream()
                .flatMap(shard -> world.auditor.saved(shard, world.operator.deployment()).stream())
                .filter(world.auditor::isOwner)
                .flatMap(part -> part.keyed().stream())
                .filter(buffer -> buffer.definition instanceof Primitive.Mailbox);
    }

    private static void check(World world, KeyedStore mailbox) {
        checkState(mailbox.outer.getFirst().items().size() == 0, "a mailbox leaves items unsorted");
        checkState(
                mailbox.queues().items() == 0 || ((Primitive.Mailbox) mailbox.definition).millis() > LONG_MILLIS,
                "a mailbox keeps items past their time");
        checkState(
                mailbox.queues().items() > 0 || mailbox.outer.getLast().items().size() == 0,
                "an empty mailbox keeps its space");
        for (Client client : world.clients) {
            checkState(
                    !(client.isWaiting()
                            && mailbox.buffer.name().endsWith("->" + client.port.name())
                            && mailbox.queues().of(Keys.quoted(client.name())) != null),
                    "%s waits, though a mailbox has an item for it",
                    client.name());
        }
    }
}
