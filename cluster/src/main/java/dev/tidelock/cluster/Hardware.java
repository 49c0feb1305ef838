package dev.tidelock.cluster;

import dev.tidelock.net.ServerLoop;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.MachineMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** A member's network and disk. All else that it takes from outside is in its {@link dev.tidelock.net.environment.Environment}. */
public interface Hardware {
    static Hardware real(ServerLoop loop, Disk disk) {
        return new Hardware() {
            @Override
            public Transport connect(TransportOptions options) throws IOException {
                return Transport.start(loop, options);
            }

            @Override
            public Runnable onTick(LongConsumer listener) {
                return loop.wakingClock().onTick(listener);
            }

            @Override
            public Disk disk() {
                return disk;
            }

            @Override
            public MachineMemory memory(Path groups) {
                return MachineMemory.local(groups);
            }
        };
    }

    /** Starts listening. */
    Transport connect(TransportOptions options) throws IOException;

    /** See {@link dev.tidelock.net.WakingClock#onTick}. */
    Runnable onTick(LongConsumer listener);

    Disk disk();

    /** See {@link MachineMemory#local}. */
    MachineMemory memory(Path groups);
}
