/** The framing that the Java library and the servers share. It is no part of the library's API. */
package dev.tidelock.client.frames;
