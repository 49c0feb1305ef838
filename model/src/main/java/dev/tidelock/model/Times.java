package dev.tidelock.model;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Times as connectors write them, such as {@code 250ms}, {@code 1.5s} or {@code 1h30m}. */
public final class Times {
    private static final ImmutableMap<String, Long> UNITS =
            ImmutableMap.of("d", 86_400_000L, "h", 3_600_000L, "m", 60_000L, "s", 1000L, "ms", 1L);
    private static final Pattern PART = Pattern.compile("\\G(\\d{1,18}(?:\\.\\d{1,9})?)(ms|[dhms])");

    private Times() {}

    /** In milliseconds, rounded up. Empty if the text is no time. */
    public static OptionalLong parse(String text) {
        BigDecimal millis = BigDecimal.ZERO;
        int end = 0;
        for (Matcher part = PART.matcher(text); part.find(); end = part.end()) {
            millis = millis.add(new BigDecimal(part.group(1))
                    .multiply(BigDecimal.valueOf(requireNonNull(UNITS.get(part.group(2))))));
        }
        return end == 0 || end < text.length()
                ? OptionalLong.empty()
                : OptionalLong.of(millis.min(BigDecimal.valueOf(Long.MAX_VALUE))
                        .setScale(0, RoundingMode.CEILING)
                        .longValue());
    }

    /** In the largest unit that gives a whole number. */
    public static String format(long millis) {
        return UNITS.entrySet().stream()
                .filter(unit -> millis > 0 && millis % unit.getValue() == 0)
                .map(unit -> millis / unit.getValue() + unit.getKey())
                .findFirst()
                .orElse("0s");
    }
}
