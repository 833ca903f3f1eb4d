package org.crosswalk.core.edit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.admission.holds.Constraints;
import org.crosswalk.core.admission.holds.Constraints.Columns;
import org.crosswalk.core.admission.holds.Constraints.Reference;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.PartedEntries;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.request.Expectations;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Phrase;
import org.crosswalk.model.api.Phrase.Quote;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The rows that a transaction has looked at, found by their keys and references. A row that shows gets a draft when it is first found. */
final class Drafts {
    /** So many rows are asked for their parent. */
    private static final int SIBLINGS = 8;

    private record Place(long columns, List<Value> values) {}

    private final List<Draft> drafts = new ArrayList<>();

    private final Set<Row> drafted = new HashSet<>();

    private final Set<Place> searched = new HashSet<>();

    /** The drafts that have, or have had, these values. */
    private final Map<Place, Set<Draft>> places = new HashMap<>();

    private final Constraints constraints;
    private final Tables shown;

    private final Rows rows;

    Drafts(Rows rows, Constraints constraints, Tables shown) {
        this.rows = rows;
        this.constraints = constraints;
        this.shown = shown;
    }

    /** In the order in which they were first touched. */
    List<Draft> all() {
        return List.copyOf(drafts);
    }

    int size() {
        return drafts.size();
    }

    /** The row with this key that a cascade has deleted, or null. */
    @Nullable
    Draft deletedByAction(Columns key, List<Value> values) {
        return places.getOrDefault(new Place(key.id(), values), Set.of()).stream()
                .filter(gone -> gone.isDeletedByAction)
                .findFirst()
                .orElse(null);
    }

    List<Draft> find(Columns by, Value @Nullable [] values) {
        if (values == null) {
            return List.of();
        }
        Place place = new Place(by.id(), List.of(values));
        for (Row row : searched.add(place) ? constraints.having(by, values, Integer.MAX_VALUE) : List.<Row>of()) {
            if (drafted.add(row)) {
                open(requireNonNull(shown.row(row.rel, row.key)));
            }
        }
        List<Draft> found = new ArrayList<>(places.getOrDefault(place, Set.of()));
        found.removeIf(draft -> draft.isDeleted || !Arrays.equals(by.of(draft.values), values));
        return found;
    }

    /** The rows from before the transaction that have these values now. It opens no draft. */
    Stream<Image> findShown(Columns by, Value @Nullable [] values) {
        if (values == null) {
            return Stream.empty();
        }
        return places.containsKey(new Place(by.id(), List.of(values)))
                ? find(by, values).stream().flatMap(draft -> Stream.ofNullable(draft.base))
                : constraints.having(by, values, 1).stream().map(row -> requireNonNull(shown.row(row.rel, row.key)));
    }

    /** By column: the births of the row that a reference leads to. */
    Stamps[] parentsOf(Draft child) {
        Stamps[] parents = new Stamps[child.rel.width + 1];
        Arrays.fill(parents, Stamps.NONE);
        parents[child.rel.width] = child.base == null ? parentOfSiblings(child) : Stamps.NONE;
        for (Reference reference : constraints.of(child.rel).parents()) {
            Stamps births = canFollow(reference)
                    ? birthsOf(reference.parent(), reference.child().of(child.values))
                    : Stamps.NONE;
            Arrays.stream(reference.child().columns())
                    .forEach(column -> parents[column] = parents[column].with(births));
        }
        return parents;
    }

    /** A peer without a table of students knows one only by the copies of her other exams. This is the parent that those name, if the key begins with hers. */
    Stamps parentOfSiblings(Draft child) {
        Rel rel = child.rel;
        int first = rel.key[0];
        if (rel.key.length == 1 || rel.isReference[first] || !rel.canBeRekeyed()) {
            return Stamps.NONE;
        }
        return rows.find(new Access(rel, new int[] {first}, -1), List.of(child.values[first]), null, SIBLINGS).stream()
                .flatMap(sibling -> Stream.ofNullable(shown.row(rel, sibling.key)))
                .map(sibling -> sibling.winner(first).parent())
                .filter(parent -> parent.size() > 0)
                .findFirst()
                .orElse(Stamps.NONE);
    }

    /** A new number takes the child along, or the child goes by an id. Any other child is moved only by a cascade that comes back from elsewhere. */
    static boolean canFollow(Reference reference) {
        return reference.declared().onUpdate() == Table.Action.CASCADE
                || (reference.parent().access().isKey()
                        && !reference.parent().rel().table.uniques().isEmpty());
    }

