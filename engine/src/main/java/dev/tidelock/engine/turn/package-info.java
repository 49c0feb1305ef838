/** What one turn runs on: the time, the queues of work, and the record that is being written. */
package dev.tidelock.engine.turn;
