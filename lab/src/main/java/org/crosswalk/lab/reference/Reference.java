package org.crosswalk.lab.reference;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Transaction;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;

/** Gives every peer's tables and holds from the logs of all peers. It is not for use by several threads. */
public final class Reference {
    private final Catalogue catalogue;
    private final Chase beginning;
    private long triesLeft;

    /** {@code mostTries} is how often all histories together may try a row, an entry or an alias. A million take about a second. */
    public Reference(Network network, byte[] networkKey, long mostTries) {
        triesLeft = mostTries;
        catalogue = new Catalogue(network);
        Names names = new Names(networkKey);
        Map<String, Plan> plans = new TreeMap<>();
        network.peers().keySet().forEach(peer -> plans.put(peer, Plan.of(catalogue, peer)));
        beginning =
                new Chase(new Chase.Setting(catalogue, names, plans, new Firings(catalogue, names), this::countTry));
    }

    /**
     * The meaning of these transactions, which may be given in any order, for each peer.
     *
     * @throws TooLargeException if the chase takes too many tries
     */
    public Map<String, Meaning> of(Collection<Transaction> transactions) {
        List<Transaction> inOrder = transactions.stream()
                .sorted(Comparator.comparing(Transaction::stamp))
                .toList();
        Chase chase = beginning;
        for (Transaction transaction : inOrder) {
            chase = chase.then(transaction);
        }
        Map<String, Meaning> meanings = new TreeMap<>();
        chase.sites().forEach(site -> meanings.put(site.name(), new Holds(site).settle()));
        return meanings;
    }

    /** The id by which clients know a transaction. */
    public String id(Stamp stamp) {
        return id(catalogue, stamp);
    }

    private void countTry() {
        if (--triesLeft < 0) {
            throw new TooLargeException();
        }
    }

    static String id(Catalogue catalogue, Stamp stamp) {
        return catalogue.peer(stamp.origin()) + ":" + stamp.clock();
    }
}
