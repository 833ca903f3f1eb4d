package org.crosswalk.completion;

/** The time of the engine's present turn, and what completion has done in it. */
final class Turn {
    long nowMs;

    final Strain strain = new Strain();

    /** It grows whenever anything happens. */
    long activity;

    /** Whether the turn's writes must be durable before its frames leave. */
    boolean mustSync;

    void changed() {
        activity++;
        mustSync = true;
    }
}
