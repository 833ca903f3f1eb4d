package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** Shows an own row under the key that a correction has given it. */
final class CorrectedKey {
    private final Speaker speaker;
    private final Plan plan;
    private final Rel rel;
    private final List<Value> key;

    CorrectedKey(Speaker speaker) {
        this.speaker = speaker;
        plan = speaker.plan;
        rel = speaker.rel;
        key = speaker.key;
    }

    /** The row stays stored under the key that it was given, and supports one under the corrected key with all its values. */
    void speak(Life life) {
        Image row = Merge.of(rel, key, life);
        Claim own = life.statements.stream()
                .filter(Statement::isOwn)
                .findFirst()
                .orElseThrow()
                .claim();
        Cell[] cells = new Cell[rel.width];
        List<Value> corrected = new ArrayList<>(key);
        for (int c = 0; c < cells.length; c++) {
            if (rel.keyPlace[c] < 0) {
                cells[c] = Cell.chain(row.cells().get(c));
            } else if (Merge.cell(rel, row.parts(), List.of(), c).stream()
                            .filter(cell -> rel.trust.beatsInsert(cell, own.support()))
                            .findFirst()
                            .orElse(null)
                    instanceof Cell cell) {
                cells[c] = cell;
                corrected.set(rel.keyPlace[c], cell.value());
            }
        }
        Claim claim = new Claim(
                life.birth,
                own.support(),
                List.of(new Home(rel.id, life.birth, key, true)),
                own.latest(),
                0,
                0,
                Tau.NONE,
                cells);
        speaker.give(new Given(
                plan.self,
                Plan.SCOUT,
                List.copyOf(corrected),
                List.of(new Value.Int(rel.index), Value.NULL),
                0,
                speaker.source(life.birth.hash()),
                claim));
    }
}
