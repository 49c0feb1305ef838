package dev.tidelock.model;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.OptionalLong;

/** Times of day as items carry them: RFC 3339 in UTC with milliseconds, so that they sort as text. */
public final class TimesOfDay {
    /** Of every time that {@link #format} gives. */
    public static final int LENGTH = 24;

    private static final long LAST_MILLIS =
            Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();
    private static final DateTimeFormatter FORMAT = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private record Formatted(long epochMillis, String text) {}

    /** Racy, and only saves work: steps come by the hundred in a millisecond. */
    private static Formatted last = new Formatted(0, FORMAT.format(Instant.EPOCH));

    private TimesOfDay() {}

    public static String format(long epochMillis) {
        Formatted known = last;
        if (known.epochMillis != epochMillis) {
            known = new Formatted(
                    epochMillis, FORMAT.format(Instant.ofEpochMilli(Math.clamp(epochMillis, 0, LAST_MILLIS))));
            last = known;
        }
        return known.text;
    }

    /** Takes any offset, and rounds down to a millisecond as {@code at} does. Empty if the text is no time of RFC 3339. */
    public static OptionalLong parse(String text) {
        try {
            return OptionalLong.of(OffsetDateTime.parse(text).toInstant().toEpochMilli());
        } catch (DateTimeParseException | ArithmeticException _) {
            return OptionalLong.empty();
        }
    }
}
