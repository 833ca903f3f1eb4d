package org.crosswalk.completion;

import java.util.function.BiConsumer;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Stamp;

/** What recovery adds to the traffic with neighbours. */
public interface Escort {
    /** Work that a message asks for, and that is done in the order of the link's messages. */
    interface Errand {
        /** Does a bounded part, hands over what exchange makes of it under each carrier, and returns whether the errand is done. */
        boolean run(BiConsumer<Stamp, Exchange.Result> results);
    }

    /** Sends ahead what a neighbour must have before any message, and returns whether that is all on its way. */
    boolean clear(String neighbour);

    /** Sends a logged transaction along with a message of it. */
    void accompany(String neighbour, Stamp own);

    /** Tells of a message that has come under one of this peer's own stamps. */
    void cameHome(Stamp own);

    /** Decodes an errand, and throws if it is malformed. */
    Errand read(String neighbour, Stamp carrier, byte[] errand);
}
