/** Calls between servers, and waiting for their answers. */
package dev.tidelock.cluster.rpc;
