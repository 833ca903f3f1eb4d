package org.crosswalk.core.admission.waiting;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;

/** What must show together of one message of a repair, which carries parts of many transactions. */
final class RepairTies {
    private final Map<Key, Set<PendingWrite>> writersByRow = new HashMap<>();
    private final Set<Key> rewrittenRows = new LinkedHashSet<>();
    private final Set<Tau> rests = new HashSet<>();

    void note(Row row, Change change, PendingWrite write) {
        if (change.kind != Change.COUNT) {
            writersByRow.computeIfAbsent(row.id, _ -> new LinkedHashSet<>()).add(write);
            if (change.count < 0) {
                rewrittenRows.add(row.id);
            }
        }
    }

    void restsOn(Collection<Tau> waves) {
        rests.addAll(waves);
    }

    void tie(
            PendingWrite repair,
            Collection<PendingWrite> parts,
            Predicate<Tau> isOpen,
            Collection<Tau> openRepairs,
            Function<Tau, PendingWrite> writeOf) {
        // Half of a row's rewritten timeline is one that it never had.
        for (Key row : rewrittenRows) {
            Set<PendingWrite> writers = writersByRow.getOrDefault(row, Set.of());
            writers.forEach(writer -> join(writers.iterator().next(), writer));
        }
        for (PendingWrite part : parts) {
            // One edit can come in several of its messages, as the two rows of a renamed key do. The first would excuse
            // the rest.
            need(part, repair);
            // A repair that rests on something may yet take back what it has said.
            if (!rests.isEmpty() && !isOpen.test(part.wave())) {
                need(repair, part);
            }
        }
        // Where the repairs of peers that recover together meet, either may take back what the other has said.
        if (rests.contains(repair.wave())) {
            openRepairs.forEach(other -> join(repair, writeOf.apply(other)));
        }
    }

    private static void join(PendingWrite one, PendingWrite other) {
        need(one, other);
        need(other, one);
    }

    private static void need(PendingWrite write, PendingWrite needed) {
        if (!write.wave().equals(needed.wave())) {
            write.needs().add(needed.wave());
        }
    }
}
