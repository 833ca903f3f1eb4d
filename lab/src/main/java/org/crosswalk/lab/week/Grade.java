package org.crosswalk.lab.week;

import org.jspecify.annotations.Nullable;

/** One student's result in one course of the home campus. There are millions, so the fields are small. */
final class Grade {
    static final int SITTINGS = 8;
    static final int NEVER = Integer.MIN_VALUE;
    static final int FOR_THE_REST_OF_THE_RUN = Integer.MAX_VALUE;

    /** The value that stays at the registries that hold the latest correction. */
    static final class Held {
        final int score;
        final int enteredAt;
        volatile String transaction = "";

        Held(int score, int enteredAt) {
            this.score = score;
            this.enteredAt = enteredAt;
        }
    }

    private final short course;
    private byte score;
    private byte enteredAt;

    /** A deleted grade is remembered until the end of the run, so that it is not entered again at once. */
    boolean deleted;

    /** Home does not delete it, since another peer has entered this row, or has given an id to it or to its parents. */
    boolean stays;
    /** A laptop has entered it during this run, so its campus may not have it yet. */
    boolean onItsWay;
    /** A clerk has entered it during this run, so it may be held where a later edit shows. */
    boolean isNew;
    /** How often it had been deleted before, modulo {@link #SITTINGS}. */
    byte sitting;
    /** One bit for each place at which the exam has been given a real id. */
    byte numberedAt;

    /** The second of this run until which clerks leave the grade alone. */
    int restsUntil = NEVER;

    @Nullable
    Held held;

    Grade(int course, int score, int enteredAt) {
        this.course = (short) course;
        set(score, enteredAt);
    }

    void set(int newScore, int place) {
        score = (byte) newScore;
        enteredAt = (byte) place;
    }

    int course() {
        return course;
    }

    int score() {
        return score;
    }

    /** The place, on the student's route, of the campus whose value stands. */
    int enteredAt() {
        return enteredAt;
    }

    int scoreAt(Route route, int place) {
        return held != null && route.refuses(score, place)
                ? route.arriving(held.score, held.enteredAt, place)
                : route.arriving(score, enteredAt, place);
    }
}
