package org.crosswalk.lab.shapes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.crosswalk.lab.shapes.Entity.Kind;
import org.crosswalk.lab.shapes.Entity.Reference;
import org.crosswalk.lab.shapes.Move.Commit;
import org.crosswalk.lab.shapes.Register.Entry;
import org.crosswalk.lab.shapes.Register.Row;
import org.jspecify.annotations.Nullable;

/**
 * What a site's move does to the {@link Register}. The answer is empty if the move cannot be typed there, if it may rightly be held
 * somewhere, or if it would give one row different fates at different sites, which a plain database cannot say.
 */
final class Contract {
    private final Consortium consortium;
    private final Register register;
    private final int commit;
    private final String site;

    private Contract(Register register, Commit commit) {
        this.consortium = register.consortium;
        this.register = register;
        this.commit = commit.number();
        this.site = commit.site();
    }

    /** The register after each of a commit's moves, none of which is an undo. */
    static Optional<List<Register>> steps(Register before, Commit commit) {
        List<Register> steps = new ArrayList<>();
        for (Move move : commit.moves()) {
            Optional<Register> next = new Contract(steps.isEmpty() ? before : steps.getLast(), commit)
                    .after(move)
                    .filter(Contract::needsNoHold);
            if (next.isEmpty()) {
                return Optional.empty();
            }
            steps.add(next.get());
        }
        return Optional.of(steps);
    }

    /** Promise 3 holds the end of a parent that has children, and one of two rows that claim one name. */
    static boolean needsNoHold(Register register) {
        return register.rows().stream().allMatch(row -> register.shows(row.origin(), row.number()))
                && register.rows().stream().map(register::name).distinct().count()
                        == register.rows().size()
                && register.consortium.sites.stream()
                        .allMatch(site ->
                                register.shownAt(site).stream().allMatch(row -> hasParents(register, site, row)));
    }

    private static boolean hasParents(Register register, String site, Row row) {
        return row.parents().values().stream().allMatch(parent -> register.shows(site, parent))
                && row.entity().references(Kind.OPTIONAL).stream()
                        .map(link -> register.value(site, row, link.role()))
                        .allMatch(parent -> parent == null || register.shows(site, parent));
    }

    private Optional<Register> after(Move move) {
        if (!consortium.sites.contains(site)) {
            return Optional.empty();
        }
        return switch (move) {
            case Move.Insert insert -> inserted(insert);
            case Move.Set set -> edited(set.row()).flatMap(row -> withValue(row, set));
            case Move.Rename(int number, String code) ->
                edited(number)
                        .filter(row -> row.entity().hasCode() && mayChangeKey(row))
                        .map(row -> register.with(new Row(number, row.entity(), row.origin(), code, row.parents())));
            case Move.Reparent change -> edited(change.row()).flatMap(row -> moved(row, change));
            case Move.Delete(int number) -> edited(number).flatMap(this::deleted);
            case Move.Undo _ -> Optional.empty();
        };
    }

    /** A site without a table for a row has nowhere to type its edit. */
    private Optional<Row> edited(int number) {
        return register.shows(site, number)
                ? Optional.of(register.row(number))
                        .filter(row -> form(row.entity()) != Form.FLAT && goesAllItsWays(row))
                : Optional.empty();
    }

    /** An edit of a gathered parent takes only the roads that one of its children does. */
    private boolean goesAllItsWays(Row row) {
        Set<String> reached = consortium.reachedFrom(site, road -> register.carries(road, row));
        return consortium.sites.stream()
                .filter(other -> register.shows(other, row.number()))
                .allMatch(other ->
                        reached.contains(other) || !consortium.reaches(site, other, row.entity(), Entity.CODE));
    }

    private Optional<Register> inserted(Move.Insert insert) {
        if (!consortium.hasEntity(insert.entity())) {
            return Optional.empty();
        }
        Entity entity = consortium.entity(insert.entity());
        Row row = new Row(insert.row(), entity, site, entity.hasCode() ? insert.code() : "", insert.parents());
        if (form(entity) == Form.FLAT
                || form(entity) == Form.NONE
                || entity.parents().size() != insert.parents().size()
                || !entity.parents().stream()
                        .allMatch(each -> mayReferTo(each, insert.parents().get(each.role())))
                || (entity.is(Entity.VISIT) && !isHomeOf(row))
                // A mapping of grades alone would make half a row of it.
                || !consortium.sites.stream()
                        .allMatch(other -> consortium.reaches(site, other, entity, Entity.CODE)
                                || !consortium.reaches(site, other, entity, Entity.VALUE))) {
            return Optional.empty();
        }
        Register next = register.with(row);
        for (String column : entity.columns()) {
            int value = column.equals(Entity.STATUS)
                    ? 1
                    : row.number() + entity.columns().indexOf(column);
            next = next.with(new Entry(commit, site, row.number(), column, value));
        }
        return Optional.of(
                form(entity) == Form.ID
                        ? next.with(new Entry(commit, site, row.number(), Entity.ID, row.number()))
                        : next);
    }

