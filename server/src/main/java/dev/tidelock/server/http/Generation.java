package dev.tidelock.server.http;

import dev.tidelock.client.proto.Opened;
import dev.tidelock.engine.Opening;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A generation as HTTP shows it. It is a string, since JavaScript would round a number of 64 bits. It names its cluster,
 * since a restored one may be behind the client.
 */
record Generation(String cluster, long number) {

    /** What a request without one says. */
    static final Generation NEVER_RESUMED = new Generation("", Opening.FIRST_GENERATION);

    private static final Pattern TEXT = Pattern.compile("(.+)\\.([1-9a-f][0-9a-f]{0,15})");

    static String textOf(Opened opened) {
        return opened.getCluster() + "." + Long.toHexString(opened.getGeneration());
    }

    /** A text that no server has written is the generation of no name. */
    static Generation parse(String text) {
        Matcher parts = TEXT.matcher(text);
        return parts.matches()
                ? new Generation(parts.group(1), Long.parseUnsignedLong(parts.group(2), 16))
                : new Generation("", Opening.NO_GENERATION);
    }
}
