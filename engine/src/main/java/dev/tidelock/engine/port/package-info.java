/** Ends that serve clients: sessions, waiting requests, timeouts and kept outcomes. */
package dev.tidelock.engine.port;
