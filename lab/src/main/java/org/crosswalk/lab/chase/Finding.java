package org.crosswalk.lab.chase;

import java.util.List;

/** How a case ended. Shrinking keeps to one kind. */
record Finding(String kind, String detail) {
    static final Finding EQUAL = new Finding("equal", "");

    /** Whether the peers' facts and the textbook's are homomorphically equivalent, with no stopped chase reported. */
    static Finding comparing(Facts expected, Facts shown, List<String> stopped) {
        List<Atom> extra = expected.lacks(shown.all());
        List<Atom> missing = shown.lacks(expected.all());
        if (!extra.isEmpty()) {
            return new Finding("too much", extra.toString());
        } else if (!missing.isEmpty()) {
            return new Finding(stopped.isEmpty() ? "too little" : "too little, and stopped", missing.toString());
        }
        return stopped.isEmpty() ? EQUAL : new Finding("equal, but stopped", stopped.toString());
    }

    @Override
    public String toString() {
        return kind + ": " + detail;
    }
}
