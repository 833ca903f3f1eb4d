package org.crosswalk.lab.simulation.check;

import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.lab.sim.Observer;

/** Watches one run for breaches of one promise. */
public interface Checker extends Observer {
    static List<Checker> all(Scene scene, Insides insides) {
        Stream<Checker> ofAnyCore = Stream.of(
                new ReadsKeepTheSchema(),
                new AcknowledgedEditsAreKept(scene, insides),
                new OwnEditsShowAtOnce(scene),
                new EditsFollowWhatTheySaw(),
                new NobodyIsLeftWaiting(scene),
                new TrafficEnds(scene),
                new MarkedPairsStayTogether(scene),
                new DeletesStayDone(scene),
                new OriginsKeepTheirOrder(scene));
        return Stream.concat(ofAnyCore, insides.checkers().stream()).toList();
    }

    /** A transaction is about to be sent for the first time. */
    default void submitted(Attempt attempt) {}

    /** It has been committed. */
    default void acknowledged(Attempt attempt, String transaction) {}

    /** A fault begins. */
    default void disturbed() {}

    /** All faults have ended, and the network has become quiet after working for so long. */
    default void settled(long workMs) {}
}
