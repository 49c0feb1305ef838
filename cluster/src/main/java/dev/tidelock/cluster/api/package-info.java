/** The operators' requests and replies. */
package dev.tidelock.cluster.api;
