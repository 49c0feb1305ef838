/** What all work of the catalog's leader rests on for one term: its writer, its roster of servers, and the order of calls. */
package dev.tidelock.cluster.control.term;
