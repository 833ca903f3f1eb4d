package org.crosswalk.lab.week;

/** Something that an audit found. */
record Breach(Kind kind, String evidence) {
    enum Kind {
        CONSTRAINT("broken constraints"),
        READ("reads unlike any current step"),
        SPLIT("split transactions"),
        MISSING("deliveries that never showed"),
        REPEATED("grades that changed too often");

        final String label;

        Kind(String label) {
            this.label = label;
        }
    }
}
