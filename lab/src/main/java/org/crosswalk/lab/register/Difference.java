package org.crosswalk.lab.register;

/** How a network has differed from the one database. A shorter history counts as the same failure if its {@code kind} is the same. */
record Difference(String kind, String detail) {
    @Override
    public String toString() {
        return kind + ": " + detail;
    }
}
