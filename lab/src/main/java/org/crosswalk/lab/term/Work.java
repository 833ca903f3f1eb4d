package org.crosswalk.lab.term;

/** What a clerk does in one transaction, and how often. */
enum Work {
    REGISTER(30),
    SHEET(80),
    /** Of exams that this peer has entered. */
    REGRADE(60),
    /** Of other peers' exams. */
    CORRECT(30),
    /** Deletes an own exam. */
    STRIKE(20),
    /** Enters an exam in the place of a deleted one. */
    RESIT(10),
    ENROL(30),
    /** Ends a visit. */
    LEAVE(25),
    RENAME(15),
    RENUMBER(10),
    /** Deletes an own student. */
    EXPEL(5),
    COURSE_ID(7),
    STUDENT_ID(7);

    final int weight;

    Work(int weight) {
        this.weight = weight;
    }
}
