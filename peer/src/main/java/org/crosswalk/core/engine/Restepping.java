package org.crosswalk.core.engine;

import java.util.List;
import org.crosswalk.core.admission.ChangedByUpgrade;
import org.crosswalk.core.admission.waiting.Arrival;
import org.crosswalk.core.delivery.Debt;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Audience;
import org.crosswalk.core.replay.Firing;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.storage.Format;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Gives the rows that an earlier release has derived today's meaning. They are folded again as the store opens. Their speakers are then
 * stepped from the start, a page in each wave, and only what differs is sent.
 */
final class Restepping {

    private static final int ROWS_OF_A_PAGE = 2_000;
    private static final int DONE = Integer.MAX_VALUE;

    private final Core core;
    private final boolean isOutdated;
    private final ChangedByUpgrade.LastShown lastShown;
    private int table = DONE;
    private @Nullable Key lastDone;

    Restepping(Core core) {
        this.core = core;
        lastShown = new ChangedByUpgrade.LastShown(core.meta.series, core.meta.lastStep);
        boolean hasRows = !core.meta.isRecovering && TakenEdition.read(core.batch) != null;
        isOutdated = hasRows && core.batch.counter(Format.MEANING_OF_STORE) < Format.LAST_CHANGE_OF_MEANING;
        if (core.batch.get(Space.RESTEPPED_UP_TO.key()) instanceof byte[] record) {
            Decoder in = new Decoder(record);
            table = in.integer();
            lastDone = Key.orNull(in.bytes());
        }
    }

    /** Before any hold is tried, but once it is known what is held: a row is stored with what readers see of its past. A crash only repeats it. */
    void prepare() {
        for (Rel rel : isOutdated ? core.plan.rels : List.<Rel>of()) {
            for (List<Key> page = page(rel, null); !page.isEmpty(); page = page(rel, page.getLast())) {
                page.forEach(id -> core.rows.review(core.rows.get(id)));
                core.save();
            }
        }
    }

    /** Once the holds are loaded. */
    void begin() {
        core.batch.setCounter(Format.MEANING_OF_STORE, Format.LAST_CHANGE_OF_MEANING);
        if (isOutdated) {
            new ChangedByUpgrade(core.batch).begin(core.plan, lastShown);
            // Rows may have changed without a step, so readers of the stream must read the tables again.
            core.meta.series += 2;
            core.holds.showAndCheckAll(List.of());
            moveTo(0, null);
        }
    }

    /** Returns whether it has done a page. It waits for no neighbour, since edits do not either, and they rest on what it sends. */
    boolean work() {
        if (table == DONE || !core.jobs.isEmpty() || !Submissions.hasRoom(core)) {
            return false;
        }
        List<Key> page = page(core.plan.rels.get(table), lastDone);
        if (page.isEmpty()) {
            moveTo(table + 1, null);
        } else {
            step(page);
            moveTo(table, page.getLast());
        }
        return true;
    }

    private List<Key> page(Rel rel, @Nullable Key after) {
        return core.rows.page(rel, after, ROWS_OF_A_PAGE).stream()
                .map(row -> row.id)
                .toList();
    }

    private void step(List<Key> speakers) {
        Tau wave = core.clock.forTransaction(core.delivery.wallMs());
        Debt root = core.delivery.outboxes.newRoot(wave);
        core.log(wave, List.of(), null);
        new ChangedByUpgrade(core.batch).noteWave(wave);
        Arrival arrival = new Arrival(core.gate, core.replay, wave, Arrival.Kind.REMOTE, 0);
        Firing firing = core.replay.step(speakers, Uptake.BEFORE_ALL, arrival);
        core.gate.file(arrival, true);
        core.jobs.fire(firing, root, Message.UPGRADE, wave, 0);
        core.delivery.outboxes.announce(root);
    }

    private void moveTo(int nextTable, @Nullable Key last) {
        table = nextTable < core.plan.rels.size() ? nextTable : DONE;
        lastDone = last;
        if (table == DONE) {
            Audience.setListedBySpelling(core.batch, false);
        }
        core.batch.put(Space.RESTEPPED_UP_TO.key(), new Encoder().number(table).bytes(Key.bytesOf(last)));
    }
}
