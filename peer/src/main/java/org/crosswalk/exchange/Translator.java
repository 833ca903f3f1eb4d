package org.crosswalk.exchange;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.crosswalk.value.Value;

/**
 * Makes anew what was queued for a neighbour under rules that are gone. Each row of a message gets what today's rules give it
 * for the same transactions, so those stay whole, and nothing leaves that no mapping selects any more. Rows that only the new
 * rules give are left to the {@link Inventory}.
 */
public final class Translator {
    /** A transaction's messages follow each other, so it need not remember many. */
    private static final int MOST_REMEMBERED = 50_000;

    private final Exchange exchange;
    private final Exchange.Parts parts;
    private final int neighbour;
    private final Triggers triggers;
    private final Function<Stamp, Collection<RowId>> rowsOf;
    private final Map<Stamp, Map<RowId, Delivery>> given = new HashMap<>();
    private int remembered;

    /** {@code rowsOf} gives the rows that a transaction has changed at this peer. */
    Translator(Exchange exchange, Exchange.Parts parts, int neighbour, Function<Stamp, Collection<RowId>> rowsOf) {
        this.exchange = exchange;
        this.parts = parts;
        this.neighbour = neighbour;
        this.rowsOf = rowsOf;
        triggers = exchange.triggers(target -> target == neighbour);
    }

    public List<Delivery> translate(Stamp carrier, List<Delivery> queued) {
        if (remembered > MOST_REMEMBERED) {
            given.clear();
            remembered = 0;
        }
        List<Delivery> translated = new ArrayList<>();
        for (Delivery old : queued) {
            Delivery next = switch (old.row.kind()) {
                case SCOUT -> old;
                case ALIAS -> isStillIntroduced(old.row.key().getFirst()) ? old : new Delivery(old.row);
                case TABLE, HOLDER -> translate(carrier, old);
            };
            if (old.row.kind() == RowId.Kind.SCOUT || !next.derivations.isEmpty() || !next.ends.isEmpty()) {
                translated.add(next);
            }
        }
        return translated;
    }

    private Delivery translate(Stamp carrier, Delivery old) {
        Set<Stamp> stamps = new TreeSet<>();
        old.derivations.forEach(each -> stamps.add(each.bornIn()));
        old.ends.forEach(end -> stamps.add(end.from));
        Delivery next = new Delivery(old.row);
        Set<Long> witnesses = new HashSet<>();
        // What has not shown yet is listed under the transaction that brought it.
        for (Stamp changer : Iterables.concat(stamps, stamps.contains(carrier) ? List.of() : List.of(carrier))) {
            Delivery all = given(changer).getOrDefault(old.row, new Delivery(old.row));
            for (Derivation each : all.derivations) {
                if (stamps.contains(each.bornIn()) && !witnesses.contains(each.token)) {
                    next.derivations.add(each);
                    for (long token : each.witness()) {
                        witnesses.add(token);
                    }
                }
            }
            for (End end : all.ends) {
                if (stamps.contains(end.from) || witnesses.contains(end.token)) {
                    next.add(end, end.needs, end.lastBirth, null);
                    all.parents.forEach(parent -> next.add(end, end.needs, end.lastBirth, parent));
                }
            }
        }
        return next;
    }

    private Map<RowId, Delivery> given(Stamp transaction) {
        return given.computeIfAbsent(transaction, _ -> {
            Map<RowId, Delivery> byRow = new HashMap<>();
            fire(rowsOf.apply(transaction), transaction.isRepair() ? Stamp.FIRST : transaction)
                    .forEach(delivery -> byRow.put(delivery.row, delivery));
            remembered += byRow.size() + 1;
            return byRow;
        });
    }

    /** A binding follows its placeholder, so it may leave if some row still takes that there. */
    private boolean isStillIntroduced(Value placeholder) {
        return parts.index().naming(placeholder).stream()
                .flatMap(row -> fire(List.of(row), Stamp.FIRST).stream())
                .anyMatch(delivery -> delivery.derivations.stream()
                        .anyMatch(each -> Following.names(each, each.parent == null ? delivery.row : each.parent)
                                .contains(placeholder)));
    }

    private List<Delivery> fire(Collection<RowId> rows, Stamp since) {
        Work work = exchange.begin(Stamp.sealedRepair(parts.policy().self()), true);
        Firing.Run run = new Firing.Run(work, -1, false);
        for (RowId row : rows) {
            if (row.isOfTable()) {
                triggers.fire(parts.rows().get(row), Change.ALL, since, run);
            }
        }
        return exchange.abandon(work).getOrDefault(neighbour, List.of());
    }
}
