package org.crosswalk.core.boundary;

/** Runs plain code a piece at a time, and only while its caller waits. Nothing is concurrent, so a simulation repeats. */
public interface Coroutine {
    /** Runs the code until it pauses or ends, and returns whether it has ended. It throws what the code has thrown. */
    boolean resume();

    /** For the code to call. */
    void pause();

    /** Makes the pause that the code is in throw. */
    void cancel();

    /** For a host that lends no thread: the code runs to its end at once. */
    static Coroutine withoutPauses(Runnable code) {
        return new Coroutine() {
            @Override
            public boolean resume() {
                code.run();
                return true;
            }

            @Override
            public void pause() {}

            @Override
            public void cancel() {}
        };
    }
}
