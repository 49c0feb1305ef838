package dev.tidelock.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tidelock.cli.Failure;
import dev.tidelock.cli.backup.Transfers;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.cluster.api.Collect;
import dev.tidelock.cluster.api.Port;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Json;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Does `collect` where no session can open: at closed ports. It says done for an item only once its line has been written. */
final class ClosedOutcomes {
    /** Those at which it has found any, each with its connector's name. */
    final Set<Port> ports = new HashSet<>();

    long outcomes;
    long items;

    /** Unlike System.out, it reports a closed pipe. */
    private final OutputStream stdout = new FileOutputStream(FileDescriptor.out);

    private final Transfers.Admin admin;
    private final String port;
    private final String client;
    private final boolean json;
    private final boolean keep;

    ClosedOutcomes(Tidelock connection, String port, String client, boolean json, boolean keep) {
        this.admin = ClusterOption.admin(connection);
        this.port = port;
        this.client = client;
        this.json = json;
        this.keep = keep;
    }

    /** Returns the exit code. */
    int collect() {
        for (Collect.Reply page = firstPage(); page.last() != null; page = after(page.last())) {
            Collect.Place last = page.last();
            ports.add(new Port(last.port(), last.operation()));
            for (Collect.Take take : page.takes()) {
                String obstacle = write(take, last.port());
                if (obstacle != null) {
                    var _ = after(new Collect.Place(last.port(), last.operation(), take.seq() - 1));
                    Output.note(obstacle + " The cluster keeps the items that could not be written.");
                    return Failure.REFUSED;
                }
                items++;
            }
            outcomes += page.outcomes();
        }
        return 0;
    }

    /** A token may own the name and have no admin right. It then collects only where the port runs. */
    private Collect.Reply firstPage() {
        try {
            return after(null);
        } catch (TidelockException e) {
            if (e.code() != TidelockException.Code.FORBIDDEN) {
                throw e;
            }
            return Collect.Reply.END;
        }
    }

    private Collect.Reply after(Collect.@Nullable Place written) {
        return admin.call("collect", new Collect(port, client, written, !keep), Collect.Reply.class);
    }

    /** Returns null, or else why it could not. */
    private @Nullable String write(Collect.Take take, String at) {
        if (take.opaque() && !json) {
            return "The next item is opaque bytes, which only --json tells from JSON, as valueBase64.";
        }
        String value = Output.oneLine(take.value());
        int index = PartitionNames.indexOf(at);
        String line = !json
                ? value
                : Json.write(new Answer(
                                "completed",
                                take.step(),
                                value,
                                take.opaque()
                                        ? (String) Json.read(ByteString.copyFromUtf8(value), Map.class)
                                                .get("base64")
                                        : null,
                                null,
                                client,
                                index == PartitionNames.NONE ? null : index,
                                take.seq(),
                                null))
                        .toStringUtf8();
        try {
            stdout.write((line + "\n").getBytes(UTF_8));
            return null;
        } catch (IOException e) {
            return "The output has closed.";
        }
    }
}
