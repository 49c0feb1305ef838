package dev.tidelock.keys;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Picks the partition of each put at one port of a connector. Any thread may use it. */
public final class Routing {
    public static final int MAX_PARTITIONS = 1_024;

    /** In place of a partition: the item lacks what would pick one. */
    public static final int NO_KEY = -1;

    /** The bits of a ticket's middle part that are its partition. */
    public static final long TICKET_BITS = MAX_PARTITIONS - 1;

    private static final Pattern TICKET = Pattern.compile("\\d+-[0-9a-f]{13}([0-9a-f]{3})(?:-\\d+)?");

    /** What picks the partition. */
    public enum By {
        /** The writer's name is the key. */
        WRITER,
        FIELD,
        /** The item is the key, as at {@code cancel} and {@code remove}. */
        ITEM,
        /** The item's {@code ticket} tells it, as at {@code result}. */
        TICKET,
        /** Only the writer can, as at a {@code cancel} or {@code remove} whose buffer's items may not lie in the partitions of its keys. */
        NAMED
    }

    private final int count;
    private final By by;
    private final String field;
    private final KeyPath path;

    /** The field counts only with {@link By#FIELD}. */
    public Routing(int count, By by, String field) {
        if (count < 1 || count > MAX_PARTITIONS) {
            throw new IllegalArgumentException(
                    "a connector has from 1 to " + MAX_PARTITIONS + " partitions, not " + count);
        }
        this.count = count;
        this.by = by;
        this.field = switch (by) {
            case FIELD -> field;
            case TICKET -> "ticket";
            case WRITER, ITEM, NAMED -> "";
        };
        path = by == By.FIELD || by == By.TICKET ? KeyPath.of(this.field) : KeyPath.WHOLE;
    }

    public int count() {
        return count;
    }

    public By by() {
        return by;
    }

    /** The dotted path that is read, or the empty string. */
    public String field() {
        return field;
    }

    /** The partition of a put, or {@link #NO_KEY}. */
    public int partitionOf(String writer, byte[] item, boolean opaque) {
        if (by == By.WRITER) {
            return partitionOfWriter(writer);
        }
        if (opaque || by == By.NAMED) {
            return NO_KEY;
        }
        if (by == By.TICKET) {
            return partitionOfTicket(item);
        }
        long hash = path.hash(item);
        return hash == KeyPath.NO_KEY ? NO_KEY : KeyHash.partition(hash, count);
    }

    /** With {@link By#WRITER}, the partition of all that writer's puts. */
    public int partitionOfWriter(String writer) {
        return KeyHash.partition(KeyHash.of(writer), count);
    }

    /** Why a put has {@link #NO_KEY}. */
    public String whyNoKey() {
        return switch (by) {
            case NAMED -> "this key does not tell in which partition its items lie";
            case TICKET -> "the item needs a \"ticket\" that work gave, which picks its partition";
            case FIELD -> "the item needs a string or a number at \"" + field + "\", which picks its partition";
            case WRITER, ITEM -> "the item must be a string or a number, which picks its partition";
        };
    }

    /** A ticket from before the count was lowered is a past one, and any partition will ignore it. */
    private int partitionOfTicket(byte[] item) {
        Matcher parts = TICKET.matcher(path.key(item) instanceof String ticket ? ticket : "");
        return parts.matches() ? (int) (Integer.parseInt(parts.group(1), 16) & TICKET_BITS) % count : NO_KEY;
    }
}
