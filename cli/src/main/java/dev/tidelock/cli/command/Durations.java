package dev.tidelock.cli.command;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Times as people write them: {@code 250ms}, {@code 1.5s}, {@code 10m}. */
final class Durations {
    private static final Pattern FORM = Pattern.compile("([0-9]+(?:\\.[0-9]+)?)(us|ms|s|m|h|d)");
    private static final Map<String, Duration> UNITS = Map.of(
            "us", Duration.ofNanos(1000),
            "ms", Duration.ofMillis(1),
            "s", Duration.ofSeconds(1),
            "m", Duration.ofMinutes(1),
            "h", Duration.ofHours(1),
            "d", Duration.ofDays(1));
    private static final Duration LONGEST = Duration.ofDays(36_500);

    private Durations() {}

    static Duration parse(String text) {
        Matcher parts = FORM.matcher(text.equals("0") ? "0s" : text);
        if (!parts.matches()) {
            throw new TypeConversionException(
                    "'" + text + "' is not a time. Write a number and a unit, such as 250ms, 30s, 10m, 2h or 7d.");
        }
        Duration unit = Objects.requireNonNull(UNITS.get(parts.group(2)));
        BigDecimal nanos = new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(unit.toNanos()));
        if (nanos.compareTo(BigDecimal.valueOf(LONGEST.toNanos())) > 0) {
            throw new TypeConversionException("'" + text + "' is longer than the limit of 36500d");
        }
        return Duration.ofNanos(nanos.longValue());
    }
}
