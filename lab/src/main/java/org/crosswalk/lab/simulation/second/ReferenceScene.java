package org.crosswalk.lab.simulation.second;

import java.util.Collection;
import java.util.List;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.reference.Absence;
import org.crosswalk.lab.reference.Meaning;
import org.crosswalk.lab.reference.Reference;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.simulation.check.Attempt;
import org.crosswalk.lab.simulation.check.Scene;
import org.crosswalk.network.Network;

/** A scene, with the second core's logs and what the reference makes of them. */
final class ReferenceScene {
    /** More than any case has. */
    private static final int ALL = 10_000;

    private static final long MOST_TRIES = 50_000_000;

    private final Scene scene;
    private final Reference reference;

    ReferenceScene(Scene scene) {
        this.scene = scene;
        reference = new Reference(scene.network(), scene.cluster().networkKey(), MOST_TRIES);
    }

    List<Attempt> attempts() {
        return scene.attempts();
    }

    Network network() {
        return scene.network();
    }

    void count(String what) {
        scene.count(what, 1);
    }

    Cluster cluster() {
        return scene.cluster();
    }

    List<Transaction> log(String peer) {
        return cluster().host(peer).second().log(0, ALL);
    }

    List<Transaction> logs() {
        return network().peers().keySet().stream()
                .flatMap(peer -> log(peer).stream())
                .toList();
    }

    String id(Transaction transaction) {
        return reference.id(transaction.stamp());
    }

    String id(Stamp transaction) {
        return reference.id(transaction);
    }

    Meaning meaning(Collection<Transaction> transactions, String peer) {
        return reference.at(peer, transactions);
    }

    Meaning meaning(Collection<Transaction> transactions, String peer, Absence absence) {
        return reference.at(peer, transactions, absence);
    }
}
