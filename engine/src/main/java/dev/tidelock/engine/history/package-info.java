/** Records a part's steps, keeps them for their time, and searches them. See docs/internals/history.md. */
package dev.tidelock.engine.history;
