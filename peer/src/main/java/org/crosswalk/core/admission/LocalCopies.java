package org.crosswalk.core.admission;

import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** A mapping within the peer copies a course when its first exam comes. If that is held and another exam shows the course, the copy shows too. */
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
                && event.feed() == 1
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
                .flatMap(copy -> rows.originalOf(row, copy).stream())
                .flatMap(original -> Stream.concat(Stream.of(original), originals(original)));
    }

    /** Whether all that its transaction has done to the original shows by other matches. */
    boolean showsAnyway(Row row, Event copy) {
        if (!isHeldCopy(copy) || !(rows.originalOf(row, copy).orElse(null) instanceof Row original)) {
            return false;
        }
        rows.reach(original, copy.txn);
        List<Event> causes = original.events.stream()
                .filter(event -> event.txn.equals(copy.txn) && visibility.hasHadItsTurn(event))
                .toList();
        return !causes.isEmpty()
                && causes.stream().allMatch(cause -> isRepeated(original, cause) || showsAnyway(original, cause));
    }

    private boolean isRepeated(Row row, Event event) {
        return event.counted
                && event.kind == State.START
                && visibility.state(row).statementOf(event.source) != null;
    }
}
