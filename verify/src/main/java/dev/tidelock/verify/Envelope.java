package dev.tidelock.verify;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.tidelock.model.JsonParsers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a join or jobs has given, taken apart for the {@link KeyedChecker}. Fields that the text lacks stay empty. */
final class Envelope {
    private static final JsonParsers PARSERS = JsonParsers.ofMadeItems(JsonParsers.MAX_DEPTH + 2);

    /** Where an item lies in the text, and two of its fields. */
    record Member(
            int from, int to, @Nullable String id, @Nullable String field) {}

    /** The job, or a group's items with null for those that are missing. */
    final List<@Nullable Member> members = new ArrayList<>(2);

    @Nullable
    String key;

    /** The field {@code job} of a result's value. */
    @Nullable
    String answeredJob;

    long attempt;
    long errors;

    /** @param field the one to read of each member */
    Envelope(byte[] text, String field) throws IOException {
        try (JsonParser parser = PARSERS.of(text)) {
            parser.nextToken();
            for (String name; (name = parser.nextFieldName()) != null; parser.skipChildren()) {
                boolean isList = parser.nextToken() == JsonToken.START_ARRAY;
                switch (name) {
                    case "key" -> key = scalar(parser);
                    case "attempt" -> attempt = parser.getLongValue();
                    case "job" -> members.add(member(parser, field));
                    case "value" -> answeredJob = member(parser, "job").field();
                    case "items" -> {
                        while (isList && parser.nextToken() != JsonToken.END_ARRAY) {
                            members.add(parser.hasToken(JsonToken.VALUE_NULL) ? null : member(parser, field));
                        }
                    }
                    case "errors" -> {
                        for (; isList && parser.nextToken() != JsonToken.END_ARRAY; parser.skipChildren()) {
                            errors++;
                        }
                    }
                    default -> {}
                }
            }
        }
    }

    private static Member member(JsonParser parser, String wanted) throws IOException {
        int from = (int) parser.currentTokenLocation().getByteOffset();
        boolean isObject = parser.hasToken(JsonToken.START_OBJECT);
        String id = null;
        String field = null;
        for (String name; isObject && (name = parser.nextFieldName()) != null; parser.skipChildren()) {
            parser.nextToken();
            id = name.equals("id") ? scalar(parser) : id;
            field = name.equals(wanted) ? scalar(parser) : field;
        }
        parser.skipChildren();
        return new Member(from, (int) parser.currentLocation().getByteOffset(), id, field);
    }

    /** One text for 1 and 1.0, and another for "1". */
    private static String scalar(JsonParser parser) throws IOException {
        return parser.currentToken().isNumeric()
                ? parser.getDecimalValue().stripTrailingZeros().toString()
                : '"' + parser.getText();
    }
}
