package org.crosswalk.recovery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.recovery.Neighbour.Fact;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * A transaction's deposit goes with its own messages. Its effects also travel in those of others: when a later transaction opens a
 * join, under a new mapping, and in a recovery. A campus that gets them so is sent the deposit afterwards, as fast as its link takes it.
 */
final class OwedDeposits {
    private static final int BYTES_AT_A_TIME = 64 * 1024;
    private static final int MOST_AT_A_TIME = 2_000;

    /** As a keeper, marks a deposit that was not here when some campus was to get it. */
    private static final int ANYBODY = 0;

    private final Recovery.Parts parts;
    private final Batch batch;
    private final DepositRoutes routes;
    private final Vault vault;
    private final Map<Integer, Neighbour> campuses = new LinkedHashMap<>();

    OwedDeposits(Recovery.Parts parts, DepositRoutes routes, Vault vault, Collection<Neighbour> neighbours) {
        this.parts = parts;
        this.routes = routes;
        this.vault = vault;
        batch = parts.shared().batch();
        neighbours.stream().filter(neighbour -> !neighbour.isLaptop).forEach(campus -> campuses.put(campus.id, campus));
    }

    /** These rows are about to be sent. */
    void note(int neighbour, Stamp carrier, List<Delivery> deliveries) {
        Neighbour campus = campuses.get(neighbour);
        if (campus == null) {
            return;
        }
        Set<Stamp> causes = new LinkedHashSet<>();
        for (Delivery delivery : deliveries) {
            delivery.addCauses(causes);
        }
        for (Stamp cause : causes) {
            if (!cause.equals(carrier)
                    && !cause.isRepair()
                    && cause.origin() != neighbour
                    && !(cause.origin() == routes.self() && campus.is(Fact.IS_REFILLING))
                    && routes.of(cause, neighbour) == null) {
                routes.note(cause, neighbour, DepositRoutes.OWED);
                enqueue(campus, cause);
            }
        }
    }

    /** A deposit has come, which this peer may have lacked when it was owed. */
    void arrived(Stamp transaction) {
        if (routes.of(transaction, ANYBODY) == null) {
            return;
        }
        for (Neighbour campus : campuses.values()) {
            if (DepositRoutes.OWED.equals(routes.of(transaction, campus.id))) {
                enqueue(campus, transaction);
            }
        }
    }

    boolean isDue(Neighbour campus) {
        return isAnyQueued(campus) && campus.open() != null && campus.link.isReady();
    }

    /** Most have left with their own messages by the end of the turn, and need none of their own. */
    void dropSettled() {
        for (Neighbour campus : campuses.values()) {
            for (int i = 0; i < MOST_AT_A_TIME && isAnyQueued(campus) && !isToBeSent(first(campus), campus); i++) {
                dequeue(campus);
            }
        }
    }

    /** Takes the next ones out of the queue. */
    List<Deposit> next(Neighbour campus) {
        List<Deposit> found = new ArrayList<>();
        long bytes = 0;
        for (int i = 0; i < MOST_AT_A_TIME && isAnyQueued(campus) && bytes < BYTES_AT_A_TIME; i++) {
            Stamp transaction = first(campus);
            dequeue(campus);
            if (isToBeSent(transaction, campus)) {
                Deposit deposit = new Deposit(transaction.clock(), sealed(transaction), routes.onwards(transaction));
                routes.note(transaction, campus.id, deposit.route());
                found.add(deposit);
                bytes += deposit.sealed().length;
            }
        }
        return found;
    }

    /** One that this peer lacks is marked, so that it is queued again when it comes. */
    private boolean isToBeSent(Stamp transaction, Neighbour campus) {
        if (!DepositRoutes.OWED.equals(routes.of(transaction, campus.id))
                || routes.onwards(transaction).contains(campus.id)) {
            return false;
        }
        if (transaction.origin() == routes.self()) {
            return parts.log().find(transaction.clock()) != null;
        }
        boolean isHere = batch.get(Deposit.key(transaction.origin(), transaction.clock())) != null;
        if (!isHere) {
            routes.note(transaction, ANYBODY, DepositRoutes.OWED);
        }
        return isHere;
    }

    private byte[] sealed(Stamp transaction) {
        return transaction.origin() == routes.self()
                ? vault.seal(parts.log().page(transaction.clock())).sealed()
                : requireNonNull(batch.get(Deposit.key(transaction.origin(), transaction.clock())));
    }

    private static boolean isAnyQueued(Neighbour campus) {
        return campus.get(Fact.OWED_GIVEN) < campus.get(Fact.OWED);
    }

    private Stamp first(Neighbour campus) {
        return Stamp.read(new Decoder(requireNonNull(batch.get(key(campus, campus.get(Fact.OWED_GIVEN) + 1)))));
    }

    private void dequeue(Neighbour campus) {
        campus.set(Fact.OWED_GIVEN, campus.get(Fact.OWED_GIVEN) + 1);
        batch.delete(key(campus, campus.get(Fact.OWED_GIVEN)));
    }

    private void enqueue(Neighbour campus, Stamp transaction) {
        long number = campus.get(Fact.OWED) + 1;
        campus.set(Fact.OWED, number);
        batch.put(key(campus, number), transaction.write(new Encoder()));
    }

    private static Encoder key(Neighbour campus, long number) {
        return Space.OWED_DEPOSIT.key().fixed32(campus.id).fixed64(number);
    }
}
