package org.crosswalk.link;

/** Takes what happens on the links, in order, on their event loop. It must not block. */
public interface Receiver {
    /** The connection's number has not been used before in this process. */
    void connected(String neighbour, long connection);

    void received(String neighbour, long connection, byte[] frame);

    void disconnected(String neighbour, long connection);
}
