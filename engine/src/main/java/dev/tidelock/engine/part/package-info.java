/** What the ends of one deployment share, and the memory budget that all deployments share. */
package dev.tidelock.engine.part;
