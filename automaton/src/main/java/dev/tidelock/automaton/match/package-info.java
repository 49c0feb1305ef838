/** The indexes by which a search finds the items of a bag or pool, and by which new items find the requests that wait for them. */
package dev.tidelock.automaton.match;
