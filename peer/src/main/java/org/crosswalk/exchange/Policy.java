package org.crosswalk.exchange;

import com.google.common.base.Suppliers;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosswalk.network.Trust;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Offer;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/** One peer's trust policy, and the order that it puts on the facts of a cell. */
public final class Policy {
    /** What a fact is worth in a cell before rank and time are looked at, the best first. */
    private enum Grade {
        ENTERED,
        /** A real value that was spelt as a linked placeholder. */
        BOUND,
        DEFAULT,
        NAMED,
        LINKED,
        LOOSE,
        NULL,
        RECALLED
    }

    private final Catalogue catalogue;
    private final int self;
    private final Trust trust;
    private final Set<Integer> distrustedSomewhere = new TreeSet<>();
    private final Map<Integer, Boolean> outranking = new HashMap<>();
    private final boolean isRanked;
    private final Set<Integer> acceptingOwnDeletes = new TreeSet<>();
    private final Supplier<CellFlows> flows;

    public Policy(Catalogue catalogue, String peer) {
        this.catalogue = catalogue;
        flows = Suppliers.memoize(() -> new CellFlows(catalogue));
        self = Ids.of(peer);
        trust = catalogue.network().peer(peer).trust();
        List<Trust.Rules> all = catalogue.network().peers().values().stream()
                .flatMap(each -> rulesOf(each.trust()))
                .toList();
        all.forEach(rules -> rules.distrust().forEach(name -> distrustedSomewhere.add(Ids.of(name))));
        isRanked = rulesOf(trust).anyMatch(rules -> !rules.rank().isEmpty());
        catalogue.network().peers().forEach((name, other) -> {
            if (rulesOf(other.trust()).anyMatch(rules -> rules.acceptDeletes().contains(peer))) {
                acceptingOwnDeletes.add(Ids.of(name));
            }
        });
    }

    public int self() {
        return self;
    }

    public boolean isOwn(Stamp stamp) {
        return stamp.origin() == self;
    }

    /** Whether the origin of a value lists this peer's deletes now. Otherwise a delete only hides it, whatever is granted later. */
    public boolean mayErase(Relation table, Fact fact) {
        return mayErase(table, fact.source(), fact.row());
    }

    /**
     * It goes by the table of the {@link OriginRow}. If that is not known, or is another peer's, as for a value that was typed into a
     * derived row, it goes by each of the origin's tables that reaches this one.
     */
    public boolean mayErase(Relation table, Stamp source, long row) {
        if (isOwn(source) || !acceptingOwnDeletes.contains(source.origin())) {
            return false;
        }
        Trust theirs = catalogue.network().peer(origin(source)).trust();
        String name = catalogue.peer(self);
        if (theirs.general().acceptDeletes().contains(name)) {
            return true;
        }
        List<Relation> all = catalogue.relationsOf(origin(source));
        boolean isNamed = all.stream().anyMatch(next -> next.id() == OriginRow.table(row));
        return all.stream()
                .filter(next -> theirs.acceptsDeletes(next.table().name(), name))
                .anyMatch(next -> isNamed
                        ? next.id() == OriginRow.table(row)
                        : CellFlows.cellsOf(next).anyMatch(cell -> flows.get().reaches(cell, table)));
    }

    public int rank(Stamp stamp) {
        return isRanked ? trust.general().rank().getOrDefault(origin(stamp), 0) : 0;
    }

    public int rank(int table, Stamp stamp) {
        return isRanked ? trust.rank(catalogue.relation(table).table().name(), origin(stamp)) : 0;
    }

    public boolean isStrict(Stamp stamp) {
        return !trust.strictOrder().isEmpty() && trust.strictOrder().contains(origin(stamp));
    }

    /** Whether a peer distrusts this origin for all its tables. */
    public boolean distrusts(String peer, Stamp stamp) {
        return isDistrustedSomewhere(stamp.origin())
                && catalogue.network().peer(peer).trust().general().distrust().contains(origin(stamp));
    }

    /** Whether a table's peer distrusts the source of a fact for it, or another origin that has had a part in that. */
    public boolean distrusts(Relation table, Stamp source, Contributors others) {
        return distrusts(table, source.origin())
                || (!others.isEmpty()
                        && others.suspects().stream()
                                .anyMatch(origin -> distrusts(table, origin)
                                        || origin == Contributors.keptFrom(Ids.of(table.peer()))));
    }

