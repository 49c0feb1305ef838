package dev.tidelock.treo;

import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;

/** A mistake at a place in the source. It collects the instances around that place as it unwinds. */
class Fault extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private static final int MAX_USES_SHOWN = 4;
    private static final int MAX_COLUMNS_SHOWN = 160;

    private record Span(Token first, Token last) {}

    // The place itself, then the instances that led to it, innermost first.
    private final transient List<Span> spans = new ArrayList<>();

    Fault(Token first, Token last, String cause) {
        super(cause, null, false, false);
        spans.add(new Span(first, last));
    }

    Fault(Token token, String cause) {
        this(token, token, cause);
    }

    Fault(ParserRuleContext place, String cause) {
        this(place.getStart(), place.getStop(), cause);
    }

    /** As {@code file:line:column}. */
    static String position(Token token) {
        return token.getInputStream().getSourceName() + ":" + token.getLine() + ":"
                + (token.getCharPositionInLine() + 1);
    }

    Fault usedAt(ParserRuleContext instance) {
        spans.add(new Span(instance.getStart(), instance.getStop()));
        return this;
    }

    /** Users cannot edit the library, so a fault inside it is shown where they used it. */
    String render() {
        List<Span> own =
                spans.stream().filter(span -> !Loader.inLibrary(span.first())).toList();
        Span place = own.isEmpty() ? spans.getFirst() : own.getFirst();
        StringBuilder text = new StringBuilder(position(place.first()) + ": " + getMessage() + excerpt(place));
        own.stream()
                .skip(1)
                .filter(use -> !contains(use, place))
                .map(use -> position(use.first()))
                .distinct()
                .limit(MAX_USES_SHOWN)
                .forEach(use -> text.append("\n  in the instance at ").append(use));
        return text.toString();
    }

    private static boolean contains(Span outer, Span inner) {
        return outer.first().getInputStream().equals(inner.first().getInputStream())
                && outer.first().getStartIndex() <= inner.first().getStartIndex()
                && outer.last().getStopIndex() >= inner.last().getStopIndex();
    }

    private static String excerpt(Span span) {
        Token first = span.first();
        CharStream source = first.getInputStream();
        int column = Math.min(first.getCharPositionInLine(), MAX_COLUMNS_SHOWN / 2);
        int start = first.getStartIndex() - column;
        String line = source.getText(Interval.of(start, start + MAX_COLUMNS_SHOWN - 1))
                .lines()
                .findFirst()
                .orElse("")
                .replaceAll("\\p{Cc}", " ");
        int marked = span.last().getStopIndex() - first.getStartIndex() + 1;
        int room = line.codePointCount(0, line.length()) - column;
        String number = Integer.toString(first.getLine());
        return "\n  " + number + " | " + line + "\n  " + " ".repeat(number.length()) + " | " + " ".repeat(column)
                + "^".repeat(Math.max(1, Math.min(marked, room)));
    }
}
