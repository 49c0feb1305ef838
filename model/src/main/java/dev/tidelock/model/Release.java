package dev.tidelock.model;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** This release of Tidelock. */
public final class Release {
    /** As the build wrote it down. */
    public static final String VERSION = read();

    /**
     * The newest level of formats that it reads and writes. A release that changes what servers store or send each other takes the
     * next, and writes as before until the catalog names that. docs/architecture.md has the rules.
     */
    public static int newestLevel() {
        return 4;
    }

    private Release() {}

    private static String read() {
        try {
            return Resources.toString(Resources.getResource(Release.class, "version.txt"), StandardCharsets.UTF_8)
                    .strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