    /** The origins that this peer distrusts for one of its tables in particular. */
    Set<String> distrustedIn(Relation table) {
        return trust.tables()
                .getOrDefault(table.table().name(), Trust.Rules.NONE)
                .distrust();
    }

    /** Whether it has any such. */
    boolean distrustsByTable() {
        return trust.tables().values().stream()
                .anyMatch(rules -> !rules.distrust().isEmpty());
    }

    /** The origins that any peer distrusts for any table. */
    public Set<Integer> distrustedSomewhere() {
        return Collections.unmodifiableSet(distrustedSomewhere);
    }

    /**
     * Whether an own patch of an origin row only beats a value, and logs no marker for it. That would end it also for the peers that
     * distrust the patch. And a value from a joined row, or from a rival, would be missing in the next row under the same key.
     */
    public boolean leavesAsLoser(Fact fact, long patched) {
        boolean isOfAnotherRow = OriginRow.isKnown(patched) && fact.row() != patched;
        return fact.statesValue()
                && !fact.is(Fact.FAILED)
                && !isOwn(fact.source())
                && (isDistrustedSomewhere(self)
                        || (isOfAnotherRow
                                && !outranksSelfAnywhere(fact.source().origin())));
    }

    /** Whether mappings can bring the values of a cell back into it. */
    public boolean isOnCycle(Relation table, int column) {
        return catalogue.isOnCycle(table, column);
    }

    private boolean outranksSelfAnywhere(int origin) {
        String own = catalogue.peer(self);
        String other = catalogue.peer(origin);
        return outranking.computeIfAbsent(
                origin,
                _ -> catalogue.network().peers().values().stream()
                        .anyMatch(peer -> catalogue.relationsOf(peer.name()).stream()
                                .map(relation -> relation.table().name())
                                .anyMatch(table -> peer.trust().rank(table, other)
                                        > peer.trust().rank(table, own))));
    }

    boolean acceptsDeletes(int table, Stamp stamp) {
        return !isOwn(stamp)
                && trust.acceptsDeletes(catalogue.relation(table).table().name(), origin(stamp));
    }

    /** The winner of a cell among these, which may include the facts of the row's existence. */
    public <T extends Contender> @Nullable T winner(RowId row, int column, List<T> contenders) {
        T best = best(row, column, contenders, false);
        return best != null && best.showsChosenPlaceholder() ? best(row, column, contenders, true) : best;
    }

    private <T extends Contender> @Nullable T best(RowId row, int column, List<T> contenders, boolean namesCount) {
        T best = null;
        for (int i = 0; i < contenders.size(); i++) {
            T next = contenders.get(i);
            if (next.fact().column() == column
                    && (best == null || compare(row, next, best, namesCount) < 0)
                    && next.competesAmong(contenders)) {
                best = next;
            }
        }
        return best;
    }

    /** The better comes first. */
    public int compare(RowId row, Contender a, Contender b) {
        return compare(row, a, b, false);
    }

    /** With {@code namesCount} every named placeholder counts as a real value, as it does once a chosen one has beaten those. */
    public int compare(RowId row, Contender a, Contender b, boolean namesCount) {
        int order = row.isOfTable() ? inTable(row.owner(), a, b, namesCount) : inAlias(a, b);
        order = order != 0
                ? order
                : Integer.compare(a.fact().conversions(), b.fact().conversions());
        order = order != 0 ? order : compare(a.value(), b.value());
        order = order != 0 ? order : compare(a.fact().value(), b.fact().value());
        order = order != 0 ? order : Integer.compare(a.fact().flags(), b.fact().flags());
        return order != 0 ? order : a.fact().reference().compareTo(b.fact().reference());
    }

    /** The order in which a placeholder is only ever bound to something before it: real, named, linked. */
    static int lower(Value a, Value b) {
        int order = Integer.compare(height(a), height(b));
        return order != 0 ? order : Values.compare(a, b);
    }

    public static boolean isLinked(Value value) {
        return value instanceof Value.Placeholder placeholder && Names.Sort.of(placeholder) == Names.Sort.LINKED;
    }

