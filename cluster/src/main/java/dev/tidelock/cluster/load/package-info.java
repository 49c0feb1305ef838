/** Measures the load of servers, parts and clients. */
package dev.tidelock.cluster.load;
