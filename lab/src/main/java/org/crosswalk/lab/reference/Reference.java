package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.jspecify.annotations.Nullable;

/** Gives every peer's tables and holds from the logs of all peers. It is not for use by several threads. */
public final class Reference {
    private final Catalogue catalogue;
    private final Chase beginning;

    /** {@code mostTries} is how often all histories together may try a row, a fact or a binding. Five million take about a second. */
    public Reference(Network network, byte[] networkKey, long mostTries) {
        Budget budget = new Budget(mostTries);
        catalogue = new Catalogue(network);
        Firings firings = new Firings(catalogue, new Names(networkKey), budget);
        beginning = new Chase(new Chase.Setting(catalogue, firings, budget));
    }

    /**
     * The meaning of these transactions, which may be given in any order, for each peer.
     *
     * @throws TooLargeException if the chase takes too many tries
     */
    public Map<String, Meaning> of(Collection<Transaction> transactions) {
        Chase chase = chase(transactions, null);
        Map<String, Meaning> meanings = new TreeMap<>();
        catalogue.network().peers().keySet().forEach(peer -> meanings.put(peer, chase.meaning(peer)));
        return meanings;
    }

    /** As {@link #of}, for one peer. */
    public Meaning at(String peer, Collection<Transaction> transactions) {
        return chase(transactions, null).meaning(peer);
    }

    /** The same, where some links have yet to carry what comes of some of the transactions. */
    public Meaning at(String peer, Collection<Transaction> transactions, Absence absence) {
        return chase(transactions, absence).meaning(peer);
    }

    /** The id by which clients know a transaction. */
    public String id(Stamp stamp) {
        return id(catalogue, stamp);
    }

    private Chase chase(Collection<Transaction> transactions, @Nullable Absence absence) {
        List<Transaction> inOrder = new ArrayList<>(UndoneErasures.leftOut(transactions));
        inOrder.sort(Comparator.comparing(Transaction::stamp));
        Chase chase = beginning;
        for (Transaction transaction : inOrder) {
            if (absence != null && absence.misses(transaction.stamp())) {
                chase = chase.during(absence);
            }
            chase = chase.then(transaction);
        }
        return chase;
    }

    static String id(Catalogue catalogue, Stamp stamp) {
        return catalogue.peer(stamp.origin()) + ":" + stamp.clock();
    }
}
