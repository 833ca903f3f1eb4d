package org.crosswalk.completion;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.End;
import org.crosswalk.exchange.Stamp;

/** What recovery adds to the traffic. */
public interface Escort {
    /** Is shown the rows of each message as that is made. */
    interface Watcher {
        void accept(int neighbour, Stamp carrier, List<Delivery> deliveries);
    }

    /** Deposits this peer's log as far as is needed, and returns whether messages may follow. */
    boolean clear(String neighbour);

    /** A message of this transaction is about to leave. */
    void accompany(String neighbour, Stamp transaction);

    /** A neighbour has sent something under an own transaction. Returns false if the log lacks that. */
    boolean cameHome(Stamp own);

    /** A neighbour has sent this end. */
    void arrived(End end);

    /** The stamp of a new repair. */
    Stamp drawRepair();

    boolean isRecovering();

    /** Decodes and checks an errand. The result does some more of it each time, until it returns true. */
    BooleanSupplier read(String neighbour, Stamp carrier, int depth, byte[] errand);
}
