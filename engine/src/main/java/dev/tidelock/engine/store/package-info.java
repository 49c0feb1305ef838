/** Durable state, the effects that change it, and how both are encoded. */
package dev.tidelock.engine.store;
