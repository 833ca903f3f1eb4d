package org.crosswalk.lab.simulation.check;

import java.util.List;
import java.util.Set;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;

/** What the simulator must know of a core, beyond its {@link Engine}. */
public interface Insides {
    /** A transaction that a client has asked for, or one that the peer has logged by itself. */
    record Logged(String id, boolean isAskedFor) {}

    /** A running peer's own transactions, in their order. */
    List<Logged> log(Host host);

    /** Names the transactions that a disk could give back: its owner's, and those that are deposited there. */
    Set<?> copiesOn(MemoryStore disk, String owner);

    /** The checkers that know what this core's logs mean. */
    List<Checker> checkers();
}
