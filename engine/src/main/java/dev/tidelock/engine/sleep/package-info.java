/** Keeps the puts and the items of bags that cannot flow out of searches, until something changes that they lack. */
package dev.tidelock.engine.sleep;
