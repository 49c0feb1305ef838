/** A region's ends, their lanes, and the holds that steps take on them. */
package dev.tidelock.engine.end;
