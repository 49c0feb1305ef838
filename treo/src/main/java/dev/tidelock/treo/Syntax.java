package dev.tidelock.treo;

import com.google.common.base.Ascii;
import dev.tidelock.treo.syntax.TreoLexer;
import dev.tidelock.treo.syntax.TreoParser;
import dev.tidelock.treo.syntax.TreoParser.FileContext;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenFactory;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.InputMismatchException;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.IntervalSet;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/** Parses one file, and stops at its first syntax error. */
final class Syntax {
    private static final int MAX_OPEN_BRACKETS = 32;
    private static final int MAX_EXPECTED_SHOWN = 4;

    private Syntax() {}

    static FileContext parse(String fileName, String text) {
        String clean = text.replaceFirst("^\uFEFF", "").replaceAll("\r\n?", "\n");
        TreoLexer lexer = new TreoLexer(CharStreams.fromString(clean, fileName));
        // Tokens keep their text, which expansion reads millions of times.
        lexer.setTokenFactory(new CommonTokenFactory(true));
        CommonTokenStream tokens = new CommonTokenStream(lexer);
        tokens.fill();
        checkTokens(tokens.getTokens());
        // ANTLR's two stages: the fast prediction accepts nearly every valid file, and the exact one judges the rest.
        try {
            return new BoundedParser(tokens, PredictionMode.SLL).file();
        } catch (ParseCancellationException e) {
            tokens.seek(0);
        }
        try {
            return new BoundedParser(tokens, PredictionMode.LL).file();
        } catch (ParseCancellationException e) {
            throw unexpected((RecognitionException) Objects.requireNonNull(e.getCause()));
        }
    }

    // Prediction looks ahead through brackets before the parser enters them, so their depth is bounded first.
    private static void checkTokens(List<Token> tokens) {
        int open = 0;
        for (Token token : tokens) {
            if (token.getType() == TreoLexer.OPEN_COMMENT || token.getType() == TreoLexer.OPEN_STRING) {
                String what = token.getType() == TreoLexer.OPEN_COMMENT ? "comment" : "string";
                throw new Fault(token, "this " + what + " is never closed");
            }
            switch (token.getText()) {
                case "(", "[", "{" -> open++;
                case ")", "]", "}" -> open = Math.max(0, open - 1);
                default -> {}
            }
            if (open > MAX_OPEN_BRACKETS) {
                throw new Fault(token, "over the limit of " + MAX_OPEN_BRACKETS + " nested brackets");
            }
        }
    }

    private static Fault unexpected(RecognitionException error) {
        Token token = error.getOffendingToken();
        String found = switch (token.getType()) {
            case Token.EOF -> "end of file";
            case TreoLexer.STRAY ->
                String.format(
                        "character '%s' (U+%04X)",
                        token.getText().replaceAll("\\p{C}", ""),
                        token.getText().codePointAt(0));
            case TreoLexer.STRING -> "string";
            default -> "'" + Ascii.truncate(token.getText(), 40, "...") + "'";
        };
        IntervalSet expected = error.getExpectedTokens();
        boolean helpful = error instanceof InputMismatchException && expected.size() <= MAX_EXPECTED_SHOWN;
        return new Fault(token, "unexpected " + found + (helpful ? "; expected " + describe(expected) : ""));
    }

    private static String describe(IntervalSet types) {
        return types.toList().stream()
                .map(type -> switch (type) {
                    case Token.EOF -> "the end of the file";
                    case TreoLexer.ID -> "a name";
                    case TreoLexer.STRING -> "a string";
                    default -> TreoLexer.VOCABULARY.getDisplayName(type);
                })
                .collect(Collectors.joining(" or "));
    }

    private static final class BoundedParser extends TreoParser {
        BoundedParser(TokenStream tokens, PredictionMode mode) {
            super(tokens);
            removeErrorListeners();
            setErrorHandler(new BailErrorStrategy());
            getInterpreter().setPredictionMode(mode);
        }

        @Override
        public void enterRule(ParserRuleContext context, int state, int rule) {
            checkDepth(context);
            super.enterRule(context, state, rule);
        }

        @Override
        public void enterRecursionRule(ParserRuleContext context, int state, int rule, int precedence) {
            checkDepth(context);
            super.enterRecursionRule(context, state, rule, precedence);
        }

        private void checkDepth(ParserRuleContext context) {
            if (context.depth() > Budget.MAX_SYNTAX_DEPTH) {
                throw new Fault(
                        getCurrentToken(), "over the limit of " + Budget.MAX_SYNTAX_DEPTH + " levels of syntax");
            }
        }
    }
}
