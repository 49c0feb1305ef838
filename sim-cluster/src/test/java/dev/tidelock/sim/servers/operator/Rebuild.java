package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import dev.tidelock.cluster.api.Status;
import dev.tidelock.replication.storage.FakeDisk;
import dev.tidelock.sim.servers.judge.Ledger;
import dev.tidelock.sim.servers.world.Machine;
import dev.tidelock.sim.servers.world.World;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * A copy returns to a backlog, with its disk or with none, and the other follower dies as it begins to fetch that, or even before it starts. If it then becomes
 * hollow, the shard must commit again. If it had its disk, the leader then loses its own, and the audit must still find every item.
 */
final class Rebuild {
    private static final long PATIENCE_NANOS = 10_000 * MILLISECOND;

    /** The draft of a fetched chunk has its hash. A failed write of any other restarts the copy, which then waits for the dead one. */
    private static final Pattern FETCHED = Pattern.compile("draft-\\d+-\\p{XDigit}+");

    private final Stage stage;
    private final World world;
    private final Tenant tenant;

    Rebuild(Stage stage) {
        this.stage = stage;
        world = stage.world;
        tenant = stage.anyTenant();
    }

    void run() {
        var audit = new Audit(stage, tenant);
        audit.deployIfStopped();
        audit.deployFreely();
        Status.FragmentStatus queue = queue().orElseThrow();
        List<Machine> followers = queue.copies().stream()
                .filter(id -> !id.equals(queue.server()))
                .flatMap(id -> stage.cluster.named(id).stream())
                .toList();
        if (followers.size() != 2) {
            return;
        }
        Machine returning = followers.getFirst();
        Path folder = Machine.folderOf(queue.shard());
        boolean emptied = world.chance(0.5);
        boolean late = !emptied && world.chance(0.5);
        if (late) {
            // Only after a planned stop can it start with one other copy in reach.
            returning.stop();
        } else {
            returning.kill();
        }
        audit.putMany();
        if (emptied) {
            returning.putBack(Machine.DATA, Map.of());
        }
        if (late) {
            followers.getLast().kill();
        }
        returning.start();
        boolean hollow = holdUpFetch(returning, folder, late ? () -> {} : followers.getLast()::kill);
        returning.disk.heal();
        if (hollow) {
            world.note(
                    emptied ? "emptied copy is hollow" : late ? "late copy is hollow" : "lagging copy is hollow",
                    returning);
            if (emptied || world.chance(0.3)) {
                audit.putOne();
            } else {
                world.rest(1500);
                stage.cluster.named(String.valueOf(queue.server())).ifPresent(leader -> {
                    leader.losePower();
                    leader.putBack(Machine.DATA, Map.of());
                });
            }
        }
    }

    private Optional<Status.FragmentStatus> queue() {
        return new Healing(stage)
                .run().connectors().stream()
                        .filter(connector -> connector.name().equals(tenant.name))
                        .flatMap(connector -> connector.fragments().stream())
                        .filter(fragment -> fragment.nodes().contains(Ledger.OUT))
                        .findFirst();
    }

    /** So few chunks would come in a moment, so the copy cannot write any until it is hollow. Returns whether it is. */
    private boolean holdUpFetch(Machine fetching, Path folder, Runnable meanwhile) {
        boolean[] begun = {false};
        fetching.disk.inject(call -> {
            boolean fails = call.operation() == FakeDisk.Operation.WRITE
                    && call.path().startsWith(folder.resolve("data/chunks"))
                    && FETCHED.matcher(call.path().getFileName().toString()).matches();
            begun[0] |= fails;
            return fails ? FakeDisk.Fault.ERROR : FakeDisk.Fault.NONE;
        });
        if (!await(() -> begun[0])) {
            return false;
        }
        world.rest(500);
        meanwhile.run();
        return await(() -> fetching.names(folder).contains(folder.resolve("hollow")));
    }

    private boolean await(BooleanSupplier condition) {
        for (long end = world.clock.nanos() + PATIENCE_NANOS; !condition.getAsBoolean(); world.sleep(2 * MILLISECOND)) {
            if (world.clock.nanos() > end) {
                return false;
            }
        }
        return true;
    }
}
