package org.crosswalk.core.recovery;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.lineage.StampClock;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.program.Version;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Space;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.value.Tau;

/** An edition that no neighbour has ever met this peer with comes after all of its log, although a clock that was ahead has stamped some of that later. */
final class MissedEditions {
    private MissedEditions() {}

    /** Once the log is back. So a new mapping sends nothing that had ended before. */
    static void logLateStart(Layers layers, StampClock clock) {
        Plan plan = layers.plan();
        String self = plan.peerName(plan.self);
        SetMultimap<Tau, String> concerned = HashMultimap.create();
        for (Version text : plan.atlas.numbers.versionsOf(plan.self)) {
            List<String> ends = List.of(text.mapping().source(), text.mapping().target());
            concerned.putAll(text.mapping().target().equals(self) ? Tau.NEVER : text.from(), ends);
            concerned.putAll(text.fate() == Fate.KEPT ? text.until() : Tau.NEVER, ends);
        }
        boolean allCanTell = layers.delivery().links.stream().allMatch(link -> link.isClosed || canTell(link));
        Tau told = layers.delivery().links.stream()
                .filter(link -> !link.isClosed || !allCanTell)
                .map(link -> lastInUse(link, concerned))
                .reduce(Tau::max)
                .orElse(Tau.NEVER);
        Tau missed = concerned.keySet().stream().filter(told::isBefore).reduce(Tau.NEVER, Tau::min);
        if (!missed.equals(Tau.NEVER) && hasLoggedAfter(missed, layers)) {
            Tau start = Edition.stampAfter(layers.meta().clock);
            layers.meta().clock = start.clock();
            Tau stamp = clock.forEdition();
            layers.batch()
                    .put(
                            Space.LOG.key().tau(stamp),
                            SetAside.entry(List.of(Change.lateStart(plan, missed, start)), stamp));
        }
    }

    private static boolean canTell(Link link) {
        return !link.lastEditionTold().equals(Tau.NEVER);
    }

    /** A neighbour that cannot tell may have had each edition whose mappings concern it. The others have sent it nothing. */
    private static Tau lastInUse(Link link, SetMultimap<Tau, String> concerned) {
        return canTell(link)
                ? link.lastEditionTold()
                : concerned.keySet().stream()
                        .filter(edition -> !edition.equals(Tau.NEVER) && concerned.containsEntry(edition, link.name()))
                        .reduce(Tau.NONE, Tau::max);
    }

    private static boolean hasLoggedAfter(Tau stamp, Layers layers) {
        List<byte[]> first = new ArrayList<>(1);
        layers.batch().scan(Space.LOG.key(), Space.LOG.key().tau(stamp), (key, _) -> !first.add(key));
        return !first.isEmpty();
    }
}
