/** Counts, packs and receives the contents that pass from one deployment to the next. */
package dev.tidelock.engine.deploy;
