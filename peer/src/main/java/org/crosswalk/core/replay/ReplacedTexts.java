package org.crosswalk.core.replay;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Mark;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.store.LongTexts;
import org.crosswalk.core.store.StoredText;
import org.crosswalk.model.value.Content;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of a row's long texts are of its past, for mappings and for readers. Its record has those apart, so that a row weighs what
 * it shows, and not what it has ever had.
 */
final class ReplacedTexts implements Predicate<Content> {
    private final Row row;
    private final Rows.Hiding hiding;

    /** Most rows have no long text, and never need these. */
    private @Nullable Set<Content> current;

    private boolean hasFoundAnyInHeap;

    ReplacedTexts(Row row, Rows.Hiding hiding) {
        this.row = row;
        this.hiding = hiding;
    }

    @Override
    public boolean test(Content text) {
        if (current == null) {
            current = current();
        }
        boolean isReplaced = !current.contains(text);
        hasFoundAnyInHeap |= isReplaced && !(text instanceof StoredText);
        return isReplaced;
    }

    /** Whether the row in hand has texts that its record no longer has. */
    boolean hasFoundAnyInHeap() {
        return hasFoundAnyInHeap;
    }

    private Set<Content> current() {
        Set<Content> texts = new HashSet<>();
        add(row.state(), texts);
        if (row.shownBase != row.base) {
            add(row.shownBase, texts);
        }
        List<Event> undecided = row.events.stream()
                .dropWhile(event -> event.stands() && hiding.shows(event))
                .toList();
        if (!undecided.isEmpty()) {
            add(row.stateAt(undecided.getFirst().tau.previous()), texts);
        }
        for (Event event : undecided) {
            for (Cell cell : event.body.cells()) {
                add(cell, texts);
            }
        }
        return texts;
    }

    /** A state keeps every own update, for an undo, and the own insert beneath them. */
    private static void add(State state, Set<Content> texts) {
        Map<List<Object>, Cell> lastUpdates = new HashMap<>();
        for (Mark mark : state.marks()) {
            lastUpdates.put(List.of(mark.birth(), mark.column()), mark.cell());
        }
        lastUpdates.values().forEach(cell -> add(cell, texts));
        for (Statement input : state.inputs()) {
            for (int column = 0; column < input.claim().cells().length; column++) {
                if (!input.isOwn()
                        || !lastUpdates.containsKey(List.of(input.claim().birth(), column))) {
                    add(input.claim().cell(column), texts);
                }
            }
        }
    }

    private static void add(@Nullable Cell chain, Set<Content> texts) {
        for (Cell cell = chain; cell != null; cell = cell.next()) {
            if (LongTexts.isLong(cell.content())) {
                texts.add(cell.content());
            }
        }
    }
}
