package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** A condition of a rule. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Guard {
    /** Both terms are empty, or both are the same JSON value (numbers compare across types) or the same bytes. */
    record Equal(Term left, Term right) implements Guard {}

    /** Not all of {@code guards} hold. */
    record Not(List<Guard> guards) implements Guard {}
}
