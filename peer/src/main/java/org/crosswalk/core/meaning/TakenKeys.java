package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.crosswalk.model.value.Value;

/** A peer has entered two parents as two. So one of them stays under its key for as long as another peer's correction would make it one with the other. */
final class TakenKeys {
    private TakenKeys() {}

    static boolean mayBeIn(Rel rel, State item) {
        return rel.isParent && rel.naming == null && item.wasRenamed;
    }

    static void speak(Speaker speaker) {
        Rel rel = speaker.rel;
        State item = speaker.tables.world.sibling(rel, speaker.key);
        for (Life life : mayBeIn(rel, item) ? Lives.asWritten(item, rel) : List.<Life>of()) {
            Map<Integer, Value> corrected = isStoredHere(life) ? CorrectedKey.of(rel, life) : Map.of();
            List<Value> key = new ArrayList<>(speaker.key);
            corrected.forEach((column, value) -> key.set(rel.keyPlace[column], value));
            if (!corrected.isEmpty() && isTaken(speaker.tables.world.state(rel, List.copyOf(key)), rel, life)) {
                Cell[] cells = new Cell[rel.width];
                for (int column : corrected.keySet()) {
                    cells[column] = life.statements
                            .getFirst()
                            .claim()
                            .support()
                            .asKey(speaker.key, rel.keyPlace[column])
                            .replaced();
                }
                speaker.give(new Given(
                        speaker.plan.self,
                        Plan.SCOUT,
                        speaker.key,
                        List.of(new Value.Int(rel.index), Value.NULL),
                        0,
                        speaker.source(~life.birth.next().hash()),
                        Claim.patch(life.birth, Claim.FOLLOWS, cells)));
            }
        }
    }

    private static boolean isStoredHere(Life life) {
        return life.statements.stream().anyMatch(support -> support.isOwn() && !support.isOwnUnderACorrectedKey());
    }

    /** A row that is itself to leave does not count, or no swap could begin. */
    private static boolean isTaken(State target, Rel rel, Life mover) {
        return Lives.asWritten(target, rel).stream()
                .anyMatch(other -> isStoredHere(other)
                        && !other.births.has(mover.birth)
                        && CorrectedKey.of(rel, other).isEmpty());
    }
}
