/** Finds the steps of a region by colouring its wires. Start at {@link Automaton}. */
package dev.tidelock.automaton.search;
