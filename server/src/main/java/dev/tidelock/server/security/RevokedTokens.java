package dev.tidelock.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The token ids in a file, which is read again at most once a second, and only while tokens are in use. */
final class RevokedTokens {
    private static final Logger LOG = LoggerFactory.getLogger(RevokedTokens.class);
    private static final long REREAD_NANOS = TimeUnit.SECONDS.toNanos(1);
    // Ids are found wherever they stand, so that no comment, byte-order mark or line end can hide one.
    private static final Pattern ID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    private final Path file;
    private final AtomicLong readAtNanos = new AtomicLong(System.nanoTime());
    private volatile Set<String> ids;
    private volatile boolean unreadable;

    RevokedTokens(Path file) throws IOException {
        this.file = file;
        ids = read(file);
    }

    boolean contains(String id) {
        long last = readAtNanos.get();
        long now = System.nanoTime();
        if (now - last > REREAD_NANOS && readAtNanos.compareAndSet(last, now)) {
            reread();
        }
        return ids.contains(id);
    }

    private void reread() {
        try {
            ids = read(file);
            unreadable = false;
        } catch (IOException e) {
            if (!unreadable) {
                LOG.warn("Cannot read {} as UTF-8 text, so its earlier content stays in force: {}", file, e.toString());
            }
            unreadable = true;
        }
    }

    private static Set<String> read(Path file) throws IOException {
        try {
            return ID.matcher(Files.readString(file))
                    .results()
                    .map(MatchResult::group)
                    .collect(Collectors.toUnmodifiableSet());
        } catch (NoSuchFileException e) {
            return Set.of();
        }
    }
}
