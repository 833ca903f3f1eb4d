package org.crosswalk.lab.week;

/** Something that an audit found. */
record Breach(Kind kind, String evidence) {
    enum Kind {
        CONSTRAINT("broken constraints"),
        READ("reads unlike any current step"),
        SPLIT("split transactions"),
        OVERTAKEN("transactions overtaken and not held"),
        OWN_EDIT_LATE("own edits missing from a later read"),
        UNNAMED("steps that fail to name a cause"),
        NAMED_EARLY("transactions named before they show"),
        MISSING("deliveries that never showed"),
        WENT_BACK("cells that went back or astray");

        final String label;

        Kind(String label) {
            this.label = label;
        }
    }
}
