/** Assembles the other packages into the engine and the committed state of one shard. */
package dev.tidelock.engine.shard;
