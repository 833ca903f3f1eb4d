package org.crosswalk.lab.simulation.check;

import java.util.List;
import org.crosswalk.lab.sim.Observer;

/** Watches one run for breaches of one promise. */
public interface Checker extends Observer {
    static List<Checker> all(Scene scene) {
        Checker ofReads = new OldCopiesMisleadNobody(ofSights(scene));
        return List.of(
                new Lookout(scene, List.of(ofReads)),
                new ReadsKeepTheSchema(),
                new AcknowledgedEditsAreKept(scene),
                new OwnEditsShowAtOnce(scene),
                new EditsFollowWhatTheySaw(),
                new NobodyIsLeftWaiting(scene),
                new PeersConverge(scene),
                new TrafficEnds(scene),
                new StepsAreWholeTransactions(scene),
                new MarkedPairsStayTogether(scene),
                new DeletesStayDone(scene),
                new OriginsKeepTheirOrder(scene),
                ofReads);
    }

    /** Those that a {@link Lookout} tells what it sees. */
    static List<Checker> ofSights(Scene scene) {
        return List.of(
                new ShownTransactionsStay(scene),
                new ReadsAreExact(scene),
                new ReadsKeepToTheLimit(scene),
                new NothingIsOvertaken(scene));
    }

    /** A transaction is about to be sent for the first time. */
    default void submitted(Attempt attempt) {}

    /** It has been committed. */
    default void acknowledged(Attempt attempt, String transaction) {}

    /** A peer has taken a step, or has become exact. Only a {@link Lookout} calls this. */
    default void sighted(Sight sight) {}

    /** A fault begins. */
    default void disturbed() {}

    /** All faults have ended, and the network has become quiet after working for so long. */
    default void settled(long workMs) {}
}