    private Stamps birthsOf(Columns by, Value @Nullable [] values) {
        if (values != null && places.containsKey(new Place(by.id(), List.of(values)))) {
            for (Draft parent : find(by, values)) {
                if (parent.birth.isSome()) {
                    return Stamps.of(parent.birth);
                }
            }
        }
        return findShown(by, values)
                .map(new PartedEntries(shown)::birthsToNote)
                .findFirst()
                .orElse(Stamps.NONE);
    }

    Draft open(Image base) {
        Draft draft = add(base.rel(), base.values().clone());
        draft.base = base;
        for (int c = 0; c < draft.spelled.length; c++) {
            int place = base.rel().keyPlace[c];
            if (!base.winner(c).value().isReal()
                    && (place < 0
                            || base.witnesses().stream()
                                    .noneMatch(witness ->
                                            witness.part().key().get(place).isReal()))) {
                draft.spelled[c] = shown.binding.local(base.winner(c).value());
            }
        }
        return draft;
    }

    Draft add(Rel rel, Value[] values) {
        Draft draft = new Draft(rel, values);
        drafts.add(draft);
        set(draft, values);
        return draft;
    }

    void set(Draft draft, Value[] values) {
        draft.values = values;
        for (Columns columns : constraints.of(draft.rel).all()) {
            if (columns.of(values) instanceof Value[] some) {
                places.computeIfAbsent(new Place(columns.id(), List.of(some)), _ -> new LinkedHashSet<>(2))
                        .add(draft);
            }
        }
    }

    /** Without ON UPDATE CASCADE, a transaction that renumbers a parent updates its children itself. That moves none of them to another parent. */
    void noteTypedCascades(Draft child) {
        if (child.isDeleted || !(child.base instanceof Image base) || base.own() != null) {
            return;
        }
        for (Reference reference : constraints.of(child.rel).parents()) {
            int[] columns = reference.child().columns();
            if (Arrays.stream(columns).anyMatch(child.chosen::get)
                    && find(reference.parent(), reference.child().of(child.values)).stream()
                            .anyMatch(parent -> parent.base != null
                                    && !parent.isTakenOver()
                                    && Arrays.equals(
                                            reference.parent().of(parent.base.values()),
                                            reference.child().of(base.values()))
                                    && reference.parent().differ(parent.base.values(), parent.values))) {
                Arrays.stream(columns).filter(child.typed::get).forEach(child.cascaded::set);
                Arrays.stream(columns).forEach(child.chosen::clear);
            }
        }
    }

    /** Whether another database has said where this reference leads once its own cascades have run. */
    static boolean isStated(Draft child, Table.ForeignKey reference) {
        return child.isRecognised && child.seen != null && child.seen.keySet().containsAll(reference.columns());
    }

    /** A reference that ends as it was may lead to a row that has got its parent's number. It is then written anew, or it would follow the former one. */
    void noteOtherParents(Draft child) {
        if (child.isDeleted || !(child.base instanceof Image base)) {
            return;
        }
        for (Reference reference : constraints.of(child.rel).parents()) {
            int[] columns = reference.child().columns();
            Cell written = base.winner(columns[0]);
            if ((child.isNamed || isStated(child, reference.declared()))
                    && written.namesItsParent()
                    && child.rel.followsByItself(columns[0])
                    && !reference.child().differ(base.values(), child.values)
                    && reference.child().of(child.values) instanceof Value[] values
                    && places.containsKey(new Place(reference.parent().id(), List.of(values)))
                    && find(reference.parent(), values).stream()
                            .anyMatch(parent -> parent.base == null
                                    || (reference.parent().differ(parent.base.values(), parent.values)
                                            && !parent.base.isParentOf(written)))) {
                for (int column : columns) {
                    child.chosen.set(column);
                    child.cascaded.clear(column);
                    (child.rel.keyPlace[column] < 0 ? child.typed : child.pinned).set(column);
                }
            }
        }
    }

    /** A campus that has refused a row could not update it. So one that a cascade has changed is entered anew, as under a new key. */
    void reenterRefused(Predicate<Tau> isRefused) {
        for (Draft old : all()) {
            if (!old.isDeleted
                    && !old.cascaded.isEmpty()
                    && !old.isMoved()
                    && old.base instanceof Image base
                    && base.own() != null
                    && base.witnesses().stream()
                            .allMatch(witness ->
                                    isRefused.test(witness.claim().root().txn()))) {
                old.isEnteredAnew = true;
            }
        }
    }

