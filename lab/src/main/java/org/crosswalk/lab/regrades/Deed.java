package org.crosswalk.lab.regrades;

/**
 * One step of a story.
 *
 * @param number its own, which is also the grade or the key that it enters. An undo has that of the deed which it takes back
 */
record Deed(String peer, Kind kind, int number) {
    enum Kind {
        REGRADE,
        CLEAR,
        /** The exam's home gives it another key. */
        RENUMBER,
        /** Of the exam at its home, or of a copy. */
        DELETE,
        /** Home ends the visit at this peer, or begins another. */
        VISIT,
        UNDO,
        LEAVE,
        RETURN
    }

    boolean writesTheGrade() {
        return kind == Kind.REGRADE || kind == Kind.CLEAR;
    }

    Deed undo() {
        return new Deed(peer, Kind.UNDO, number);
    }
}
