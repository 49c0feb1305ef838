/** The work of the catalog's leader. {@link Controller} runs the packages below for each term. */
package dev.tidelock.cluster.control;
