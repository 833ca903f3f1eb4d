package org.crosswalk.engine;

import java.util.List;
import java.util.Optional;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Status;
import org.crosswalk.protocol.Step;
import org.crosswalk.store.Store;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** One peer. A single thread hands it inputs and then calls {@link #turn}. After any exception it is opened anew. */
public final class Engine {
    public Engine(Network network, Identity identity, Store store) {}

    /** Queues a local transaction. A later turn answers it under {@code request}. */
    public void submit(long request, @Nullable String id, List<Edit> edits) {}

    /** A new connection, with a number never used before, replaces any older one to this neighbour. */
    public void connected(String neighbour, long connection) {}

    public void disconnected(String neighbour, long connection) {}

    /** Frames of one connection arrive in order. Returns false for a malformed one; the driver then hangs up. */
    public boolean receive(String neighbour, long connection, byte[] frame) {
        throw new UnsupportedOperationException();
    }

    /** Takes effect, durably, with the next turn. The driver keeps no connection open while offline. */
    public void setOffline(boolean offline) {}

    /**
     * Does a bounded amount of work and writes it to the store.
     *
     * @param nowMs a steady clock, for time-outs
     * @param wallMs the time of day, for stamps, which may be wrong
     */
    public Ready turn(long nowMs, long wallMs) {
        throw new UnsupportedOperationException();
    }

    public Status status() {
        throw new UnsupportedOperationException();
    }

    public List<Hold> held(@Nullable String afterCursor, int limit) {
        throw new UnsupportedOperationException();
    }

    public Explanation why(Table table, List<Value> key) {
        throw new UnsupportedOperationException();
    }

    /** This peer's own transactions after the given clock, in order. */
    public List<org.crosswalk.log.Transaction> log(long afterClock, int limit) {
        throw new UnsupportedOperationException();
    }

    /** Names the sequence of step numbers. It changes when a peer starts over on an empty disk. */
    public long stepSeries() {
        throw new UnsupportedOperationException();
    }

    public long lastStep() {
        throw new UnsupportedOperationException();
    }

    /** The steps after this one, or nothing if the next is no longer kept. */
    public Optional<List<Step>> steps(long after, int limit) {
        throw new UnsupportedOperationException();
    }

    /** Lets the steps up to this one be dropped. */
    public void forgetSteps(long upTo) {}

    /** A page of a table's visible rows, in the store's order, for rebuilding a copy of it. */
    public List<Step.Change> rows(Table table, @Nullable List<Value> afterKey, int limit) {
        throw new UnsupportedOperationException();
    }
}
