package org.crosswalk.lab.week;

/** One peer. Its index is also its rank in size and in traffic. */
record Campus(int index, String name, Family family) {}
