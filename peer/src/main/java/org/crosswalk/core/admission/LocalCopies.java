package org.crosswalk.core.admission;

import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Premise;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * A mapping within the peer copies a course, or joins it, when its first exam comes. If that is held and another exam shows the course, the
 * <i>copy</i> that was made of it shows too. Its <i>originals</i> are the rows of its match.
 */
public record LocalCopies(Plan plan, Rows rows, Visibility visibility) {
    /** Lists a row under its originals. The index of births serves for that, since whoever reads it tests what it finds. */
    public void index(Row row) {
        if (row.rel.isWrittenHere && visibility.hasHolds()) {
            originals(row).forEach(original -> rows.index(row, row.rel.byBirth, entry(original)));
        }
    }

    /** At least the rows whose held copies depend on this one. */
    public List<Row> of(Row original) {
        return plan.tables.stream()
                .filter(rel -> rel.isWrittenHere)
                .flatMap(rel -> rows.find(rel.byBirth, entry(original), null, Integer.MAX_VALUE).stream())
                .toList();
    }

    private static List<Value> entry(Row original) {
        return List.of(new Value.Int(original.id.hash()));
    }

    boolean isHeldCopy(Event event) {
        return plan.hasLocalMappings
                && event.isFromOwnRules()
                && event.kind == State.START
                && !event.counted
                && !event.body.homes().isEmpty()
                && visibility.isHeld(event)
                && visibility.hasHadItsTurn(event)
                && !event.body.needs(Tau.NONE).any(visibility::isHeld);
    }

    /** The rows that decide whether a row's held copies show. */
    public Stream<Row> originals(Row row) {
        return row.events.stream().filter(this::isHeldCopy).toList().stream()
                .flatMap(copy -> originals(row, copy).stream())
                .flatMap(original -> Stream.concat(Stream.of(original), originals(original)));
    }

    private List<Row> originals(Row row, Event copy) {
        return rows.originalOf(row, copy).stream()
                .flatMap(anchor -> new Premise(anchor.rel, anchor.key)
                        .withJoined(plan, rows.present(), copy.tau.txn(), row.rel).stream())
                .map(premise -> rows.get(premise.rel(), premise.key()))
                .toList();
    }

    /** Whether all that its transaction has done to the originals shows by other matches. */
    boolean showsAnyway(Row row, Event copy) {
        if (!isHeldCopy(copy)) {
            return false;
        }
        boolean hasCause = false;
        for (Row original : originals(row, copy)) {
            rows.reach(original, copy.txn);
            for (Event cause : List.copyOf(original.events)) {
                if (cause.txn.equals(copy.txn) && visibility.hasHadItsTurn(cause)) {
                    if (!isRepeated(original, cause) && !showsAnyway(original, cause)) {
                        return false;
                    }
                    hasCause = true;
                }
            }
        }
        return hasCause;
    }

    private boolean isRepeated(Row row, Event event) {
        return event.counted
                && event.kind == State.START
                && visibility.state(row).statementOf(event.source) != null;
    }
}
