package dev.tidelock.treo;

import java.util.Locale;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;

/** The limits of one compilation, which turn runaway source into an error. docs/limits.md lists them. */
final class Budget {
    static final int MAX_FILE_BYTES = 4 << 20;
    static final int MAX_SYNTAX_DEPTH = 200;
    static final int MAX_MEMBERS = 500_000;
    static final int MAX_STRING_CHARACTERS = 65_536;
    static final int MAX_NAME_CHARACTERS = 200;
    static final int MAX_TERM_DEPTH = 32;
    static final int MAX_AUTOMATON_PORTS = 256;
    static final long STEPS_AN_INSTANCE = 10;
    private static final int MAX_DEPTH = 10_000;
    // The allowance grows with the connector, so that source which makes nothing is refused early.
    private static final long FIRST_STEPS = 4_000_000;
    private static final long STEPS_A_CHANNEL = 32;

    private long work;
    private long allowance = FIRST_STEPS;
    private int depth;

    static void limit(long count, long limit, ParserRuleContext place, String what) {
        if (count > limit) {
            throw new Fault(place, String.format(Locale.ROOT, "over the limit of %,d %s", limit, what));
        }
    }

    void channelMade() {
        allowance += STEPS_A_CHANNEL;
    }

    void spend(long steps, ParserRuleContext place) {
        work += steps;
        limit(work, allowance, place, "steps to expand a connector");
    }

    /** Runs one level of a recursive walk. */
    <T> T nest(ParserRuleContext place, Supplier<T> walk) {
        spend(1, place);
        limit(depth + 1L, MAX_DEPTH, place, "levels of nesting; does a recursion lack its end?");
        depth++;
        try {
            return walk.get();
        } finally {
            depth--;
        }
    }
}
