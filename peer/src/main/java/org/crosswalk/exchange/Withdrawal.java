package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.crosswalk.exchange.Inventories.Inventory;
import org.crosswalk.plan.Relation;
import org.jspecify.annotations.Nullable;

/**
 * One round of taking back what a change of definition has left without support: what is under the {@link Embargo}, and what the
 * {@link Inventories} that are complete did not tick off. It lists the rows first, and then takes a few at a time.
 */
public final class Withdrawal {

    private final Exchange.Parts parts;
    private final Refit refit;
    private final Embargo embargo;
    private final Inventories inventories;
    private final Map<Relation, Set<Integer>> nullable;
    private final Agenda agenda;

    private final Set<Inventory> ended;
    /** Null for all. */
    private final @Nullable Set<Integer> tables;

    private @Nullable RowId last;
    private boolean isListed;

    Withdrawal(Refit refit, Predicate<Stamp> isShown, boolean isEverywhere) {
        this.refit = refit;
        parts = refit.parts;
        embargo = refit.embargo;
        inventories = refit.inventories;
        nullable = refit.plan.nullable();
        agenda = new Agenda(parts.batch(), true);
        ended = Set.copyOf(inventories.complete(isShown));
        tables = isEverywhere ? null : ended.stream().map(Inventory::table).collect(Collectors.toSet());
    }

    /** What taking back the next few rows does, which may be nothing, or null at the end. */
    public Exchange.@Nullable Result next(Stamp repair) {
        Mail mail = new Mail();
        if (!isListed) {
            list();
            return refit.run(repair, mail);
        }
        List<RowId> ids = agenda.take();
        if (ids.isEmpty()) {
            ended.forEach(inventories::close);

            return null;
        }

        for (RowId id : ids) {
            List<Advert> stale = staleIn(id);
            if (!stale.isEmpty()) {
                // They are over whatever else of the repair is stuck, so here they end at once.
                Gate here = Gate.of(Stamp.sealedRepair(repair.origin()), List.of());
                Delivery news = parts.rows()
                        .change(id)
                        .takeBack(stale, Time.FIRST, refit.picker.draw(), here, Gate.of(repair, List.of()));
                mail.to(refit.self, id).news().addAll(news.news());
            }
        }
        return refit.run(repair, mail);
    }

    private void list() {
        List<RowId> ids = RowWalk.after(last, parts.rows(), parts.batch());
        isListed = ids.isEmpty();
        for (RowId id : ids) {
            if (id.kind() != RowId.Kind.EXPORT && (tables == null || tables.contains(id.owner()))) {
                staleIn(id).stream()
                        .map(Advert::bornIn)
                        .min(Comparator.naturalOrder())
                        .ifPresent(made -> agenda.add(made, id));
            }
            last = id;
        }
    }

    private List<Advert> staleIn(RowId id) {
        parts.rows().thaw(id);
        Row row = parts.rows().get(id);
        List<Advert> adverts = row.everLiving();
        List<Advert> stale = new ArrayList<>(adverts.stream()
                .filter(advert -> !advert.isAddedNull() && isStale(id, advert, adverts))
                .toList());
        List<Advert> nulls = adverts.stream()
                .filter(advert -> advert.isAddedNull()
                        && (!nullable.getOrDefault(parts.catalogue().relation(id.owner()), Set.of())
                                        .contains(advert.entry.column())
                                || adverts.stream().noneMatch(other -> gives(other, advert) && !stale.contains(other))))
                .toList();
        stale.addAll(nulls);
        return stale;
    }

    private boolean isStale(RowId row, Advert advert, List<Advert> others) {
        if (advert.way == Advert.Way.RECEIVED && embargo.drops(row, advert)) {
            return true;
        }
        Inventory inventory = ended.isEmpty() ? null : inventories.of(row, advert);
        return inventory != null
                && ended.contains(inventory)
                && (!inventories.isTicked(inventory, row, advert) || isRenamed(advert, others));
    }

    /** The copy that came by a mapping's new name takes its place, so that routes can still be followed. */
    private boolean isRenamed(Advert advert, List<Advert> others) {
        return advert.cameByFormer(parts.catalogue())
                && others.stream().anyMatch(other -> other.repeats(advert) && !other.cameByFormer(parts.catalogue()));
    }

    private static boolean gives(Advert existence, Advert added) {
        return existence.entry.column() == Relation.EXISTS
                && existence.route.equals(added.route)
                && existence
                        .defaulting(added.entry.column(), added.entry.value())
                        .repeats(added);
    }
}
