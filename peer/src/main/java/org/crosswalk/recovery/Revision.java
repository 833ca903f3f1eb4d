package org.crosswalk.recovery;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.Gates;
import org.crosswalk.exchange.Inventories;
import org.crosswalk.exchange.Refiring;
import org.crosswalk.exchange.Refit;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Inlets;
import org.crosswalk.recovery.Chores.Chore;
import org.crosswalk.recovery.Neighbour.Fact;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * Follows a change of definition while the peer serves. Beside the {@link Overhaul} of its own rows, it gives each table whose rules
 * have changed an {@linkplain Inventories inventory}. A neighbour gets that whenever it turns up with the same definition, and those that
 * are there at one time share a round.
 */
final class Revision {
    private final String self;
    private final Catalogue catalogue;
    private final Batch batch;
    private final Completion completion;
    private final Refit refit;
    private final Collection<Neighbour> neighbours;
    private final Instalments instalments;
    private final Overhaul overhaul;
    /** The tables, by peer, that no round has begun with. They stay in the store until one has ended. */
    private final SetMultimap<String, Integer> owed = tables();

    private final SetMultimap<String, Integer> served = tables();
    private @Nullable Refiring refiring;
    private boolean wasOverhaulLast;

    Revision(Recovery.Start start, Recovery.Parts parts, Collection<Neighbour> neighbours) {
        this.neighbours = neighbours;
        self = start.name();
        catalogue = parts.shared().catalogue();
        batch = parts.shared().batch();
        completion = parts.completion();
        refit = parts.exchange().refit();
        instalments = new Instalments(parts);
        overhaul = new Overhaul(parts, instalments);
        batch.forEach(Space.OWED.key(), (key, _) -> {
            Decoder in = Decoder.ofKey(key);
            owed.put(catalogue.peer(in.fixed32()), in.fixed32());
        });
        Chores chores = new Chores(batch);
        if (chores.has(Chore.TAKE_OVER)) {
            completion.takeOver(parts.shared());
            refit.embargo().lift().forEach(sender -> batch.setCounter(Fact.ASKED.counter(sender), start.nonce() | 1));
            chores.remove(Chore.TAKE_OVER);
        }
    }

    /** Bindings follow the rows, so they belong to every inventory. */
    static void owe(Batch batch, int peer, int table) {
        batch.put(key(peer, table), Batch.NOTHING);
        batch.put(key(peer, Inlets.ALIASES), Batch.NOTHING);
    }

    /** A neighbour asks for everything if it has dropped something under an earlier definition. */
    void heard(Neighbour neighbour, long request) {
        if (request != 0 && request != neighbour.get(Fact.HAS_ASKED)) {
            neighbour.set(Fact.HAS_ASKED, request);
            oweAll(neighbour.name);
        }
    }

    /** The neighbour has lost its inventories, but may yet be sent messages of an old rule. What it gives, it takes back by itself. */
    void startedOver(Neighbour neighbour) {
        refit.inventories().abandon(neighbour.id);
        if (!served.removeAll(neighbour.name).isEmpty()
                || !neighbour.port.isPast(neighbour.get(Fact.INVENTORY_ENDS_AT))) {
            oweAll(neighbour.name);
        }
    }

    boolean isUnderWay() {
        return overhaul.isDue()
                || refit.inventories().isAnyOpen()
                || !instalments.haveArrived()
                || !served.isEmpty()
                || (!owed.isEmpty() && !waiting().isEmpty());
    }

    boolean isDue() {
        return isOverhaulDue() || isRoundDue();
    }

    void next(long wallMs) {
        wasOverhaulLast = isOverhaulDue() && !(wasOverhaulLast && isRoundDue());
        Refiring current = refiring;
        if (wasOverhaulLast) {
            overhaul.next(wallMs);
        } else if (current != null) {
            if (!instalments.next(wallMs, current::next)) {
                end();
            }
        } else if (served.isEmpty()) {
            waiting().forEach(peer -> served.putAll(peer, owed.removeAll(peer)));
            // No message of an old rule may follow the opening.
            instalments.mark(wallMs);
        } else {
            begin();
        }
    }

    Gates.@Nullable Opening open() {
        return instalments.open();
    }

    /** Alone, a peer queues its instalments as it does its transactions. */
    private boolean isOverhaulDue() {
        return overhaul.isDue() && (instalments.haveArrived() || isAlone());
    }

    private boolean isRoundDue() {
        if (refiring == null && served.isEmpty()) {
            return !owed.isEmpty() && overhaul.isBackfilled() && !waiting().isEmpty();
        }
        return instalments.haveArrived() || (isAlone() && Set.of(self).containsAll(served.keySet()));
    }

    private boolean isAlone() {
        return neighbours.stream().allMatch(neighbour -> neighbour.open() == null);
    }

    private List<String> waiting() {
        List<String> peers = new ArrayList<>(List.of(self));
        neighbours.stream()
                .filter(neighbour -> neighbour.open() != null && !neighbour.is(Fact.IS_RECOVERING))
                .forEach(neighbour -> peers.add(neighbour.name));
        peers.retainAll(owed.keySet());
        return peers;
    }

    private void begin() {
        if (served.containsKey(self)) {
            // Placeholders move rows between all tables.
            catalogue.relationsOf(self).forEach(table -> served.put(self, table.id()));
            refit.inventories().open(Ids.of(self), served.get(self));
        }
        for (Neighbour neighbour : neighbours) {
            if (served.containsKey(neighbour.name)) {
                post(neighbour, Errands.openInventory(served.get(neighbour.name)));
            }
        }
        refiring = refit.refiring(served);
    }

    private void end() {
        if (served.containsKey(self)) {
            refit.inventories().end(Ids.of(self), Stamp.FIRST);
        }
        for (Neighbour neighbour : neighbours) {
            if (served.containsKey(neighbour.name)) {
                post(neighbour, Errands.endInventory(instalments.awaited()));
                neighbour.set(Fact.INVENTORY_ENDS_AT, neighbour.port.last());
            }
        }
        served.forEach((peer, table) -> {
            if (!owed.containsEntry(peer, table)) {
                batch.delete(key(Ids.of(peer), table));
            }
        });
        served.clear();
        refiring = null;
    }

    private void post(Neighbour neighbour, Encoder errand) {
        completion.post(neighbour.name, Stamp.sealedRepair(Ids.of(self)), errand);
    }

    private void oweAll(String peer) {
        owed.put(peer, Inlets.ALIASES);
        catalogue.relationsOf(peer).forEach(table -> owed.put(peer, table.id()));
        owed.get(peer).forEach(table -> owe(batch, Ids.of(peer), table));
    }

    private static SetMultimap<String, Integer> tables() {
        return MultimapBuilder.treeKeys().treeSetValues().build();
    }

    private static Encoder key(int peer, int table) {
        return Space.OWED.key().fixed32(peer).fixed32(table);
    }
}
