package org.crosswalk.host.link;

/** Takes what happens on the links, in order, on their event loop. It must not block. */
public interface Receiver {
    /** The connection's number has not been used before in this process. */
    void connected(String neighbour, long connection);

    void received(String neighbour, long connection, byte[] frame);

    /** The neighbour's engine is at work on a long turn, and cannot say so itself. It comes about once a second. */
    default void heardBusy(String neighbour, long connection) {}

    void disconnected(String neighbour, long connection);
}
