/** Ends of buffers, and the transfer of items between the halves of a split one. */
package dev.tidelock.engine.buffer;
