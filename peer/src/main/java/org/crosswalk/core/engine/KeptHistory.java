package org.crosswalk.core.engine;

import java.util.List;
import org.crosswalk.core.history.Dates;
import org.crosswalk.core.history.HistorySources;
import org.crosswalk.core.history.KeptChanges;
import org.crosswalk.core.history.LossFinder;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.storage.Space;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** Has the changes kept that a history would lose, and logs them, so that they outlast the disk. */
final class KeptHistory {
    private static final int ROWS_OF_A_PAGE = 256;

    final HistorySources sources;
    final LossFinder losses;

    private final Core core;
    /** Then clients read the picture, and not these rows. */
    private boolean isBeingUpgraded;

    KeptHistory(Core core) {
        this.core = core;
        sources = new HistorySources(core.plan, core.rows, core.visibility, new KeptChanges(core.batch));
        losses = new LossFinder(
                sources,
                this::hasReaders,
                () -> Math.max(core.meta.clock, Tau.clockAt(core.delivery.wallMs()) - 1),
                () -> new Dates.Clocks(core.delivery.wallMs(), core.delivery.nowMs(), core.delivery.clocksAheadMs()));
        core.batch.scan(Space.PICTURE.key(), Space.PICTURE.key(), (_, _) -> {
            isBeingUpgraded = true;
            return false;
        });
    }

    private boolean hasReaders() {
        return !isBeingUpgraded && core.recovery.firstRead().servesClients();
    }

    /** Logs a page as a transaction without edits, unless no neighbour would keep it. Returns whether there was one. */
    boolean logSome() {
        if (!hasReaders() || !core.delivery.deposits.hasKeepers() || !Submissions.hasRoom(core)) {
            return false;
        }
        byte[] history = sources.kept().takeUnlogged();
        byte[] aliases = core.recovery.takeUnloggedAliases();
        if (history.length + aliases.length == 0) {
            return false;
        }
        Tau stamp = core.clock.forTransaction(core.delivery.wallMs());
        core.commits.logPages(stamp, history, aliases);
        core.delivery.outboxes.announce(core.delivery.outboxes.newRoot(stamp));
        return true;
    }

    /** Other trust, or other defaults, make other rows of the same events. Only what has come by a mapping depends on those. */
    void reread(Plan before) {
        String self = core.plan.peerName(core.plan.self);
        boolean isTrustNew = !before.network
                .peer(self)
                .trust()
                .equals(core.plan.network.peer(self).trust());
        core.rows.flush();
        for (Rel old : hasReaders() ? before.tables : List.<Rel>of()) {
            Rel rel = core.plan.rels.get(old.index);
            List<Row> page = isTrustNew || !defaults(old, old.width).equals(defaults(rel, old.width))
                    ? core.rows.page(rel, null, ROWS_OF_A_PAGE)
                    : List.of();
            for (; !page.isEmpty(); page = core.rows.page(rel, page.getLast().id, ROWS_OF_A_PAGE)) {
                losses.reread(
                        before, page.stream().filter(KeptHistory::mayBeDerived).toList(), core.limits);
                core.save();
            }
        }
    }

    private static List<Value> defaults(Rel rel, int width) {
        return rel.table.columns().stream()
                .limit(width)
                .map(Table.Column::defaultValue)
                .toList();
    }

    private static boolean mayBeDerived(Row item) {
        return item.hasArchive() || item.events.stream().anyMatch(event -> event.source != State.OWN);
    }
}
