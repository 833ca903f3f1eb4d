package org.crosswalk.engine;

import java.util.*;
import org.crosswalk.delivery.*;
import org.crosswalk.meaning.Tau;
import org.crosswalk.replay.Change;
import org.crosswalk.store.*;

/**
 * The one repair. A peer with a lost or old disk begins a new life with nothing derived, gets its log back, and runs as usual on that and
 * on what its neighbours send again. All that it sends meanwhile is one wave, which ends with "sweep what my earlier lives have said".
 */
final class Recovery {
    private static final String KEPT = "" + Space.LOG.code + Space.REQUEST.code + Space.DEPOSIT.code + Space.ID_BLOCK.code + Space.META.code;

    private final Core core;
    private final Meta meta;
    private final Set<Long> replayed = new HashSet<>(Set.of(0L));
    private final Set<Link> resent = new LinkedHashSet<>();
    private long lastRead;
    private boolean hasItsLog;

    Recovery(Core core) {
        this.core = core;
        meta = core.meta;
    }

    /** A recovery that is cut short begins anew. */
    static void wipe(Store store) {
        Batch batch = new Batch(store);
        Meta meta = new Meta(batch);
        meta.isRecovering = true;
        meta.repair = meta.series = meta.lastLogged = meta.logged = meta.lastSafe = meta.safe = meta.lastStep = meta.forgottenSteps = 0;
        meta.save(batch);
        batch.commit();
        for (Space space : Space.values()) {
            List<Store.Write> deletes = new ArrayList<>();
            byte[] from = {(byte) space.code};
            while (KEPT.indexOf(space.code) < 0 && from != null) {
                deletes.clear();
                store.scan(from, new byte[] {(byte) (space.code + 1)}, (key, _) -> deletes.add(new Store.Write(key, null)) && deletes.size() < 10_000);
                store.write(List.copyOf(deletes));
                from = deletes.size() < 10_000 ? null : deletes.getLast().key();
            }
        }
    }

    boolean takesMessages() {
        return !meta.isRecovering || hasItsLog;
    }

    List<String> waitingFor() {
        return !meta.isRecovering ? List.of()
                : core.post.links.stream().filter(link -> !(hasItsLog ? link.hasSupplied : link.hasReturnedLog)).map(link -> link.name).toList();
    }

    /** Of two neighbours that recover together, each says so only once it has all that the healthy ones can give. */
    void hasResent(Link link) {
        if (meta.isRecovering) {
            resent.add(link);
        } else {
            saySupplied(link);
        }
    }

    private void saySupplied(Link link) {
        core.post.outboxes.send(link, null, Message.REPAIR | Message.SUPPLIED, 0, Set.of(), List.of());
    }

    /** Returns whether it has done something. */
    boolean work() {
        if (!resent.isEmpty() && hasItsLog && core.jobs.isEmpty() && core.post.links.stream().allMatch(link -> link.hasSupplied || link.isRecovering)) {
            resent.forEach(this::saySupplied);
            resent.clear();
        }
        if (!meta.isRecovering || !waitingFor().isEmpty()) {
            return false;
        }
        if (meta.repair == 0) {
            core.batch.forEach(Space.LOG.key(), (key, _) -> meta.clock = Math.max(meta.clock, Tau.clock(Decoder.ofKey(key).fixed64())));
            core.post.outboxes.begin(core.post.outboxes.root(meta.repair = core.drawStamp(true)));
        } else if (!hasItsLog) {
            replaySome();
        } else if (core.jobs.isEmpty()) {
            finish();
        }
        return true;
    }

    /** An entry whose predecessor is lost is dropped: it was never sealed. */
    private void replaySome() {
        List<byte[][]> entries = new ArrayList<>();
        int[] bytes = {0};
        core.batch.scan(Space.LOG.key(), Space.LOG.key().fixed64(lastRead + 1),
                (key, value) -> entries.add(new byte[][] {key, value}) && (bytes[0] += value.length) < 50_000);
        hasItsLog = entries.isEmpty();
        List<Change> changes = new ArrayList<>();
        for (byte[][] entry : entries) {
            long stamp = lastRead = Decoder.ofKey(entry[0]).fixed64();
            Decoder in = new Decoder(entry[1]);
            if (!replayed.contains(in.number())) {
                core.batch.delete(entry[0]);
                continue;
            }
            replayed.add(meta.lastLogged = stamp);
            meta.logged++;
            for (Change change : in.list(() -> Change.read(in, stamp))) {
                changes.add(change.at(core.plan.rels.get(change.head), 0, change.edit));
                Arrays.stream(change.key).forEach(value -> core.idBlocks.noteEntered(value, core.batch));
            }
            if (in.hasMore()) {
                core.batch.put(Space.REQUEST.key().text(in.text()), in.bytes());
            }
        }
        core.apply(changes, Set.of(), meta.repair, Message.REPAIR, null);
    }

    private void finish() {
        Debt root = core.post.outboxes.root(meta.repair);
        core.admission.showAndCheckAll(core.gate.decide());
        meta.isRecovering = false;
        meta.forgottenSteps = meta.lastStep = 1;
        meta.series += 2;
        core.post.outboxes.finish(root);
        core.post.links.forEach(link -> core.post.outboxes.send(link, root, Message.REPAIR | Message.SWEEP, meta.repair, Set.of(), List.of()));
        core.post.recovered();
    }
}
