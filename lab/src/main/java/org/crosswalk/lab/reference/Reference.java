package org.crosswalk.lab.reference;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    private final Names names;
    private final Map<String, Plan> plans = new TreeMap<>();
    private final long mostTries;

    /** {@code mostTries} is how often one history may try a row, an entry or an alias. A million take about a second. */
    public Reference(Network network, byte[] networkKey, long mostTries) {
        this.mostTries = mostTries;
        catalogue = new Catalogue(network);
        names = new Names(networkKey);
        network.peers().keySet().forEach(peer -> plans.put(peer, Plan.of(catalogue, peer)));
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
        // A neighbour that is ever sent a placeholder hears of its alias at all times, so history is run until no more
        // are.
        Set<Chase.Told> told = new LinkedHashSet<>();
        Chase chase;
        do {
            chase = new Chase(catalogue, names, plans, List.copyOf(told), mostTries);
            inOrder.forEach(chase::run);
        } while (told.addAll(chase.sent()));

        Map<String, Meaning> meanings = new TreeMap<>();
        chase.sites().forEach(site -> meanings.put(site.name(), new Holds(site).settle()));
        return meanings;
    }

    /** The id by which clients know a transaction. */
    public String id(Stamp stamp) {
        return id(catalogue, stamp);
    }

    static String id(Catalogue catalogue, Stamp stamp) {
        return catalogue.peer(stamp.origin()) + ":" + stamp.clock();
    }
}
