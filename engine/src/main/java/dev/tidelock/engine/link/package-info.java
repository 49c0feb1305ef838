/** Ordered sessions with neighbouring shards, and the frames that carry their messages. */
package dev.tidelock.engine.link;
