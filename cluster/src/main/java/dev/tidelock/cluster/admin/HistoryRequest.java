package dev.tidelock.cluster.admin;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.History;
import dev.tidelock.cluster.shard.query.HistoryQueries;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.engine.HistoryReader.Place;
import dev.tidelock.keys.KeyPath;
import dev.tidelock.model.Times;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.net.environment.Time;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A {@link History} that has been checked, in the terms of a search. */
record HistoryRequest(
        Place after,
        long untilTime,
        @Nullable String textKey,
        @Nullable String numberKey,
        @Nullable Long step,
        int limit) {
    private static final int HEX = 16;
    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?");
    private static final Pattern QUOTED = Pattern.compile("\".*\"", Pattern.DOTALL);

    static HistoryRequest of(History request) {
        int limit = Objects.requireNonNullElse(request.limit(), History.USUAL_STEPS);
        if (limit < 1 || limit > History.MOST_STEPS) {
            throw bad("'limit' is from 1 to " + History.MOST_STEPS + ", not " + limit);
        }
        Place after =
                request.since() == null ? Place.FIRST : Place.before(Place.timeAt(time("since", request.since())));
        long untilTime =
                request.until() == null ? Long.MAX_VALUE : Place.timeAt(time("until", request.until()) + 1) - 1;
        if (request.after() != null) {
            List<@Nullable Long> numbers = Splitter.on('.')
                    .splitToStream(request.after())
                    .<@Nullable Long>map(number -> Longs.tryParse(number, HEX))
                    .toList();
            if (numbers.size() != 3 || numbers.stream().anyMatch(Objects::isNull)) {
                throw bad("'after' must be the 'next' of a page");
            }
            after = new Place(Objects.requireNonNull(numbers.get(0)), Objects.requireNonNull(numbers.get(1)));
            untilTime = Objects.requireNonNull(numbers.get(2));
        }
        Object key = request.key();
        return new HistoryRequest(after, untilTime, textOf(key), numberOf(key), stepOf(request.step()), limit);
    }

    static long time(String field, String text) {
        OptionalLong ageMillis = Times.parse(text);
        if (ageMillis.isPresent()) {
            return Time.epochMillis() - Math.min(ageMillis.getAsLong(), Time.epochMillis());
        }
        return TimesOfDay.parse(text)
                .orElseThrow(() -> bad("'" + field + "' is a time of RFC 3339, such as 2030-01-31T08:00:00Z,"
                        + " or an age such as 1d, not '" + text + "'"));
    }

    HistoryQueries.Search search(
            Queries.PartOf part, @Nullable String keyFields, HistoryQueries.@Nullable Visible visible, long mostBytes) {
        return new HistoryQueries.Search(
                part, after, untilTime, keyFields, textKey, numberKey, step, visible, limit, mostBytes, true);
    }

    HistoryRequest upTo(long lastTime) {
        return new HistoryRequest(after, lastTime, textKey, numberKey, step, limit);
    }

    HistoryRequest only(Place place) {
        return new HistoryRequest(Place.before(place.time()), place.time(), textKey, numberKey, place.step(), 1);
    }

    /** The steps that come after the first page are left out, or a busy connector's pages would never end. */
    String next(Place reached, long newestTime) {
        return "%x.%x.%x".formatted(reached.time(), reached.step(), Math.min(untilTime, newestTime));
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
