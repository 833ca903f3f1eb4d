package org.crosswalk.lab.week;

/**
 * One peer. Its index is also its rank in size and in traffic.
 *
 * @param owner the index of the campus whose courses and ids it uses. That is its own, unless it is a lecturer's laptop
 */
record Campus(int index, String name, Family family, int owner) {
    Campus(int index, String name, Family family) {
        this(index, name, family, index);
    }

    /** Whether it copies some of another campus's rows, with their ids, and has no students of its own. */
    boolean isCopy() {
        return owner != index;
    }
}
