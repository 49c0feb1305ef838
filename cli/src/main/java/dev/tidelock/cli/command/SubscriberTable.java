package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.LogStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The table of the subscribers of logs that {@code inspect}, and {@code status} of one connector, print. */
final class SubscriberTable {
    private record Row(String connector, String log, LogStatus.Subscriber subscriber) {}

    private final List<Row> rows = new ArrayList<>();
    private long unlisted;

    void add(String connector, String buffer, @Nullable LogStatus log) {
        if (log != null) {
            log.slowest().forEach(subscriber -> rows.add(new Row(connector, buffer, subscriber)));
            unlisted += log.subscribers() - log.slowest().size();
        }
    }

    void print() {
        Output.table("CONNECTOR,LOG,SUBSCRIBER,OFFSET,LAG,AGE,WHERE", rows, row -> {
            LogStatus.Subscriber subscriber = row.subscriber();
            return new Object[] {
                row.connector(),
                row.log(),
                subscriber.client() + (subscriber.throwaway() ? " (throwaway)" : ""),
                subscriber.offset(),
                "%,d".formatted(subscriber.lag()),
                BacklogTable.age(Duration.ofMillis(subscriber.lagMs())),
                subscriber.where()
            };
        });
        if (unlisted > 0) {
            Output.line("and " + Output.count(unlisted, "more subscriber") + ", none further behind");
        }
        rows.stream()
                .map(Row::subscriber)
                .filter(subscriber -> subscriber.lastFailure() != null)
                .forEach(subscriber -> Output.line("For " + subscriber.client() + ", " + subscriber.lastFailure()));
    }
}
