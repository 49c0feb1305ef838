package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.BufferBacklog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The table of backlogs that {@code status}, {@code top} and {@code why} print, worst first. */
final class BacklogTable {
    static final int USUAL_ROWS = 12;

    private static final List<String> UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

    private record Row(String connector, BufferBacklog backlog) {}

    private final List<Row> rows = new ArrayList<>();

    void add(String connector, List<BufferBacklog> backlogs) {
        backlogs.forEach(backlog -> rows.add(new Row(connector, backlog)));
    }

    void print(int most) {
        rows.sort(Comparator.comparing(Row::backlog, BufferBacklog.WORST_FIRST));
        Output.table(
                "CONNECTOR,BACKLOG,ITEMS,BYTES,OLDEST,TREND,LIMIT MET",
                rows.stream().limit(most).toList(),
                row -> {
                    BufferBacklog backlog = row.backlog();
                    return new Object[] {
                        row.connector(),
                        backlog.buffer()
                                + (backlog.laggard() == null
                                        ? ""
                                        : ", for " + backlog.laggard().client()),
                        "%,d".formatted(backlog.items()),
                        size(backlog.bytes()),
                        age(Duration.ofMillis(backlog.oldestMs())),
                        trend(backlog.growthPerSecond()),
                        backlog.limit() == null ? "none" : backlog.limit().word()
                    };
                });
        if (rows.size() > most) {
            Output.line("and " + Output.count(rows.size() - most, "more backlog"));
        }
    }

    private static String size(long bytes) {
        int unit = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes | 1)) / 10;
        return (unit == 0 ? "%.0f %s" : "%.1f %s").formatted(Math.scalb((double) bytes, -10 * unit), UNITS.get(unit));
    }

    static String age(Duration age) {
        if (age.toDays() > 0) {
            return age.toDays() + "d " + age.toHoursPart() + "h";
        }
        if (age.toHours() > 0) {
            return age.toHours() + "h " + age.toMinutesPart() + "m";
        }
        return (age.toMinutes() > 0 ? age.toMinutes() + "m " : "") + age.toSecondsPart() + "s";
    }

    private static @Nullable String trend(@Nullable Double growth) {
        if (growth == null || growth == 0) {
            return growth == null ? null : "steady";
        }
        double rate = Math.abs(growth);
        return (rate < 10 ? "%s %.1f/s" : "%s %,.0f/s").formatted(growth > 0 ? "grows" : "shrinks", rate);
    }
}
