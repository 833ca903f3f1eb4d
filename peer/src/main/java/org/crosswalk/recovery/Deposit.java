package org.crosswalk.recovery;

import java.util.List;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * One logged transaction as another peer keeps it. That peer learns its clock and its size, and nothing else.
 *
 * @param route for one that is {@linkplain RelayedDeposits relayed}, the peers that had it before its receiver, from its origin on
 */
@SuppressWarnings("ArrayRecordComponent")
record Deposit(long clock, byte[] sealed, List<Integer> route) {
    /** One that passes between its origin and a neighbour. */
    Deposit(long clock, byte[] sealed) {
        this(clock, sealed, List.of());
    }

    static Deposit read(Decoder in) {
        return new Deposit(in.fixed64(), in.bytes(), in.list(in::fixed32));
    }

    static Encoder key(int origin, long clock) {
        return Space.DEPOSIT.key().fixed32(origin).fixed64(clock);
    }

    /** Of one that is relayed. */
    Stamp transaction() {
        return new Stamp(clock, route.getFirst());
    }

    boolean isRelayed() {
        return !route.isEmpty();
    }

    Encoder write(Encoder out) {
        return out.fixed64(clock).bytes(sealed).list(route, out::fixed32);
    }
}
