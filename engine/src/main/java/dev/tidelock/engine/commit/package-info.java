/**
 * Two-phase commit of the steps that cross a cut. Safety rests on this package, which trusts no offer and cannot see
 * the negotiation. Start at {@link CommitProtocol}.
 */
package dev.tidelock.engine.commit;
