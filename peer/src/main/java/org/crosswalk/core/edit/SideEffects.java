package org.crosswalk.core.edit;

import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Constraints;
import org.crosswalk.core.admission.holds.Constraints.Reference;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Value;

/** What a transaction's rows bring about besides what its edits and their actions have written. */
final class SideEffects {
    private final Plan plan;
    private final Constraints constraints;
    private final Visibility visibility;
    private final Tables all;
    private final EditRunner sheet;

    SideEffects(Plan plan, Constraints constraints, Visibility visibility, Tables all, EditRunner sheet) {
        this.plan = plan;
        this.constraints = constraints;
        this.visibility = visibility;
        this.all = all;
        this.sheet = sheet;
    }

    /** After the last edit. */
    Stream<RowEffect> foreseen() {
        List<Draft> drafts = sheet.drafts();
        Mergers mergers = new Mergers(plan, visibility.tables(), drafts);
        return drafts.stream()
                .flatMap(draft -> Stream.concat(
                        mergers.of(draft).stream().flatMap(met -> merger(draft, met)),
                        draft.isDeleted ? Stream.of() : Stream.concat(entry(draft), placeholderParents(draft))));
    }

    /** Once it shows. A row under a new key gets what mappings have said of one that was deleted there. */
    Stream<RowEffect> shown() {
        Tables shown = visibility.tables();
        return sheet.drafts().stream()
                .filter(draft -> !draft.isDeleted && hasNewKey(draft) && !draft.rel.isWrittenHere)
                .flatMap(draft -> Stream.ofNullable(shown.row(draft.rel, draft.key())))
                .map(row -> RowEffect.update(row.rel(), row.values(), row.values(), Set.of()));
    }

    private static boolean hasNewKey(Draft draft) {
        return draft.base == null || draft.isMoved();
    }

    /** The one of the two whose id is a placeholder gets the other's. */
    private Stream<RowEffect> merger(Draft draft, Image met) {
        Rel rel = draft.rel;
        Stream<RowEffect> end = Stream.of(RowEffect.end(rel, met.values()));
        if (draft.isDeleted || rel.naming() == null) {
            return end;
        }
        return Streams.concat(
                end,
                met.values()[rel.key[0]].isReal()
                        ? Stream.of()
                        : followers(rel, met.values(), draft.values, new HashSet<>()),
                draft.values[rel.key[0]].isReal()
                        ? Stream.of()
                        : followers(rel, draft.values, met.values(), new HashSet<>()));
    }

    private Stream<RowEffect> followers(Rel rel, Value[] before, Value[] after, Set<List<Object>> seen) {
        Stream.Builder<RowEffect> effects = Stream.builder();
        for (Reference reference : constraints.of(rel).children()) {
            if (reference.parent().differ(before, after) && reference.parent().of(before) instanceof Value[] old) {
                int[] columns = reference.child().columns();
                for (Row child : constraints.having(reference.child(), old, Integer.MAX_VALUE)) {
                    if (seen.add(List.of(child.id, reference.declared()))
                            && visibility.view(child) instanceof Value[] was) {
                        Value[] now = was.clone();
                        IntStream.range(0, columns.length)
                                .forEach(i -> now[columns[i]] =
                                        after[reference.parent().columns()[i]]);
                        effects.add(RowEffect.update(child.rel, was, now, Set.of()));
                        followers(child.rel, was, now, seen).forEach(effects);
                    }
                }
            }
        }
        return effects.build();
    }

    /** Another peer's row may be entered once more, and a new row replaces an own one that is held under its key. */
    private Stream<RowEffect> entry(Draft draft) {
        Rel rel = draft.rel;
        Stream.Builder<RowEffect> effects = Stream.builder();
        if (draft.isAdopted()) {
            effects.add(RowEffect.insert(rel, draft.values, _ -> false));
        }
        List<Value> key = EditRunner.pick(draft.spelled, rel.key);
        if (hasNewKey(draft)
                && all.row(rel, key) instanceof Image held
                && held.own() != null
                && visibility.tables().row(rel, key) == null) {
            effects.add(RowEffect.end(rel, held.values()));
        }
        return effects.build();
    }

    private Stream<RowEffect> placeholderParents(Draft draft) {
        return draft.rel.table.foreignKeys().stream().mapMulti((reference, effects) -> {
            Rel parent = plan.rel(reference.parent());
            List<Value> key =
                    reference.columns().stream().map(c -> draft.values[c]).toList();
            if (reference.columns().stream().anyMatch(draft.typed::get)
                    && key.stream().anyMatch(Unknown.SHARED::is)
                    && reference.parentColumns().equals(parent.table.key())
                    && sheet.find(parent, key) == null) {
                Value[] row = new Value[parent.width];
                Arrays.setAll(
                        row,
                        c -> parent.keyPlace[c] < 0
                                ? parent.table.columns().get(c).defaultValue()
                                : key.get(parent.keyPlace[c]));
                effects.accept(RowEffect.insert(parent, row, _ -> false));
            }
        });
    }
}
