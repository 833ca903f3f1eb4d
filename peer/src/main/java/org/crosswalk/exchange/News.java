package org.crosswalk.exchange;

/**
 * A token is closed from a time on. It ends every advert of the row whose witness has that token, whoever sent it, so
 * neither a cycle nor an absent neighbour can keep a row alive. It is never taken back: what must pass again gets a new
 * token.
 *
 * @param renews whether some peer on its way has derived again what it ended there. See {@link Renewals}.
 */
public record News(long token, Time at, Gate gate, boolean renews) {
    News(long token, Time at, Gate gate) {
        this(token, at, gate, false);
    }

    News renewing(boolean is) {
        return new News(token, at, gate, is);
    }

    News behind(Gate other) {
        return new News(token, at, other, renews);
    }
}
