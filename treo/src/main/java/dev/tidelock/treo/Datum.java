package dev.tidelock.treo;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.tidelock.model.Json;
import dev.tidelock.model.LongNumbers;
import dev.tidelock.model.Value;
import dev.tidelock.treo.syntax.TreoParser.InlineContext;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;

/** The value of a term while a connector is expanded. */
sealed interface Datum {
    record Whole(long value) implements Datum {}

    /** The box keeps the digits of a {@linkplain LongNumbers long number}. */
    record Decimal(Double value) implements Datum {}

    record Text(String value) implements Datum {}

    record Truth(boolean value) implements Datum {}

    /** A list. Its members are never lists. */
    record Members(List<Datum> values) implements Datum {}

    /**
     * A definition with the names that it can see.
     *
     * @param open whether it was defined in a predicate that may yet bind more names for it
     */
    record Component(String name, InlineContext syntax, Scope scope, boolean open) implements Datum {}

    /** What it is, for a message. */
    default String kind() {
        return switch (this) {
            case Whole _ -> "an int";
            case Decimal _ -> "a double";
            case Text _ -> "a string";
            case Truth _ -> "a bool";
            case Members _ -> "a list";
            case Component _ -> "a component";
        };
    }

    /** The members of a list; anything else counts as a list of itself. */
    default List<Datum> spliced() {
        return this instanceof Members members ? members.values() : List.of(this);
    }

    /** As an item that can flow through a connector. */
    default Value toItem(ParserRuleContext place) {
        Object plain = switch (this) {
            case Whole whole -> whole.value();
            case Decimal decimal -> new RawValue(LongNumbers.text(decimal.value()));
            case Text text -> text.value();
            case Truth truth -> truth.value();
            case Members _, Component _ ->
                throw new Fault(place, "an item must be a string, a number or a bool, not " + kind());
        };
        return new Value(Json.write(plain), false);
    }
}
