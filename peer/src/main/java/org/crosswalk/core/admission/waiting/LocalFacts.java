package org.crosswalk.core.admission.waiting;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.reach.Place;
import org.crosswalk.core.delivery.Notice;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** What this peer's own rows tell of whether a stuck change matters here. */
final class LocalFacts {
    private final Plan plan;
    private final Batch batch;
    private final Rows rows;
    private final Visibility visibility;
    private final KnownKeys keys;

    LocalFacts(Plan plan, Batch batch, Rows rows, Visibility visibility, KnownKeys keys) {
        this.plan = plan;
        this.batch = batch;
        this.rows = rows;
        this.visibility = visibility;
        this.keys = keys;
    }

    /** False if the effect can land only on a row that is here already, and none with this key's tag is here or would get news. */
    boolean hasRowFor(int key, Notice.Effect effect, Place place) {
        if (effect.repeated().isNone()) {
            return place.rivalHead() == 0 || keys.mayHaveRival(place.rivalHead(), key);
        }
        return place.isColumn()
                && keys.parent(place.table(), key) instanceof Key id
                && new Tables(plan, rows.present()).row(rows.get(id).rel, rows.get(id).key) instanceof Image parent
                && parent.winner(place.column()).age().isBefore(effect.repeated());
    }

    boolean isBoundBy(Tau txn, Value placeholder) {
        Row binding = rows.get(plan.bindings, Binding.keyOf(placeholder));
        rows.reach(binding, txn);
        return binding.events.stream().anyMatch(event -> event.tau.txn().equals(txn));
    }

    boolean isMentioned(Value placeholder) {
        return !rows.get(plan.bindings, Binding.keyOf(placeholder)).events.isEmpty()
                || Stream.concat(Stream.of(plan.byBoundValue), Visibility.placeholderIndexes(plan).stream())
                        .anyMatch(index ->
                                !rows.find(index, List.of(placeholder), null, 1).isEmpty());
    }

    /** A correction of a row that has left here may have come with the wave that ended the row. The ghost has it, whoever brought it. */
    boolean isInGhost(Tau wave, Tau birth, Place place) {
        if (birth.isNone() || !place.isColumn()) {
            return false;
        }
        Rel rel = plan.rels.get(place.table());
        List<Life> lives = rows.find(rel.byBirth, List.of(Rel.entryOfBirth(birth)), null, Integer.MAX_VALUE).stream()
                .filter(row -> visibility.state(row).live(rel) == null)
                .flatMap(row -> row.state().lives(rel).stream())
                .filter(life -> life.birth().equals(birth))
                .toList();
        return lives.stream().noneMatch(Life::isLive)
                && lives.stream()
                        .flatMap(life -> life.patches().stream())
                        .anyMatch(patch -> place.column() < patch.cells().length
                                && patch.cells()[place.column()] instanceof Cell cell
                                && cell.author().equals(wave));
    }

    /** The parents in this table of all rows that the transaction has written here. One that cannot be found is empty. */
    List<Optional<Image>> parents(Tau txn, int table) {
        Tables tables = new Tables(plan, rows.present());
        Rel parent = plan.rels.get(table);
        return Part.allOf(batch, txn).stream()
                .flatMap(Part::items)
                .map(rows::get)
                .filter(row -> refers(row.rel.index, table))
                .map(row -> tables.row(row.rel, row.key))
                .filter(Objects::nonNull)
                .flatMap(child -> child.rel().table.foreignKeys().stream()
                        .filter(key -> key.parent().equals(parent.table.name()))
                        .map(key -> Optional.of(child.at(Rel.ints(key.columns())))
                                .filter(_ -> key.parentColumns().equals(parent.table.key()))))
                .distinct()
                .map(key -> key.map(values -> tables.row(parent, values)))
                .toList();
    }

    boolean refers(int child, int parent) {
        String name = plan.rels.get(parent).table.name();
        return plan.rels.get(child).table.foreignKeys().stream()
                .anyMatch(key -> key.parent().equals(name));
    }
}
