package org.crosswalk.core.edit;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.World;
import org.crosswalk.core.replay.Change;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * Refuses to undo a transaction that has passed a number from one row to another, where the two could meet under it and one be lost: a relay keeps an
 * undone number until home has answered. That takes a circle of peers, and either a number that had been corrected or a home beyond a relay.
 */
final class PassedNumbers {
    private final Plan plan;
    private final World world;
    private final Tau target;
    private final Map<Rel, PeerCircles> circlesByTable = new HashMap<>();

    PassedNumbers(Plan plan, World world, Tau target) {
        this.plan = plan;
        this.world = world;
        this.target = target;
    }

    void requireNone(List<Change> undone) {
        Tables before = new Tables(plan, world.before(target));
        Tables after = new Tables(plan, world.before(target.inRound(Tau.ROUNDS)));
        Map<List<Object>, Image> formerOwners = new HashMap<>();
        List<Change> numbered =
                undone.stream().filter(change -> hasNumbers(change.rel)).toList();
        numbered.forEach(change -> rowOf(change, before).ifPresent(row -> formerOwners.put(number(row), row)));
        for (Change change : numbered) {
            if (rowOf(change, before).orElse(null) instanceof Image was
                    && rowOf(change, after).orElse(null) instanceof Image taker
                    && !number(taker).equals(number(was))
                    && formerOwners.get(number(taker)) instanceof Image giver) {
                Rel rel = change.rel;
                Editor.require(
                        !mayMeet(giver, was),
                        "cannot_undo",
                        () ->
                                "%s has passed from one row to another, and another peer could take the two for one; enter the former values again, each in a transaction of its own"
                                        .formatted(rel.table.describe(Ints.asList(name(rel)), taker.at(name(rel)))));
            }
        }
    }

    /** Both are as they were before. */
    private boolean mayMeet(Image giver, Image taker) {
        boolean isCorrected = hasCorrectedNumber(giver) || hasCorrectedNumber(taker);
        int home = taker.life().birth().origin();
        if (!isCorrected && home == plan.self) {
            return false;
        }
        PeerCircles circles = circlesByTable.computeIfAbsent(taker.rel(), rel -> new PeerCircles(plan, rel));
        return circles.exist() && (isCorrected || circles.needARelayTo(home));
    }

    /** Whether its rows stay themselves under a new name, and take none of that from a parent. */
    private static boolean hasNumbers(Rel rel) {
        return (rel.isParent || rel.naming() != null)
                && Arrays.stream(name(rel)).noneMatch(column -> rel.isReference[column]);
    }

    private static Optional<Image> rowOf(Change change, Tables tables) {
        return tables.liveKeysOf(change.rel, change.row, change.body.birth())
                .flatMap(key -> Stream.ofNullable(tables.row(change.rel, key)))
                .findFirst();
    }

    private static int[] name(Rel rel) {
        return rel.naming() instanceof int[] naming ? naming : rel.key;
    }

    private static List<Object> number(Image row) {
        List<Value> values = row.at(name(row.rel()));
        return List.of(row.rel(), values);
    }

    /** Once its home has given it a new id, a row only needs that correction. */
    private static boolean hasCorrectedNumber(Image row) {
        int home = row.life().birth().origin();
        return Arrays.stream(name(row.rel()))
                .mapToObj(row::winner)
                .anyMatch(cell -> cell.isCorrection()
                        || cell.author().origin() != home
                        || cell.needs().stream().anyMatch(edit -> edit.origin() != home));
    }
}
