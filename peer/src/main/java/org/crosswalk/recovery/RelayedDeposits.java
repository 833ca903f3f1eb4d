package org.crosswalk.recovery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.crosswalk.completion.Completion;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * Sends other origins' deposits along with their messages, so that a campus which has had a part of a transaction can give all of it
 * back. Each keeper notes by which route a deposit first came. It goes back that way, through as many peers as have lost it, and an
 * origin whose recovery has gone on without it starts over.
 */
final class RelayedDeposits {
    /** How far a neighbour has been given the deposits that it has had. */
    static final class Cursor {
        private byte[] next = Space.ROUTE.key().toBytes();
        private boolean isDone;

        boolean isDone() {
            return isDone;
        }
    }

    private static final int BYTES_AT_A_TIME = 64 * 1024;
    private static final int ROUTES_AT_A_TIME = 5_000;

    /** A large transaction has many messages, between which others leave. A session remembers so many that it has relayed. */
    private static final int REMEMBERED = 256;

    private final Batch batch;
    private final Completion completion;
    private final int self;
    private final Collection<Neighbour> neighbours;

    private final DepositRoutes routes;
    private final OwedDeposits owed;

    RelayedDeposits(Recovery.Parts parts, DepositRoutes routes, OwedDeposits owed, Collection<Neighbour> neighbours) {
        this.routes = routes;
        this.owed = owed;
        this.neighbours = neighbours;
        batch = parts.shared().batch();
        completion = parts.completion();
        self = parts.shared().policy().self();
    }

    /** A laptop gets none: a few rows of each large import would cost it all of them, on a line that may be slow. */
    void accompany(Neighbour neighbour, Stamp transaction) {
        Session session = requireNonNull(neighbour.open());
        if (neighbour.isLaptop) {
            return;
        }
        boolean isNew = !session.relayed.contains(transaction);
        session.relayed.addLast(transaction);
        if (session.relayed.size() > REMEMBERED) {
            session.relayed.removeFirst();
        }
        byte[] sealed = isNew ? sealed(transaction) : null;
        if (sealed == null) {
            return;
        }
        List<Integer> route = routes.onwards(transaction);
        if (!route.contains(neighbour.id)) {
            routes.note(transaction, neighbour.id, route);
            session.deposits.add(new Deposit(transaction.clock(), sealed, route));
        }
    }

    /** Returns whether this peer lacked it. */
    boolean keep(Deposit deposit) {
        Stamp transaction = deposit.transaction();
        if (transaction.origin() == self || sealed(transaction) != null) {
            return false;
        }
        batch.put(Deposit.key(transaction.origin(), transaction.clock()), deposit.sealed());
        if (deposit.route().size() > 1) {
            routes.note(transaction, self, deposit.route());
        }
        owed.arrived(transaction);
        return true;
    }

    /** The next of those that a neighbour has relayed to this peer, or has had from it. There may be none before the cursor is done. */
    List<Deposit> hadBy(Neighbour neighbour, Cursor cursor) {
        List<Deposit> found = new ArrayList<>();
        long[] bytes = {0};
        int[] routes = {0};
        cursor.isDone = true;
        batch.scan(Space.ROUTE.key(), new Encoder().raw(cursor.next), (key, value) -> {
            if (bytes[0] >= BYTES_AT_A_TIME || ++routes[0] > ROUTES_AT_A_TIME) {
                cursor.next = key;
                cursor.isDone = false;
                return false;
            }
            Decoder in = Decoder.ofKey(key);
            Stamp transaction = Stamp.readByOrigin(in);
            int keeper = in.fixed32();
            List<Integer> route = DepositRoutes.read(value);
            if (transaction.origin() != self
                    && !route.equals(DepositRoutes.OWED)
                    && (keeper == neighbour.id || (keeper == self && route.getLast() == neighbour.id))) {
                Deposit deposit = new Deposit(transaction.clock(), requireNonNull(sealed(transaction)), route);
                found.add(keeper == self ? backwards(deposit) : deposit);
                bytes[0] += deposit.sealed().length;
            }
            return true;
        });
        return found;
    }

    /** Keeps those that a neighbour has given back, and hands them on to the peers before this one that may have lost them too. */
    void takeBack(Neighbour sender, List<Deposit> deposits) {
        List<Deposit> lacked = deposits.stream().filter(this::keep).toList();
        for (Deposit deposit : deposits) {
            List<Integer> route = new ArrayList<>(deposit.route());
            if (!route.contains(sender.id) && !route.contains(self)) {
                route.add(self);
                routes.note(deposit.transaction(), sender.id, route);
            }
        }

        for (Neighbour before : neighbours) {
            if (before != sender && before.is(Neighbour.Fact.KNOWN_LIFE)) {
                handBack(before, lacked);
            }
        }
    }

    private void handBack(Neighbour before, List<Deposit> deposits) {
        List<Deposit> own = new ArrayList<>();
        List<Deposit> relayed = new ArrayList<>();
        for (Deposit deposit : deposits) {
            if (deposit.route().getLast() == before.id) {
                (deposit.route().size() == 1 ? own : relayed).add(backwards(deposit));
            }
        }
        if (!own.isEmpty()) {
            completion.post(before.link, Stamp.sealedRepair(self), Errands.giveBack(own));
        }
        give(before, relayed);
    }

    void give(Neighbour neighbour, List<Deposit> deposits) {
        if (!deposits.isEmpty()) {
            completion.post(neighbour.link, Stamp.sealedRepair(self), Errands.giveRelayed(deposits));
        }
    }

    /** As the last peer of its route had it. */
    private static Deposit backwards(Deposit deposit) {
        List<Integer> route = deposit.route();
        return new Deposit(deposit.clock(), deposit.sealed(), route.subList(0, route.size() - 1));
    }

    private byte @Nullable [] sealed(Stamp transaction) {
        return batch.get(Deposit.key(transaction.origin(), transaction.clock()));
    }
}
