package dev.tidelock.cluster.admin;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.History;
import dev.tidelock.cluster.clock.AgreedTime;
import dev.tidelock.cluster.shard.query.HistoryQueries;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.engine.HistoryReader.Period;
import dev.tidelock.engine.HistoryReader.Place;
import dev.tidelock.keys.KeyPath;
import dev.tidelock.model.Times;
import dev.tidelock.model.TimesOfDay;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link History} that has been checked, in the terms of a search. */
record HistoryRequest(
        Place after,
        long untilTime,
        Period period,
        @Nullable String textKey,
        @Nullable String numberKey,
        @Nullable Long step,
        int limit) {
    private static final int HEX = 16;
    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?");
    private static final Pattern QUOTED = Pattern.compile("\".*\"", Pattern.DOTALL);

    /** @param placesMayBeLater whether a step can have another time than its place tells, as from level 4 on */
    static HistoryRequest of(History request, boolean placesMayBeLater) {
        int limit = Objects.requireNonNullElse(request.limit(), History.USUAL_STEPS);
        if (limit < 1 || limit > History.MOST_STEPS) {
            throw bad("'limit' is from 1 to " + History.MOST_STEPS + ", not " + limit);
        }
        var period = new Period(
                request.since() == null ? 0 : time("since", request.since()),
                request.until() == null ? Long.MAX_VALUE : time("until", request.until()));
        // No step's place is earlier than its time.
        Place after = request.since() == null ? Place.FIRST : Place.before(Place.timeAt(period.sinceMillis()));
        long untilTime = request.until() == null || placesMayBeLater
                ? Long.MAX_VALUE
                : Place.timeAt(period.untilMillis() + 1) - 1;
        if (request.after() != null) {
            List<Long> numbers = numbersOf(request.after());
            after = new Place(numbers.get(0), numbers.get(1));
            untilTime = numbers.get(2);
            period = numbers.size() == 3 ? Period.ANY : new Period(numbers.get(3), numbers.get(4));
        }
        period = placesMayBeLater ? period : Period.ANY;
        Object key = request.key();
        return new HistoryRequest(after, untilTime, period, textOf(key), numberOf(key), stepOf(request.step()), limit);
    }

    static long time(String field, String text) {
        OptionalLong ageMillis = Times.parse(text);
        if (ageMillis.isPresent()) {
            return Math.max(0, AgreedTime.ofServer().epochMillis() - ageMillis.getAsLong());
        }
        return TimesOfDay.parse(text).stream()
                .map(millis -> Math.max(0, millis))
                .findAny()
                .orElseThrow(() -> bad("'" + field + "' is a time of RFC 3339, such as 2030-01-31T08:00:00Z,"
                        + " or an age such as 1d, not '" + text + "'"));
    }

    HistoryQueries.Search search(
            Queries.PartOf part, @Nullable String keyFields, HistoryQueries.@Nullable Visible visible, long mostBytes) {
        return new HistoryQueries.Search(
                part, after, untilTime, period, keyFields, textKey, numberKey, step, visible, limit, mostBytes, true);
    }

    HistoryRequest upTo(long lastTime) {
        return new HistoryRequest(after, lastTime, period, textKey, numberKey, step, limit);
    }

    HistoryRequest only(Place place) {
        return new HistoryRequest(
                Place.before(place.time()), place.time(), period, textKey, numberKey, place.step(), 1);
    }

    /** The steps that come after the first page are left out, or a busy connector's pages would never end. */
    String next(Place reached, long newestTime) {
        return "%x.%x.%x".formatted(reached.time(), reached.step(), Math.min(untilTime, newestTime))
                + (period.equals(Period.ANY) ? "" : ".%x.%x".formatted(period.sinceMillis(), period.untilMillis()));
    }

    private static List<Long> numbersOf(String next) {
        List<String> texts = Splitter.on('.').splitToList(next);
        List<Long> numbers = texts.stream()
                .flatMap(text -> Stream.ofNullable(Longs.tryParse(text, HEX)))
                .toList();
        if (numbers.size() != texts.size() || (numbers.size() != 3 && numbers.size() != 5)) {
            throw bad("'after' must be the 'next' of a page");
        }
        return numbers;
    }

    private static @Nullable String textOf(@Nullable Object key) {
        return switch (key) {
            case null -> null;
            case Number _ -> null;
            case String text ->
                QUOTED.matcher(text).matches()
                                && KeyPath.WHOLE.key(text.getBytes(StandardCharsets.UTF_8)) instanceof String inside
                        ? inside
                        : text;
            default -> throw bad("'key' is a string or a number");
        };
    }

    private static @Nullable String numberOf(@Nullable Object key) {
        String text = String.valueOf(key);
        return NUMBER.matcher(text).matches() ? text : null;
    }

    private static @Nullable Long stepOf(@Nullable String id) {
        Long step = id == null ? null : Longs.tryParse(id, HEX);
        if (id != null && step == null) {
            throw bad("'" + id + "' is no step's id, which is hexadecimal");
        }
        return step;
    }

    private static ClusterException bad(String message) {
        return new ClusterException(ClusterException.Kind.BAD_REQUEST, message);
    }
}
