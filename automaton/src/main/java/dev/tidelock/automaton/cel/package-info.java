/** Compiles and evaluates CEL expressions over items, at a bounded cost. Start at {@link Expressions}. */
package dev.tidelock.automaton.cel;
