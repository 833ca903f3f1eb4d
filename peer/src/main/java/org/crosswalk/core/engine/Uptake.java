package org.crosswalk.core.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.crosswalk.core.admission.waiting.Arrival;
import org.crosswalk.core.delivery.Debt;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.meaning.Concern;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.program.Numbers.Fate;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Firing;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.value.Tau;

/** Takes up the editions that are new to this disk. They are late input like any other: speakers are stepped again from the first one's stamp. */
final class Uptake {
    private static final String TAKEN = "edition";

    private final Core core;
    private final Plan plan;
    private final Tau taken;
    private final Concern concern;

    Uptake(Core core) {
        this.core = core;
        plan = core.plan;
        taken = core.meta.wasBlank || core.meta.isRecovering ? plan.since : core.batch.tau(TAKEN);
        concern = Concern.of(plan, taken);
    }

    /** Before anybody reads: new indexes list the old rows, and no checkpoint has folded a later event under an earlier edition. */
    void prepare() {
        for (Rel rel : plan.rels) {
            if (concern.rereads()
                    || rel.accesses.size()
                            > plan.at(taken).rels.get(rel.index).accesses.size()) {
                forEachRow(rel, core.rows::review);
            }
        }
    }

    void finish() {
        core.batch.setTau(TAKEN, plan.since);
        core.meta.clock = Math.max(core.meta.clock, plan.since.clock());
        Plan old = plan.at(taken);
        if (concern.rereads() || plan.rels.stream().anyMatch(rel -> rel.width > old.rels.get(rel.index).width)) {
            core.meta.series += 2;
        }
        if (concern.rereads()) {
            core.holds.showAndCheckAll(List.of());
        }
        List<Link> closed = core.delivery.links.stream()
                .filter(link -> link.isClosed && old.atlas.numbers.fate(link.peer) == Fate.IN_FORCE)
                .toList();
        if (taken.equals(plan.since) || (concern.tables().isEmpty() && closed.isEmpty() && !core.replay.hasGuessed())) {
            return;
        }
        Tau wave = core.clock.forTransaction(core.delivery.wallMs());
        Debt root = core.delivery.outboxes.newRoot(wave);
        for (Link link : closed) {
            core.delivery.close(link);
            if (plan.atlas.numbers.fate(link.peer) == Fate.DROPPED) {
                core.jobs.sweep(link, root, wave);
            }
        }
        // Also if it is empty, since only what is logged is sealed.
        core.log(
                wave,
                adopted(closed.stream()
                        .filter(link -> plan.atlas.numbers.fate(link.peer) == Fate.KEPT)
                        .toList()),
                null);
        List<Key> speakers = new ArrayList<>();
        concern.tables().stream().forEach(table -> forEachRow(plan.rels.get(table), row -> speakers.add(row.id)));
        Arrival arrival = new Arrival(core.gate, core.replay, wave, Arrival.Kind.REMOTE, 0);
        Firing firing = core.replay.step(speakers, plan.editionAfter(taken), arrival);
        core.gate.file(arrival, true);
        core.jobs.fire(firing, root, 0, wave, 0);
        core.delivery.outboxes.announce(root);
        core.delivery.saveLinks();
    }

    /** Nobody will send a retired neighbour's events again, so they go into this peer's log. An old copy must not add its own. */
    private List<Change> adopted(List<Link> kept) {
        List<Change> changes = new ArrayList<>();
        for (Link link : core.isRestored ? List.<Link>of() : kept) {
            plan.rels.forEach(rel ->
                    forEachRow(rel, row -> core.replay.retract(row, feed -> feed == link.eventFeed(), changes)));
        }
        return changes.stream().map(Change::adopted).toList();
    }

    private void forEachRow(Rel rel, Consumer<Row> visitor) {
        List<Row> page = core.rows.page(rel, null, 256);
        while (!page.isEmpty()) {
            page.forEach(visitor);
            page = core.rows.page(rel, page.getLast().id, 256);
        }
    }
}
