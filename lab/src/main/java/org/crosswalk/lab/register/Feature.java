package org.crosswalk.lab.register;

/** What a history for the {@link Ledger} may have, beside inserts and updates. */
enum Feature {
    /** One peer is offline, and both sides go on. */
    OUTAGES,
    /** Two are. */
    TWO_AWAY,
    /** A peer renames students and courses that it has not entered. */
    OTHERS_NAMES,
    /** A number or code that was given up is used again. */
    REUSE,
    SWAPS,
    /** Exams go to other students and courses. */
    MOVES,
    /** Ids are filled in and changed. */
    IDS,
    DELETES,
    NULLS,
    UNDOS,
    /** The first campus sends only the students that it has enrolled. */
    VISITS,
    /** Two peers enter one row, unaware of each other. */
    SHARED,
    /** One campus keeps the student's name on each exam. */
    FLAT,
    /** Mappings lead only one way, in a ring or with no way back. */
    ONE_WAY,
    /** Students and courses get new numbers and codes. */
    NAMES,
    /** Deletes and NULLs that the origin does not accept. */
    HIDING,
    /** Only exams are mapped home. */
    EXAMS_HOME,
    /** Seven campuses, of which up to six enter the first student and course if rows may be shared. */
    CROWD,
    /** One edit in four moves an exam. */
    MANY_MOVES
}