    private static int height(Value value) {
        return isLinked(value) ? 2 : value instanceof Value.Placeholder ? 1 : 0;
    }

    private int inTable(int table, Contender a, Contender b, boolean namesCount) {
        Grade grade = grade(a, namesCount);
        int order = grade.compareTo(grade(b, namesCount));
        order = order != 0 || grade != Grade.LINKED ? order : Values.compare(a.value(), b.value());
        order = order != 0 || a.fact().source().origin() == b.fact().source().origin()
                ? order
                : Integer.compare(
                        rank(table, b.fact().source()), rank(table, a.fact().source()));
        order = order != 0 ? order : dateOf(table, b.fact()).compareTo(dateOf(table, a.fact()));
        order = order != 0 ? order : b.fact().source().compareTo(a.fact().source());
        return order != 0 || grade != Grade.ENTERED ? order : Integer.compare(height(a.value()), height(b.value()));
    }

    /** A value that was computed on a cycle keeps the source of an input on that. Behind the cycle it is as new as its latest input. */
    private Stamp dateOf(int table, Fact fact) {
        return fact.others().hasOneAfter(fact.source())
                        && !catalogue.isOnCycle(catalogue.relation(table), fact.column())
                ? fact.others().transactions().last()
                : fact.source();
    }

    /** Of two ids that claim one placeholder, this prefers the latest correction, and else the one that admission will let in. */
    private int inAlias(Contender a, Contender b) {
        Stamp one = a.fact().source();
        Stamp other = b.fact().source();
        if (a.fact().column() == Offer.SOLE_BID) {
            return one.compareTo(other);
        }
        if (!a.value().isReal() || !b.value().isReal()) {
            int order = lower(a.value(), b.value());
            return order != 0 ? order : one.compareTo(other);
        }
        int order = Integer.compare(rank(other), rank(one));
        boolean corrects = a.fact().is(Fact.REPLACING);
        order = order != 0 ? order : Boolean.compare(b.fact().is(Fact.REPLACING), corrects);
        order = order != 0 || !corrects ? order : other.compareTo(one);
        order = order != 0 ? order : Boolean.compare(isOwn(other), isOwn(one));
        return order != 0 ? order : one.compareTo(other);
    }

    private static Grade grade(Contender contender, boolean namesCount) {
        Fact fact = contender.fact();
        if (fact.is(Fact.RECALLED)) {
            return Grade.RECALLED;
        }
        if (fact.isChosenPlaceholder()) {
            return Grade.ENTERED;
        }
        if (fact.is(Fact.FAILED) || contender.value().isReal()) {
            return fact.is(Fact.DEFAULT) ? Grade.DEFAULT : isLinked(fact.value()) ? Grade.BOUND : Grade.ENTERED;
        }
        if (!(contender.value() instanceof Value.Placeholder placeholder)) {
            return Grade.NULL;
        }
        return switch (Names.Sort.of(placeholder)) {
            case NAMED -> namesCount && !fact.is(Fact.DEFAULT) && !isLinked(fact.value()) ? Grade.ENTERED : Grade.NAMED;
            case LINKED -> Grade.LINKED;
            case LOOSE -> Grade.LOOSE;
        };
    }

    /** Values that do not fit their column can be equal in size and still differ. */
    private static int compare(Value a, Value b) {
        int order = Values.compare(a, b);
        return order != 0 || a.equals(b) ? order : Values.text(a).compareTo(Values.text(b));
    }

    boolean isDistrustedSomewhere(int origin) {
        return !distrustedSomewhere.isEmpty() && distrustedSomewhere.contains(origin);
    }

    private boolean distrusts(Relation table, int origin) {
        return isDistrustedSomewhere(origin)
                && catalogue
                        .network()
                        .peer(table.peer())
                        .trust()
                        .distrusts(table.table().name(), catalogue.peer(origin));
    }

    private String origin(Stamp stamp) {
        return catalogue.peer(stamp.origin());
    }

    private static Stream<Trust.Rules> rulesOf(Trust trust) {
        return Stream.concat(Stream.of(trust.general()), trust.tables().values().stream());
    }
}
