/** Buffers with keys and time: each {@link Kind} is plain queues around a private table. */
package dev.tidelock.engine.keyed;
