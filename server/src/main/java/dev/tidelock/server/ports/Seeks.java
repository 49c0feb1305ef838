package dev.tidelock.server.ports;

import com.google.common.base.Ascii;
import dev.tidelock.client.proto.Open;
import dev.tidelock.engine.Seek;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.server.api.Failure;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks the {@code seek} of an {@code open}, and puts it in the engine's terms. */
final class Seeks {
    private static final int LEVEL = 3;
    private static final Pattern OFFSET = Pattern.compile("[0-9]{1,16}");

    private Seeks() {}

    static boolean isIn(Open open) {
        return open.hasSeek() && (open.getResume() || open.getSeek().getTrial());
    }

    /** Null if it has none. Throws if it is not well formed. */
    static @Nullable Seek of(Open open) {
        if (!isIn(open)) {
            return null;
        }
        if (open.getResume() && open.getSeek().getTrial()) {
            throw Failure.BAD_REQUEST.because("the trial of a seek cannot `resume`");
        }
        String to = open.getSeek().getTo();
        OptionalLong millis = TimesOfDay.parse(to);
        Seek.Target target = switch (to) {
            case "oldest" -> Seek.Target.OLDEST;
            case "newest" -> Seek.Target.NEWEST;
            default -> millis.isPresent() ? Seek.Target.TIME : Seek.Target.OFFSET;
        };
        if (target == Seek.Target.OFFSET && !OFFSET.matcher(to).matches()) {
            throw Failure.BAD_REQUEST.because(
                    "a seek goes to oldest, newest, an offset or a time such as 2030-01-31T08:00:00Z, and not to '"
                            + Ascii.truncate(to, 40, "...") + "'");
        }
        return new Seek(
                target,
                target == Seek.Target.OFFSET ? Long.parseLong(to) : Math.max(0, millis.orElse(0)),
                open.getSeek().getWhere(),
                open.getSeek().getAcknowledge());
    }

    /** Completes once the filter is known to compile, which is too slow for a network thread. */
    static CompletableFuture<?> check(Open open, int level) {
        if (level < LEVEL) {
            return CompletableFuture.failedFuture(Failure.BAD_REQUEST.because(
                    "a seek needs all servers on release 0.6.0, and then `tidelock upgrade --finish`"));
        }
        String where = open.getSeek().getWhere();
        return where.isEmpty()
                ? CompletableFuture.completedFuture(where)
                : CompletableFuture.runAsync(
                        () -> Seek.problemOf(where).ifPresent(problem -> {
                            throw Failure.BAD_REQUEST.because("the filter is not a valid CEL expression: " + problem);
                        }),
                        Threads.VIRTUAL);
    }
}
