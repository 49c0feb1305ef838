/** What a region can do. This package only bounds the work of a call; {@code search} finds the steps. */
package dev.tidelock.automaton;