    private boolean isHomeOf(Row visit) {
        return register.parent(visit, visit.entity().parents().getFirst())
                        .origin()
                        .equals(site)
                && consortium.roads.contains(new Consortium.Road(site, visit.code(), true));
    }

    private boolean mayReferTo(Reference reference, @Nullable Integer parent) {
        return parent != null
                && register.shows(site, parent)
                && register.row(parent).entity().is(reference.parent())
                && (form(register.row(parent).entity()) != Form.FLAT || mayRepeat(register.row(parent)));
    }

    /** A flat child types its parents' values again, which would replace a correction that its site has not heard of. */
    private boolean mayRepeat(Row parent) {
        return consortium.has(Feature.FLAT_ENTRIES)
                && register.withAncestors(parent)
                        .allMatch(row ->
                                register.entries(row.number(), Entity.VALUE).size() == 1);
    }

    private Optional<Register> withValue(Row row, Move.Set set) {
        Entity entity = row.entity();
        String column = set.column();
        Optional<Reference> link = entity.references(Kind.OPTIONAL).stream()
                .filter(each -> each.role().equals(column))
                .findAny();
        boolean canBeTyped = switch (column) {
            case Entity.ID -> form(entity) == Form.ID && !row.origin().equals(site);
            case Entity.NOTE -> form(entity).hasTable();
            default ->
                link.map(each -> set.value() == null || (set.value() != row.number() && mayReferTo(each, set.value())))
                        .orElse(entity.columns().contains(column) && !isRepeatedByAnEntry(row));
        };
        boolean isSettled = set.value() != null
                || (entity.allowsNull(column)
                        && register.values(site, row, column).stream()
                                .allMatch(seen -> isAcceptedBy(seen.site(), entity, column)));
        return canBeTyped && isSettled && !Objects.equals(set.value(), register.value(site, row, column))
                ? Optional.of(register.with(new Entry(commit, site, row.number(), column, set.value())))
                : Optional.empty();
    }

    /** A flat site has then typed the parent's values a second time, so the cell has two authors. */
    private boolean isRepeatedByAnEntry(Row parent) {
        return register.withDescendants(parent).stream()
                .anyMatch(child -> consortium.form(child.origin(), parent.entity()) == Form.FLAT);
    }

    private Optional<Register> moved(Row row, Move.Reparent change) {
        boolean canBeTyped = row.entity().parents().stream()
                .anyMatch(each -> each.role().equals(change.role())
                        && mayReferTo(each, change.parent())
                        && form(register.row(change.parent()).entity()) != Form.FLAT);
        if (!canBeTyped || !mayChangeKey(row) || row.parents().containsValue(change.parent())) {
            return Optional.empty();
        }
        Map<String, Integer> parents = new HashMap<>(row.parents());
        parents.put(change.role(), change.parent());
        return Optional.of(register.with(new Row(row.number(), row.entity(), row.origin(), row.code(), parents)))
                .filter(next -> next.shows(site, row.number()));
    }

    /** A new key that does not get to the row's origin is refused, or is the host's own business. */
    private boolean mayChangeKey(Row row) {
        return !row.entity().is(Entity.VISIT)
                && !row.entity().isSitting()
                && consortium.reaches(site, row.origin(), row.entity(), Entity.CODE);
    }

    /** A parent that is only made from its children goes when they do, and its delete is not theirs to carry. */
    private Optional<Register> deleted(Row row) {
        List<Row> gone = register.withDescendants(row);
        boolean takesAll = gone.stream()
                .allMatch(each -> register.shows(site, each.number())
                        && isAcceptedBy(each.origin(), each.entity(), Entity.CODE)
                        && (each.origin().equals(site)
                                || consortium.roads.stream()
                                        .noneMatch(road -> consortium.isGathered(road, each.entity()))));
        Optional<Register> next = takesAll ? Optional.of(register) : Optional.empty();
        for (Row child : register.shownAt(site)) {
            for (Reference link : child.entity().references(Kind.OPTIONAL)) {
                if (Objects.equals(register.value(site, child, link.role()), row.number())) {
                    Move.Set clearing = new Move.Set(child.number(), link.role(), null);
                    next = next.flatMap(
                            now -> new Contract(now, new Commit(commit, site, List.of())).withValue(child, clearing));
                }
            }
        }
        return next.map(now -> now.without(gone));
    }

    /** Otherwise a delete or a NULL only hides. A peer accepts those of other peers, and not those of its own copies. */
    private boolean isAcceptedBy(String author, Entity entity, String column) {
        return author.equals(site)
                || (consortium.has(Feature.ACCEPTS)
                        && !consortium.peer(author).equals(consortium.peer(site))
                        && consortium.reaches(site, author, entity, column));
    }

    private Form form(Entity entity) {
        return consortium.form(site, entity);
    }
}
