package org.crosswalk.lab.sim;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/** One end of a connection, with all that is on its way there. As in TCP, a cut delays things and loses none. */
final class End {
    private final Run run;
    private final String neighbour;
    private final long connection;
    private final Schedule schedule;
    private final int slowestMs;
    private final BooleanSupplier cutOff;
    private final Deque<Runnable> stalled = new ArrayDeque<>();
    private long lastArrivalMs;
    private boolean opened;
    private boolean closed;

    End(Run run, String neighbour, long connection, Schedule schedule, Timing timing, BooleanSupplier cutOff) {
        this.run = run;
        this.neighbour = neighbour;
        this.connection = connection;
        this.schedule = schedule;
        this.slowestMs = 1 + schedule.random().nextInt(timing.frameMs());
        this.cutOff = cutOff;
        travel(() -> {
            opened = true;
            run.input(engine -> engine.connected(neighbour, connection));
        });
    }

    long connection() {
        return connection;
    }

    boolean closed() {
        return closed;
    }

    void deliver(byte[] frame) {
        travel(() -> run.input(engine -> {
            if (!engine.receive(neighbour, connection, frame)) {
                throw new AssertionError("an intact frame from " + neighbour + " was refused as malformed");
            }
        }));
    }

    /** The other end has closed, which this one learns after the last frame. */
    void deliverClose() {
        travel(this::close);
    }

    void close() {
        abandon().run();
    }

    /** Closes this end, and returns what tells the engine so. That may come late, after a newer connection has opened. */
    Runnable abandon() {
        boolean wasOpen = opened && !closed;
        closed = true;
        return wasOpen ? () -> run.input(engine -> engine.disconnected(neighbour, connection)) : () -> {};
    }

    void flush() {
        while (!closed && !stalled.isEmpty() && !cutOff.getAsBoolean()) {
            stalled.remove().run();
        }
    }

    private void travel(Runnable arrival) {
        lastArrivalMs = Math.max(lastArrivalMs, schedule.within(slowestMs));
        schedule.at(lastArrivalMs, () -> {
            if (!closed) {
                stalled.add(arrival);
                flush();
            }
        });
    }
}
