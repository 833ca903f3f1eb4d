package org.crosswalk.recovery;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** Which neighbour has been given which deposit, and through which peers, from its origin on. */
record DepositRoutes(Batch batch, int self) {
    /** Stands for the route of a deposit that its keeper is still to get. */
    static final List<Integer> OWED = List.of();

    static List<Integer> read(byte[] noted) {
        Decoder in = new Decoder(noted);
        return in.list(in::fixed32);
    }

    @Nullable
    List<Integer> of(Stamp transaction, int keeper) {
        byte[] noted = batch.get(key(transaction, keeper));
        return noted == null ? null : read(noted);
    }

    /** By which route a deposit that this peer has would go on. */
    List<Integer> onwards(Stamp transaction) {
        if (transaction.origin() == self) {
            return List.of(self);
        }
        List<Integer> came = of(transaction, self);
        return ImmutableList.<Integer>builder()
                .addAll(came == null ? List.of(transaction.origin()) : came)
                .add(self)
                .build();
    }

    void note(Stamp transaction, int keeper, List<Integer> route) {
        Encoder out = new Encoder();
        batch.put(key(transaction, keeper), out.list(route, out::fixed32));
    }

    void noteOwn(long clock, Neighbour keeper) {
        note(new Stamp(clock, self), keeper.id, List.of(self));
    }

    private static Encoder key(Stamp transaction, int keeper) {
        return transaction.writeByOrigin(Space.ROUTE.key()).fixed32(keeper);
    }
}
