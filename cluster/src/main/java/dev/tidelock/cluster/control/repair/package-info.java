/** Keeps each shard's copies on servers that are there and are to stay. */
package dev.tidelock.cluster.control.repair;
