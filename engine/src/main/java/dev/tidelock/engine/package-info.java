/**
 * What a host sees of a shard's engine. The implementation lies in the packages below, and starts at {@code shard}.
 */
package dev.tidelock.engine;
