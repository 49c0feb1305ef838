package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.client.Seek;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.model.Times;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "seek",
        header = {
            "Set where a subscriber of a log goes on, and what it gets.",
            "",
            "  tidelock seek events/out --client billing --to oldest",
            "  tidelock seek events/out --client billing --to 2026-01-31T08:00:00Z",
            "  tidelock seek events/out --client customs --to newest --where 'value.hazardous'"
        },
        description = "The name becomes a subscriber if it was none. Its sessions end, and the items that they had not"
                + " acknowledged are dropped, so its next take gets the item that was sought. `oldest` includes those items,"
                + " even if the log has dropped them. A time past the newest item means `newest`.")
final class SeekCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "CONNECTOR/PORT",
            description = "The log's port. An offset needs one partition, as NAME@0/PORT.")
    String port;

    @Option(names = "--client", required = true, paramLabel = "NAME", description = "The subscriber.")
    String client;

    @Option(
            names = "--to",
            required = true,
            paramLabel = "PLACE",
            description = "oldest, newest, an offset, a time of RFC 3339, or an age such as 2h.")
    String to;

    @Option(
            names = "--where",
            paramLabel = "CEL",
            defaultValue = "",
            description = "Give it only the items whose `value` passes this test.")
    String where;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() {
        OptionalLong ageMillis = Times.parse(to);
        Seek seek = ageMillis.isPresent() && !Character.isDigit(to.charAt(to.length() - 1))
                ? Seek.time(Instant.now().minusMillis(ageMillis.getAsLong())).where(where)
                : new Seek(to, where);
        try (Tidelock connection = cluster.connect()) {
            List<Seek.Position> positions = connection.seek(port, client, seek);
            Seek.Position first = positions.getFirst();
            output.report(
                    positions.size() == 1 ? first : Map.of("partitions", positions),
                    () -> positions.forEach(position -> Output.line("%s goes on at offset %d%s."
                            .formatted(
                                    client,
                                    position.offset(),
                                    positions.size() == 1 ? "" : " of partition " + position.partition()))));
        } catch (TidelockException e) {
            String message = String.valueOf(e.getMessage());
            if (message.startsWith("the seek is half done")) {
                throw Failure.unknown(message);
            }
            throw e.code() == TidelockException.Code.GONE ? Failure.refused(message) : e;
        }
        return 0;
    }
}
