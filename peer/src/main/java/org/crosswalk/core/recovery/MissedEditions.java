package org.crosswalk.core.recovery;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.lineage.StampClock;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.program.Version;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.value.Tau;

/**
 * Finds the editions that a lost disk had not taken. Their mappings begin and end after all that it has done, whatever their stamps.
 *
 * <p>The log says which it had taken. Only of an edition that is not {@linkplain Edition#isLoggedWhenTaken logged} are the neighbours asked.
 */
public final class MissedEditions {
    private MissedEditions() {}

    /** The first edition after this one that begins or ends a mapping of this peer, and that it must log as it takes it. Else never. */
    public static Tau firstToBeLogged(Plan plan, Tau lastLogged) {
        String self = plan.peerName(plan.self);
        List<Tau> later = concerned(plan).keySet().stream()
                .filter(edition -> edition.isAfter(lastLogged) && Edition.isLoggedWhenTaken(edition))
                .toList();
        if (later.isEmpty()) {
            return Tau.NEVER;
        }
        // No disk of a peer has run without the edition that added the peer.
        Tau joined = plan.network.editions().stream()
                .filter(edition -> edition.peers().containsKey(self))
                .findFirst()
                .orElseThrow()
                .since();
        return later.stream().filter(joined::isBefore).reduce(Tau.NEVER, Tau::min);
    }

    /** The editions that begin a mapping from this peer to another, or that keep the rows of one, with the peers of those mappings. */
    private static SetMultimap<Tau, String> concerned(Plan plan) {
        String self = plan.peerName(plan.self);
        SetMultimap<Tau, String> concerned = HashMultimap.create();
        for (Version text : plan.atlas.numbers.versionsOf(plan.self)) {
            List<String> ends = List.of(text.mapping().source(), text.mapping().target());
            if (text.mapping().source().equals(self)) {
                concerned.putAll(text.mapping().target().equals(self) ? Tau.NEVER : text.from(), ends);
                concerned.putAll(text.fate() == Fate.KEPT ? text.until() : Tau.NEVER, ends);
            }
        }
        concerned.removeAll(Tau.NEVER);
        return concerned;
    }

    /**
     * Once the log is back.
     *
     * @param hasLostNothing whether this is the upgrade of a whole store, whose conversion has logged the starts
     */
    static void logStarts(Layers layers, StampClock clock, boolean hasLostNothing) {
        Plan plan = layers.plan();
        NavigableSet<Tau> logged = new TreeSet<>(Set.of(Tau.NONE));
        layers.batch()
                .forEach(
                        Space.LOG.key(),
                        (key, entry) -> LogReader.forEachLateStart(
                                Decoder.ofKey(key).tau(), entry, start -> logged.add(start.txn)));
        Tau missed = Tau.min(
                firstToBeLogged(plan, logged.last()),
                hasLostNothing ? Tau.NEVER : firstThatNoNeighbourHasSeen(layers, logged.last()));
        if (missed.equals(Tau.NEVER)) {
            return;
        }
        List<Change> starts = new ArrayList<>();
        if (!hasLostNothing) {
            Tau start = Edition.stampAfter(endOfLostDisk(layers));
            layers.meta().clock = Math.max(layers.meta().clock, start.clock());
            starts.add(Change.lateStart(plan, missed, Tau.max(missed, start)));
        }
        starts.add(Change.lateStart(plan, plan.network.since(), plan.network.since()));
        SetAside.log(starts, clock.forEdition(), layers.batch());
    }

    /** A clock after all that the lost disk has done. It is before the edits that its old copy has made under the edition, if it can be. */
    private static long endOfLostDisk(Layers layers) {
        NavigableSet<Tau> ofOldCopy = SetAside.unsafeStamps(layers.batch());
        Tau uptake = SetAside.lastForgottenStart(layers.batch());
        Tau[] firstEdit = {Tau.NEVER};
        layers.batch().scan(Space.LOG.key(), Space.LOG.key().tau(uptake), (key, entry) -> {
            Tau stamp = Decoder.ofKey(key).tau();
            if (!ofOldCopy.contains(stamp)) {
                firstEdit[0] = Tau.NEVER;
            } else if (!Change.readLogged(layers.plan(), stamp, entry).isEmpty()) {
                firstEdit[0] = Tau.min(firstEdit[0], stamp);
            }
            return true;
        });
        return firstEdit[0].equals(Tau.NEVER) ? layers.meta().clock : firstEdit[0].clock() - 3;
    }

    private static Tau firstThatNoNeighbourHasSeen(Layers layers, Tau lastLogged) {
        SetMultimap<Tau, String> concerned = concerned(layers.plan());
        concerned.keySet().removeIf(Edition::isLoggedWhenTaken);
        boolean allCanTell = layers.delivery().links.stream().allMatch(link -> link.isClosed || canTell(link));
        Tau told = layers.delivery().links.stream()
                .filter(link -> !link.isClosed || !allCanTell)
                .map(link -> lastInUse(link, concerned))
                .reduce(Tau::max)
                .orElse(Tau.NEVER);
        Tau missed = concerned.keySet().stream()
                .filter(Tau.max(told, lastLogged)::isBefore)
                .reduce(Tau.NEVER, Tau::min);
        return !missed.equals(Tau.NEVER) && hasLoggedAfter(missed, layers) ? missed : Tau.NEVER;
    }

    private static boolean canTell(Link link) {
        return !link.lastEditionTold().equals(Tau.NEVER);
    }

    /** A neighbour that cannot tell may have had each edition whose mappings concern it. The others have sent it nothing. */
    private static Tau lastInUse(Link link, SetMultimap<Tau, String> concerned) {
        return canTell(link)
                ? link.lastEditionTold()
                : concerned.keySet().stream()
                        .filter(edition -> concerned.containsEntry(edition, link.name()))
                        .reduce(Tau.NONE, Tau::max);
    }

    private static boolean hasLoggedAfter(Tau stamp, Layers layers) {
        List<byte[]> first = new ArrayList<>(1);
        layers.batch().scan(Space.LOG.key(), Space.LOG.key().tau(stamp), (key, _) -> !first.add(key));
        return !first.isEmpty();
    }
}
