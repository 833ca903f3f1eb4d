package org.crosswalk.lab.term;

/** A student's number or name, or an exam's grade. {@code row} is her {@code born}, or its {@code seat}. */
record Cell(Topic topic, long row) {
    enum Topic {
        NUMBER,
        NAME,
        GRADE
    }

    @Override
    public String toString() {
        return topic + " of " + row;
    }
}
