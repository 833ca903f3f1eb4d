package org.crosswalk.exchange;

/**
 * A token is closed from a time on. It ends every advert of the row whose witness has that token, whoever sent it, so
 * neither a cycle nor an absent neighbour can keep a row alive. It is never taken back: what must pass again gets a new
 * token.
 */
public record News(long token, Time at, Gate gate) {
    News behind(Gate other) {
        return new News(token, at, other);
    }
}
