package org.crosswalk.lab.term;

/** A broken promise. {@code student} is whom it concerns, or 0. */
record Breach(String kind, String detail, long student) {
    Breach at(String where) {
        return new Breach(kind, where + ": " + detail, student);
    }
}
