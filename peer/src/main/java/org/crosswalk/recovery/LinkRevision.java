package org.crosswalk.recovery;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.completion.Link;
import org.crosswalk.exchange.Inventory;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowWalk;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.recovery.Neighbour.Fact;
import org.jspecify.annotations.Nullable;

/**
 * Brings one link into line with a new definition, by an {@link Inventory} in each direction that needs one. This peer gives one if
 * its rules for the neighbour have changed, or if the neighbour wishes for one. It sweeps when it has been given one.
 */
final class LinkRevision {
    private final Recovery.Parts parts;
    private final Neighbour neighbour;
    private final Link link;
    private final long definition;
    private final int self;
    private final RowQueue queue;
    private final Instalments instalments;
    private final Sweep sweep;

    LinkRevision(Recovery.Parts parts, Neighbour neighbour, long definition) {
        this.parts = parts;
        this.neighbour = neighbour;
        this.definition = definition;
        link = neighbour.link;
        self = parts.shared().policy().self();
        queue = new RowQueue(parts.shared(), "giving " + neighbour.id, RowQueue.Order.OLDEST_FIRST);
        instalments = new Instalments(parts, "giving " + neighbour.id);
        sweep = new Sweep(
                parts,
                "sweeping " + neighbour.id,
                (_, next) -> Inventory.isLeftOver(next, neighbour.id, (int) neighbour.get(Fact.SWEEP_BEFORE)));
        if (neighbour.get(Fact.LAST_ERRANDS_DEFINITION) != definition
                && link.isQueued(self, neighbour.get(Fact.LAST_ERRAND))) {
            // The neighbour will drop it, even if this change is of no concern to the link.
            neighbour.set(Fact.IS_OWED_INVENTORY, 1);
        }
    }

    /** Takes note of what the neighbour's hello wishes for, and returns whether that is news. */
    boolean hear(Hello hello) {
        if (hello.inventorySeen() > link.inventory()) {
            // This peer has lost its disk while they were no neighbours.
            link.setInventory(hello.inventorySeen());
        }
        long wish = hello.wish();
        boolean isNew = wish != 0 && wish != neighbour.get(Fact.WISH_HEARD);
        if (isNew) {
            neighbour.set(Fact.WISH_HEARD, wish);
            neighbour.set(Fact.IS_OWED_INVENTORY, 1);
        }
        return isNew;
    }

    /** The neighbour has given all of an inventory. One from before the latest change is followed by another. */
    void given(long itsDefinition, int inventory, long wish) {
        if (itsDefinition == definition && inventory > neighbour.get(Fact.SWEEP_BEFORE)) {
            neighbour.set(Fact.SWEEP_BEFORE, inventory);
            sweep.begin();
        }
        if (itsDefinition == definition && wish == neighbour.get(Fact.WISH)) {
            neighbour.set(Fact.WISH, 0);
        }
    }

    /** Whether this peer's rows from the neighbour are in line, as far as it knows. */
    boolean hasTaken() {
        return sweep.isDone() && !neighbour.is(Fact.WISH);
    }

    boolean isDone() {
        return !isGiving() && sweep.isDone();
    }

    /** What waits for a neighbour that is away does not count. */
    boolean isUnderWay() {
        return !sweep.isDone()
                || !sweep.hasLanded()
                || (neighbour.open() != null
                        && (isGiving() || !hasTaken() || link.isQueued(self, neighbour.get(Fact.LAST_ERRAND))));
    }

    boolean isDue(boolean mayGive) {
        return sweep.isDue() || (mayGive && isGiveDue());
    }

    void work(long wallMs) {
        if (sweep.isDue()) {
            sweep.next(wallMs);
        } else if (neighbour.is(Fact.IS_OWED_INVENTORY)) {
            neighbour.set(Fact.IS_OWED_INVENTORY, 0);
            neighbour.set(Fact.IS_GIVING, 1);
            link.setInventory(link.inventory() + 1);
            new Starts(parts).tell(neighbour);
            queue.begin();
        } else if (queue.isListing()) {
            queue.list(shared -> new RowWalk(shared, tablesRead()::contains), this::prepare);
        } else if (!queue.isEmpty()) {
            List<Row> rows = queue.take();
            instalments.pay(
                    wallMs, repair -> parts.exchange().inventory().give(rows, id -> id == neighbour.id, repair));
        } else {
            finish();
        }
    }

    private boolean isGiving() {
        return neighbour.is(Fact.IS_OWED_INVENTORY) || neighbour.is(Fact.IS_GIVING);
    }

    private boolean isGiveDue() {
        return isGiving()
                && neighbour.open() != null
                && link.isReady()
                && !neighbour.is(Fact.IS_OWED_SUPPLY)
                && instalments.hasLanded();
    }

    /** Under which transaction to list a row. Placeholders come first, so each is forgotten before any row introduces it again. */
    private @Nullable Stamp prepare(Row row) {
        if (!row.id().isOfTable()) {
            return parts.exchange().inventory().reintroduce(row, neighbour.id, neighbour.is(Fact.HAS_LOST_RULES))
                    ? Stamp.FIRST
                    : null;
        }
        return RowQueue.maker(row);
    }

    private void finish() {
        Stamp carrier = Stamp.sealedRepair(self);
        parts.completion().spread(carrier, 1, parts.exchange().inventory().renamed(neighbour.id));
        long errand = parts.completion()
                .post(link, carrier, Errands.revised(definition, link.inventory(), neighbour.get(Fact.WISH_HEARD)));
        neighbour.set(Fact.LAST_ERRAND, errand);
        neighbour.set(Fact.LAST_ERRANDS_DEFINITION, definition);
        neighbour.set(Fact.IS_GIVING, 0);
        neighbour.set(Fact.HAS_LOST_RULES, 0);
    }

    private Set<Relation> tablesRead() {
        Catalogue catalogue = parts.shared().catalogue();
        String name = catalogue.peer(self);
        return catalogue.network().mappings().stream()
                .filter(mapping ->
                        mapping.source().equals(name) && mapping.target().equals(neighbour.name))
                .flatMap(mapping -> mapping.body().stream())
                .map(atom -> catalogue.relation(name, atom.table().name()))
                .collect(Collectors.toSet());
    }
}
