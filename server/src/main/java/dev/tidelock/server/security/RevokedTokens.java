package dev.tidelock.server.security;

import com.google.common.hash.Hashing;
import dev.tidelock.cluster.api.Revoke;
import dev.tidelock.server.api.Failure;
import java.io.Closeable;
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
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The token ids in the catalog and in a file. A thread of its own reads the file, since those that ask must not wait for a disk.
 * A file that cannot be understood may have been meant to revoke any token, so then none is accepted.
 */
public final class RevokedTokens implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RevokedTokens.class);
    private static final long REREAD_MILLIS = 250;
    private static final Pattern BLANK_OR_COMMENT = Pattern.compile("\uFEFF?\\s*(#.*)?");

    /** Some ids, and their {@linkplain #number numbers}. */
    private record Listing(Set<String> ids, Set<Long> numbers) {
        Listing(Set<String> ids) {
            this(ids, ids.stream().map(RevokedTokens::number).collect(Collectors.toSet()));
        }
    }

    private record Reading(Listing listing, @Nullable String fault) {}

    private final Path file;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("revocation-watch").daemon().factory());
    private volatile Reading last;
    private volatile OptionalLong mendedNanos = OptionalLong.empty();
    private volatile Supplier<Set<String>> catalog = Set::of;
    private volatile Listing lastOfCatalog = new Listing(Set.of());

    RevokedTokens(Path file) throws IOException {
        this.file = file;
        last = new Reading(new Listing(read(file)), null);
    }

    /** @param inCatalog gives the same object until there is news */
    void follow(Supplier<Set<String>> inCatalog) {
        catalog = inCatalog;
        var _ = timer.scheduleWithFixedDelay(this::reread, REREAD_MILLIS, REREAD_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Throws {@link Failure#UNAVAILABLE} while the file is faulty, so that clients wait for it to be mended. */
    boolean contains(String id) {
        if (catalog.get().contains(id)) {
            return true;
        }
        Reading reading = last;
        if (reading.fault() != null) {
            throw Failure.UNAVAILABLE.because("this server " + reading.fault());
        }
        return reading.listing().ids().contains(id);
    }

    Set<String> inFile() {
        return last.listing().ids();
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

    @SuppressWarnings("ReferenceEquality")
    boolean isListed(long number) {
        Set<String> ids = catalog.get();
        Listing known = lastOfCatalog;
        if (known.ids() != ids) {
            known = new Listing(ids);
            lastOfCatalog = known;
        }
        return known.numbers().contains(number) || last.listing().numbers().contains(number);
    }

    /** See {@link Authenticator#fault}. */
    Optional<String> fault() {
        return Optional.ofNullable(last.fault());
    }

    /** How long the file has been without a fault. */
    long soundNanos() {
        if (last.fault() != null) {
            return 0;
        }
        return mendedNanos.isEmpty() ? Long.MAX_VALUE : System.nanoTime() - mendedNanos.getAsLong();
    }

    @Override
    public void close() {
        timer.shutdown();
    }

    private void reread() {
        String earlierFault = last.fault();
        try {
            Set<String> ids = read(file);
            if (earlierFault != null) {
                mendedNanos = OptionalLong.of(System.nanoTime());
                LOG.info("{} is mended, so tokens are accepted again", file);
            }
            last = new Reading(new Listing(ids), null);
        } catch (IOException e) {
            String fault = "accepts no token until this is mended: " + e.getMessage();
            last = new Reading(new Listing(Set.of()), fault);
            if (!fault.equals(earlierFault)) {
                LOG.error("No token is accepted until this is mended: {}", e.getMessage());
            }
        }
    }

    /** The ids in such a file, which may be missing. */
    public static Set<String> read(Path file) throws IOException {
        Set<String> ids = new HashSet<>();
        List<String> lines = lines(file);
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).toLowerCase(Locale.ROOT);
            // Ids are found wherever they stand, so that no comment, byte-order mark or line end can hide one.
            List<String> found =
                    Revoke.ID.matcher(line).results().map(MatchResult::group).toList();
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
