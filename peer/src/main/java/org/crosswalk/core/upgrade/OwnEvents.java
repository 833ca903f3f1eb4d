package org.crosswalk.core.upgrade;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;

/** The events that the pages so far have been translated to, less those that were undone. Later pages refer to them. */
final class OwnEvents {
    record Item(Rel rel, List<Value> key) {}

    /** If its body has no birth, its row is found on replay, among those that were born by {@code seen}. */
    record Event(Tau stamp, int kind, Claim body, Tau seen) {}

    private final Map<Item, List<Event>> events = new HashMap<>();
    private final Map<Long, Tau> birthsByOldName = new HashMap<>();

    void add(Item item, Event event) {
        events.computeIfAbsent(item, _ -> new ArrayList<>(2)).add(event);
    }

    void name(long oldName, Tau birth) {
        birthsByOldName.put(oldName, birth);
    }

    /** Takes out what a transaction did to an item. */
    List<Event> remove(Item item, Tau stamp) {
        List<Event> undone =
                of(item).stream().filter(event -> event.stamp.equals(stamp)).toList();
        if (!undone.isEmpty()) {
            of(item).removeAll(undone);
        }
        return undone;
    }

    /** That of the own row which an entry is aimed at, or none. */
    Tau birth(Item item, OldEntry entry) {
        if (!entry.namesRow()) {
            return birth(item);
        }
        Tau named = birthsByOldName.getOrDefault(entry.row(), Tau.NONE);
        return of(item).stream()
                        .anyMatch(event ->
                                event.kind == State.START && event.body.birth().equals(named))
                ? named
                : Tau.NONE;
    }

    /** That of the own row which has the key now, or none. */
    Tau birth(Item item) {
        return of(item).reversed().stream()
                .filter(event -> event.kind != State.EDIT)
                .findFirst()
                .filter(event -> event.kind == State.START)
                .map(event -> event.body.birth())
                .orElse(Tau.NONE);
    }

    Optional<Event> lastEdit(Item item, int column) {
        return of(item).reversed().stream()
                .filter(event -> event.kind == State.EDIT && event.body.cell(column) != null)
                .findFirst();
    }

    private List<Event> of(Item item) {
        return events.getOrDefault(item, List.of());
    }
}
