package org.crosswalk.core.lineage;

/**
 * A durable state of a peer's disk.
 *
 * @param life the clock at which its latest recovery began, or 0 if it has had none
 * @param run the random name of the start that wrote it
 * @param turn a count that grows only in synced turns
 * @param clock no stamp that it has seen is later; 0 if that was not noted
 */
public record DiskVersion(long life, long run, long turn, long clock) {}
