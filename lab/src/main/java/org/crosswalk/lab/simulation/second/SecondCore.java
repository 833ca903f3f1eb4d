package org.crosswalk.lab.simulation.second;

import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.simulation.check.Checker;
import org.crosswalk.lab.simulation.check.Insides;
import org.crosswalk.lab.simulation.check.Scene;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Plan;

/** The second core, whose every read is judged by the reference model. */
public final class SecondCore implements Insides {
    private final ReferenceScene scene;

    public SecondCore(Scene scene) {
        this.scene = new ReferenceScene(scene);
    }

    @Override
    public List<Logged> log(Host host) {
        return scene.log(host.name()).stream()
                .map(transaction -> new Logged(scene.id(transaction), isAskedFor(transaction)))
                .toList();
    }

    @Override
    public Set<Stamp> copiesOn(MemoryStore disk, String owner) {
        return Copies.on(disk, owner);
    }

    @Override
    public List<Checker> checkers() {
        SightChecker ofReads = new OldCopiesMisleadNobody(SightChecker.all(scene));
        return List.of(
                new Lookout(scene, List.of(ofReads)),
                new PeersConverge(scene),
                new StepsAreWholeTransactions(scene),
                ofReads);
    }

    /** A peer whose rules recall cells logs by itself what edits have seen, which changes no row here. */
    private boolean isAskedFor(Transaction transaction) {
        return transaction.writes().isEmpty()
                || !transaction.writes().stream().allMatch(Transaction.Write::isRecollection)
                || !hasRecallingRules(transaction.stamp().origin());
    }

    private boolean hasRecallingRules(int peer) {
        Catalogue catalogue = new Catalogue(scene.network());
        return Plan.of(catalogue, catalogue.peer(peer)).rules().stream()
                .flatMap(rule -> rule.cells().stream())
                .anyMatch(cell -> !cell.recalled().isEmpty());
    }
}
