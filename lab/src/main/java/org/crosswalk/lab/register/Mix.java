package org.crosswalk.lab.register;

/** What a random history may have. Each mix has all that the ones before it have. */
enum Mix {
    /** Inserts, updates, deletes, visits, transactions of several edits, and a peer that is offline. */
    PLAIN,
    /** NULLs and undos. */
    UNDOS,
    /** An author gives its rows other numbers, codes and ids, swaps them, and uses them again. */
    KEYS,
    /** A student or a course is renamed although other peers have entered exams for it. */
    CASCADES,
    /** A campus whose exams have ids moves those of others. */
    MOVES,
    /** Where deletes are accepted, a campus gives new keys to the rows of others. */
    TAKEOVERS;

    boolean has(Mix other) {
        return compareTo(other) >= 0;
    }
}
