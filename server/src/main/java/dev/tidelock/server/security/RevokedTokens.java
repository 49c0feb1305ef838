package dev.tidelock.server.security;

import com.google.common.hash.Hashing;
import dev.tidelock.server.api.Failure;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The token ids in a file, which is read again at most four times a second, and only when it is needed. A file that
 * cannot be understood may have been meant to revoke any token, so then none is accepted.
 */
final class RevokedTokens {
    private static final Logger LOG = LoggerFactory.getLogger(RevokedTokens.class);
    private static final long REREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    // Ids are found wherever they stand, so that no comment, byte-order mark or line end can hide one.
    private static final Pattern ID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    private static final Pattern BLANK_OR_COMMENT = Pattern.compile("\uFEFF?\\s*(#.*)?");

    private record Reading(
            Set<String> ids, Set<Long> numbers, @Nullable String fault, long atNanos) {
        Reading(Set<String> ids, @Nullable String fault, long atNanos) {
            this(ids, ids.stream().map(RevokedTokens::number).collect(Collectors.toSet()), fault, atNanos);
        }

        boolean isOld() {
            return System.nanoTime() - atNanos > REREAD_NANOS;
        }
    }

    private final Path file;
    private volatile Reading last;
    private volatile OptionalLong mendedNanos = OptionalLong.empty();

    RevokedTokens(Path file) throws IOException {
        this.file = file;
        last = new Reading(read(file), null, System.nanoTime());
    }

    /** Throws {@link Failure#UNAVAILABLE} while the file is faulty, so that clients wait for it to be mended. */
    boolean contains(String id) {
        Reading reading = current();
        if (reading.fault() != null) {
            throw Failure.UNAVAILABLE.because("this server " + reading.fault());
        }
        return reading.ids().contains(id);
    }

    /** The id as the log has it. */
    static long number(String id) {
        return Math.max(
                1,
                Hashing.farmHashFingerprint64()
                                .hashString(id, StandardCharsets.UTF_8)
                                .asLong()
                        >>> 1);
    }

    boolean isListed(long number) {
        return current().numbers().contains(number);
    }

    /** See {@link Authenticator#fault}. */
    Optional<String> fault() {
        return Optional.ofNullable(current().fault());
    }

    /** How long the file has been without a fault. */
    long soundNanos() {
        if (current().fault() != null) {
            return 0;
        }
        return mendedNanos.isEmpty() ? Long.MAX_VALUE : System.nanoTime() - mendedNanos.getAsLong();
    }

    private Reading current() {
        return last.isOld() ? reread() : last;
    }

    private synchronized Reading reread() {
        if (last.isOld()) {
            String earlierFault = last.fault();
            try {
                Set<String> ids = read(file);
                if (earlierFault != null) {
                    mendedNanos = OptionalLong.of(System.nanoTime());
                    LOG.info("{} is mended, so tokens are accepted again", file);
                }
                last = new Reading(ids, null, System.nanoTime());
            } catch (IOException e) {
                String fault = "accepts no token until this is mended: " + e.getMessage();
                last = new Reading(Set.of(), fault, System.nanoTime());
                if (!fault.equals(earlierFault)) {
                    LOG.error("No token is accepted until this is mended: {}", e.getMessage());
                }
            }
        }
        return last;
    }

    private static Set<String> read(Path file) throws IOException {
        Set<String> ids = new HashSet<>();
        List<String> lines = lines(file);
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).toLowerCase(Locale.ROOT);
            List<String> found =
                    ID.matcher(line).results().map(MatchResult::group).toList();
            if (found.isEmpty() && !BLANK_OR_COMMENT.matcher(line).matches()) {
                // The line is not quoted, since it may be a whole token.
                throw new IOException("line " + (index + 1) + " of " + file + " revokes nothing: it must hold a"
                        + " token's id, as `credentials token --json` gives it, or start with #");
            }
            ids.addAll(found);
        }
        return ids;
    }

    private static List<String> lines(Path file) throws IOException {
        try {
            return Files.readAllLines(file);
        } catch (CharacterCodingException e) {
            throw new IOException(file + " is not UTF-8 text", e);
        } catch (IOException e) {
            if (e instanceof NoSuchFileException && !Files.isSymbolicLink(file)) {
                return List.of();
            }
            throw new IOException("cannot read " + file + ": " + e, e);
        }
    }
}
