/** Finds the steps that a region can take. Only progress rests on this package. Start at {@link Negotiation}. */
package dev.tidelock.engine.negotiate;
