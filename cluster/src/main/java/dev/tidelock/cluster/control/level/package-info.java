/** Guards and raises the level of formats. */
package dev.tidelock.cluster.control.level;
