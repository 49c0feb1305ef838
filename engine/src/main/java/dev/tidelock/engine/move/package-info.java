/** Hands a running part from one shard to another. Start at {@link Moves}. */
package dev.tidelock.engine.move;
