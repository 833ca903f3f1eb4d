package org.crosswalk.engine;

/**
 * Work that is too large for a turn. The driver runs it once, on any thread, while the engine takes further turns, and then
 * hands it to {@link Engine#finished}. It only reads the store, so a driver that stops may drop it.
 */
public interface Job extends Runnable {}
