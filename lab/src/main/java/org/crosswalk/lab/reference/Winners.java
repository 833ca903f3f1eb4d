package org.crosswalk.lab.reference;

import com.google.common.collect.Comparators;
import com.google.common.collect.ComparisonChain;
import java.util.Comparator;
import java.util.List;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Offer;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Which facts of a row stand, and which of them wins a cell at one peer. Every order here puts the better first.
 *
 * @param namesCount whether every named placeholder counts as a real value
 */
record Winners(Site site, boolean namesCount) {
    Winners(Site site) {
        this(site, false);
    }

    static final Comparator<Iterable<Value>> BY_KEY = Comparators.lexicographical(Values::compare);

    private static final Comparator<Value> BY_VALUE =
            Comparator.<Value, Value>comparing(value -> value, Values::compare).thenComparing(Values::text);
    private static final Comparator<Placement> LAST_RESORT = Comparator.comparing(Placement::value, BY_VALUE)
            .thenComparing(placement -> placement.fact().value(), BY_VALUE)
            .thenComparingInt(placement -> placement.fact().flags())
            .thenComparing(placement -> placement.fact().reference());

    private enum Tier {
        REAL,
        REAL_BY_BINDING,
        DEFAULT,
        NAMED,
        LINKED,
        LOOSE,
        NULL,
        RECALLED
    }

    static boolean stands(Statement statement, List<Placement> row) {
        for (Placement placement : row) {
            Statement other = placement.statement();
            if (other.isBetterCopyOf(statement)
                    || (statement.fact().is(Fact.STOPGAP)
                            && other.isExistence()
                            && other.isCloserThan(statement)
                            && other.row().equals(statement.row()))) {
                return false;
            }
        }
        return true;
    }

    /** Whether a fact stands and is not stale. */
    static boolean competes(Statement statement, List<Placement> row) {
        return stands(statement, row) && !isStale(statement.fact(), row);
    }

    /** The order in which placeholders are bound: real values, named, linked, and last what cannot take part. */
    static int lower(Value a, Value b) {
        int order = tier(a).compareTo(tier(b));
        return order != 0 ? order : Values.compare(a, b);
    }

    static boolean isLinked(Value value) {
        return tier(value) == Tier.LINKED;
    }

    static boolean isChosen(Fact fact) {
        return fact.is(Fact.REPLACING)
                && !fact.is(Fact.DEFAULT | Fact.STOPGAP)
                && (tier(fact.value()) == Tier.NAMED || (isLinked(fact.value()) && !fact.is(Fact.INVENTED)));
    }

    /** The order that decides one column of a row. */
    Winners in(List<Placement> row, int column) {
        Placement best = best(row, column);
        return best != null && isChosen(best.fact()) && !best.isReal() ? new Winners(site, true) : this;
    }

    /** The winner of one column among all the facts of a row. */
    @Nullable
    Placement of(List<Placement> row, int column) {
        return in(row, column).best(row, column);
    }

    private @Nullable Placement best(List<Placement> row, int column) {
        Placement best = null;
        for (Placement placement : row) {
            if (placement.column() == column
                    && !placement.is(Fact.ERASURE)
                    && competes(placement.statement(), row)
                    && !isOverridden(placement.fact(), row)
                    && (best == null || compare(placement, best) < 0)) {
                best = placement;
            }
        }
        return best;
    }

    /** Orders two facts of one cell. */
    int compare(Placement a, Placement b) {
        int order = a.row().isOfTable() ? inTable(a, b) : inAlias(a, b);
        return order != 0 ? order : LAST_RESORT.compare(a, b);
    }

    private int inTable(Placement a, Placement b) {
        Relation relation = site.relation(a.row());
        Fact one = a.fact();
        Fact other = b.fact();
        return ComparisonChain.start()
                .compare(tier(a), tier(b))
                .compare(a.value(), b.value(), (x, y) -> tier(a) == Tier.LINKED ? Values.compare(x, y) : 0)
                .compare(site.rank(relation, other.source()), site.rank(relation, one.source()))
                .compare(site.date(relation, other), site.date(relation, one))
                .compare(other.source(), one.source())
                .compare(a, b, (x, y) -> tier(a) == Tier.REAL ? rawTier(x).compareTo(rawTier(y)) : 0)
                .compare(one.conversions(), other.conversions())
                .result();
    }

    private int inAlias(Placement a, Placement b) {
        Stamp one = a.fact().source();
        Stamp other = b.fact().source();
        if (a.column() == Offer.SOLE_BID) {
            return one.compareTo(other);
        }
        ComparisonChain order = a.value().isReal() && b.value().isReal()
                ? ComparisonChain.start()
                        .compare(site.generalRank(other), site.generalRank(one))
                        .compareTrueFirst(a.is(Fact.REPLACING), b.is(Fact.REPLACING))
                        .compare(other, one, (x, y) -> a.is(Fact.REPLACING) ? x.compareTo(y) : 0)
                        .compareTrueFirst(site.isOwn(one), site.isOwn(other))
                : ComparisonChain.start().compare(a.value(), b.value(), Winners::lower);
        return order.compare(one, other).result();
    }

    private static boolean isOverridden(Fact fact, List<Placement> row) {
        return row.stream()
                .map(Placement::fact)
                .filter(patch -> patch.isOverriding() && patch.column() == fact.column() && !isStale(patch, row))
                .anyMatch(patch -> patch.source().origin() != fact.source().origin()
                        && fact.source().compareTo(patch.reference()) <= 0
                        && !fact.isLaterThan(patch.source()));
    }

    private static boolean isStale(Fact fact, List<Placement> row) {
        if (!fact.is(Fact.PATCH | Fact.OWN_UPDATE)) {
            return false;
        }
        List<Fact> existences = row.stream()
                .filter(placement -> placement.statement().isExistence())
                .map(Placement::fact)
                .toList();
        return !existences.isEmpty() && existences.stream().noneMatch(existence -> belongs(fact, existence));
    }

    static boolean belongs(Fact patch, Fact existence) {
        if (patch.is(Fact.OWN_UPDATE)) {
            return patch.row() == existence.row();
        }
        return existence.source().min(existence.ages().ofRow()).compareTo(patch.reference()) <= 0
                && !OriginRow.areRivals(patch.row(), existence.row())
                && (!OriginRow.isKnown(patch.row())
                        || (existence.row() != OriginRow.MENTIONED && !existence.is(Fact.RESTATED)));
    }

    private Tier tier(Placement placement) {
        boolean isName = tier(placement.fact().value()) == Tier.NAMED && !placement.is(Fact.DEFAULT);
        if (placement.is(Fact.RECALLED)) {
            return Tier.RECALLED;
        } else if (isChosen(placement.fact()) || (namesCount && isName)) {
            return Tier.REAL;
        } else if (!placement.isReal()) {
            return tier(placement.value());
        } else if (placement.is(Fact.DEFAULT)) {
            return Tier.DEFAULT;
        }
        return isLinked(placement.fact().value()) ? Tier.REAL_BY_BINDING : Tier.REAL;
    }

    private static Tier rawTier(Placement placement) {
        return placement.isReal() ? Tier.REAL : tier(placement.value());
    }

    private static Tier tier(Value value) {
        if (value instanceof Value.Placeholder placeholder) {
            return switch (Names.Sort.of(placeholder)) {
                case NAMED -> Tier.NAMED;
                case LINKED -> Tier.LINKED;
                case LOOSE -> Tier.LOOSE;
            };
        }
        return value.isReal() ? Tier.REAL : Tier.NULL;
    }
}
