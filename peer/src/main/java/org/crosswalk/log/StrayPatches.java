package org.crosswalk.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * Finds the patches and erasures of own rows that have come home under a key which their row never had, as when the way out has shortened it. It
 * recalls the row's key there, by which a rule takes them on.
 */
final class StrayPatches {
    private final Exchange.Parts parts;

    /** The ids of the tables that have such a rule. */
    final Set<Integer> tables;

    /** Those that another rule within this peer reads. */
    private final Set<Integer> readHere;

    StrayPatches(Plan plan, Exchange.Parts parts) {
        this.parts = parts;
        tables = plan.rules().stream()
                .filter(rule -> rule.carries() == Rule.Carries.STRAY_PATCHES)
                .map(rule -> requireNonNull(rule.target()).id())
                .collect(Collectors.toUnmodifiableSet());
        readHere = plan.rules().stream()
                .filter(rule -> rule.carries() != Rule.Carries.STRAY_PATCHES)
                .filter(rule -> rule.target() == null
                        || Ids.of(rule.target().peer()) == parts.policy().self())
                .flatMap(rule -> rule.body().atoms().stream())
                .map(atom -> atom.relation().id())
                .collect(Collectors.toUnmodifiableSet());
    }

    boolean hasAny(RowId id) {
        return tables.contains(id.owner()) && !in(parts.rows().get(id)).isEmpty();
    }

    /** Adds what is to be logged for those in a row, by their source. */
    void addWrites(RowId id, SetMultimap<Stamp, Transaction.Write> writes) {
        if (hasAny(id)) {
            Row row = parts.rows().get(id);
            parts.rows().thaw(row);
            List<Integer> columns =
                    parts.catalogue().relation(id.owner()).table().key();
            for (Fact patch : in(row)) {
                RowId home = home(patch);
                if (home != null && !home.equals(id)) {
                    writes.put(
                            patch.source(),
                            new Transaction.Write(
                                    id,
                                    IntStream.range(0, columns.size())
                                            .mapToObj(i -> Entry.of(
                                                    columns.get(i),
                                                    Entry.Kind.RECALLED,
                                                    home.key().get(i),
                                                    patch.source()))
                                            .toList()));
                }
            }
        }
    }

    /** Those for which nothing has been recalled yet. */
    private List<Fact> in(Row row) {
        int keyColumn =
                parts.catalogue().relation(row.id().owner()).table().key().getFirst();
        List<Fact> facts = row.derivations().stream().map(Derivation::fact).toList();
        return row.derivations().stream()
                .filter(next -> next.isAtHome() && !next.isLocal() && row.isLiving(next))
                .filter(next -> next.isVisible() || mayBeLookedUpHidden(row, next.fact()))
                .map(Derivation::fact)
                .filter(fact -> fact.is(Fact.PATCH)
                        && (!fact.is(Fact.ERASURE) || parts.policy().isOwn(fact.reference())))
                .filter(patch -> OriginRow.table(patch.row()) == row.id().owner())
                .filter(patch -> facts.stream()
                        .noneMatch(other -> other.is(Fact.RECALLED)
                                ? other.column() == keyColumn
                                        && other.reference().equals(patch.source())
                                : other.column() == Relation.EXISTS
                                        && !other.is(Fact.ERASURE)
                                        && other.row() == patch.row()))
                .toList();
    }

    /** The copy of a hidden patch stays hidden. But what it ends, as an erasure or by winning a cell, would go with this peer's transaction. */
    private boolean mayBeLookedUpHidden(Row row, Fact patch) {
        return !patch.is(Fact.ERASURE) && !readHere.contains(row.id().owner());
    }

    /** The latest transaction that the patch's author saw has mostly written its row. Otherwise the log is read up to the row's insert. */
    private @Nullable RowId home(Fact patch) {
        Stamp seen = patch.reference();
        Transaction latest = parts.policy().isOwn(seen) ? Log.stored(seen.clock(), parts) : null;
        RowId known = latest == null ? null : written(latest, patch.row());
        if (known != null) {
            return known;
        }
        List<RowId> found = new ArrayList<>(1);
        parts.batch().scan(Space.LOG.key(), Space.LOG.key(), (_, page) -> {
            Transaction next = Transaction.read(new Decoder(page));
            Optional.ofNullable(written(next, patch.row())).ifPresent(found::add);
            return found.isEmpty() && next.stamp().isBefore(seen);
        });
        return found.isEmpty() ? null : found.getFirst();
    }

    private static @Nullable RowId written(Transaction transaction, long originRow) {
        for (int i = 0; i < transaction.writes().size(); i++) {
            for (Entry entry : transaction.writes().get(i).entries()) {
                if (entry.isValue()
                        && !entry.patch()
                        && entry.fact(transaction, i).row() == originRow) {
                    return transaction.writes().get(i).row();
                }
            }
        }
        return null;
    }
}