    /** No action may have reached a row that its author did not know of. */
    void requireExpected(List<Edit.Expect> expects) {
        Set<List<Object>> expected = expects.stream()
                .map(expect -> List.<Object>of(expect.table().name(), expect.key()))
                .collect(Collectors.toSet());
        for (Draft draft : drafts) {
            if (draft.isActedOn && !draft.isNamed && draft.base != null) {
                Table table = draft.rel.table;
                List<Value> key = draft.base.at(draft.rel.key);
                Editor.requireOrTell(
                        expected.contains(List.of(table.name(), key)),
                        Expectations.STALE,
                        () -> Phrase.of(
                                "%s would be changed too, but was not expected",
                                Quote.ofKey(table, key)
                                        .in(requireNonNull(draft.base).values())));
            }
        }
    }

    /** Other peers' rows refer to a parent by the name that it had, until their authors hear of its new one. They stay with it when that name goes to this row. */
    void pinChildrenOfFormerHolder(Plan plan, Draft taker) {
        Rel rel = taker.rel;
        if (taker.isDeleted || rel.naming() == null || !rel.isParent || !taker.hasTyped(rel.naming())) {
            return;
        }
        Value code = plan.codeOf(rel, EditRunner.pick(taker.spelled, rel.naming()));
        Value[] id = {shown.binding.resolve(code)};
        for (Draft holder : find(constraints.of(rel).key(), id[0].isReal() ? id : null)) {
            if (holder != taker
                    && holder.spelled[rel.key[0]].isReal()
                    && !EditRunner.pick(holder.values, rel.naming())
                            .equals(EditRunner.pick(taker.values, rel.naming()))) {
                pinChildrenThatSpell(holder, code::equals);
            }
        }
    }

    /** The same at a laptop, whose campus has made that name into an id. */
    void pinChildrenWithCopiedIds(Draft holder) {
        Rel rel = holder.rel;
        if (!holder.isDeleted
                && rel.isParent
                && holder.base instanceof Image base
                && holder.spelled[rel.key[0]].isReal()
                && constraints.of(rel).uniques().stream()
                        .anyMatch(unique -> unique.differ(base.values(), holder.values)
                                && !find(unique, unique.of(base.values())).isEmpty())) {
            pinChildrenThatSpell(holder, Unknown.NAMED::is);
        }
    }

    private void pinChildrenThatSpell(Draft parent, Predicate<Value> isItsName) {
        for (Reference reference : constraints.of(parent.rel).children()) {
            int column = reference.child().columns()[0];
            find(
                            reference.child(),
                            reference.parent().access().isKey()
                                    ? reference.parent().of(parent.values)
                                    : null)
                    .stream()
                    .filter(child -> child.base != null
                            && !child.typed.get(column)
                            && isItsName.test(child.base.winner(column).value())
                            && !(parent.base != null && parent.base.isParentOf(child.base.winner(column))))
                    .forEach(child -> pin(child, column));
        }
    }

    /**
     * The echo that has respelled an own child's reference may have corrected the rest of its key too, to the values that it has. Those are pinned as well, or
     * the child would count as moved to the key that it is stored under, and show nowhere.
     */
    private void pin(Draft child, int column) {
        child.pinned.set(column);
        Rel rel = child.rel;
        if (child.base instanceof Image base && base.own() instanceof Image.Piece own) {
            Arrays.stream(rel.key)
                    .filter(other -> base.winner(other).isCorrection()
                            && base.winner(other).value().equals(own.key().get(rel.keyPlace[other]))
                            && base.values()[other].equals(child.values[other]))
                    .forEach(child.pinned::set);
        }
    }

    /** Before a second row gets these UNIQUE values, the children of the first are told whose they are. */
    void pinChildren(Rel rel, Value[] values) {
        for (Reference reference : constraints.of(rel).children()) {
            Value[] wanted =
                    reference.parent().id() == constraints.of(rel).key().id()
                            ? null
                            : reference.parent().of(values);
            for (Draft parent : find(reference.parent(), wanted)) {
                find(reference.child(), wanted)
                        .forEach(child -> child.parents.putIfAbsent(reference.declared(), parent));
            }
        }
    }
}
