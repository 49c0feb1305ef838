/** Finds servers that answer, but too slowly to lead. */
package dev.tidelock.cluster.slow;
