/** Checks a whole connector for deadlocks before it runs. Start at {@link Deadlocks}. */
package dev.tidelock.automaton.deadlock;
