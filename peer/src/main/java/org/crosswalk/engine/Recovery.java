package org.crosswalk.engine;

import java.util.*;
import org.crosswalk.admission.Arrival;
import org.crosswalk.delivery.*;
import org.crosswalk.meaning.Tau;
import org.crosswalk.replay.Change;
import org.crosswalk.store.*;

/**
 * A peer with a lost or old disk begins a new life with nothing derived. It loads the base: its log and its neighbours' timelines, less the
 * waves that may still be open somewhere. Then it runs those waves again as themselves. Its neighbours keep only what is news ({@link Mending}).
 */
final class Recovery {
    private static final String KEPT = "" + Space.LOG.code + Space.REQUEST.code + Space.DEPOSIT.code + Space.ID_BLOCK.code + Space.META.code;

    private final Core core;
    private final Meta meta;
    /** The transactions of the log, and those of them that no other follows. */
    private final TreeSet<Long> logged = new TreeSet<>(Set.of(0L));
    private final Set<Long> leaves = new TreeSet<>(logged);
    /** By wave: what was done, perhaps only because an open message of that wave had the same effect. It runs as part of that. */
    private final Map<Long, List<Change>> besideOpen = new HashMap<>();
    private Phase phase = Phase.LOG;

    private enum Phase { LOG, OWN, BASE, WAVES }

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

    List<String> waitingFor() {
        return core.post.links.stream().filter(link -> meta.isRecovering && !(link.hasReturnedLog() && (link.hasSupplied || link.isFellow && phase == Phase.LOG)))
                .map(link -> link.name).toList();
    }

    /**
     * What had left nothing undone runs first, so that whatever is news falls to a wave that is still open. Within a wave the message with the
     * earliest tau runs first, and adopts the orphans: it cannot descend from them.
     */
    private void queue(boolean isDone, long wave, long firstTau, Link link, long seq) {
        core.batch.put(Space.AGENDA.key().flag(!isDone).fixed64(wave).fixed64(firstTau).signed(link == null ? -1 : link.index).fixed64(seq), Batch.NOTHING);
    }

    void take(Link link, Incoming incoming) {
        Message message = incoming.message();
        link.hasSupplied |= message.is(Message.END);
        if (message.is(Message.BASE) || message.is(Message.END)) {
            addToBase(message.changes());
            return;
        }
        if (incoming.is(Incoming.AGAIN) || message.is(Message.COVERED)) {
            addToBase(opposite(message.changes()));
        }
        core.shelve(link, incoming);
        queue(incoming.is(Incoming.DONE) && (!message.is(Message.FIRST) || core.post.pages.isClosed(message.wave())), message.wave(),
                message.changes().stream().mapToLong(change -> change.tau).min().orElse(Long.MAX_VALUE), link, incoming.seq());
    }

    private static List<Change> opposite(List<Change> changes) {
        return changes.stream().map(c -> new Change(c.head, c.key, c.tau, c.source, c.kind, c.body, -c.count).at(c.rel, c.feed, c.edit)).toList();
    }

    private void addToBase(List<Change> changes) {
        core.jobs.fire(applyUncovered(changes), null, Message.BASE, 0, changes.size());
    }

    private org.crosswalk.replay.Firing applyUncovered(List<Change> changes) {
        Arrival arrival = new Arrival(core.gate, core.replay, 0, Arrival.Kind.SUPPLY, 0);
        var firing = core.replay.apply(changes, arrival);
        core.gate.file(arrival, false);
        arrival.main().uncover(core.curtain, core.batch);
        return firing;
    }

    /** Returns whether it has done something. */
    boolean work() {
        List<Link> links = core.post.links;
        if (!meta.isRecovering) {
            return false;
        } else if (phase == Phase.LOG && links.stream().allMatch(Link::hasReturnedLog)) {
            core.batch.forEach(Space.LOG.key(), (key, _) -> meta.clock = Math.max(meta.clock, Tau.clock(Decoder.ofKey(key).fixed64())));
            core.batch.setCounter("last repair", meta.repair = core.drawStamp(true));
            phase = Phase.OWN;
        } else if (phase == Phase.OWN) {
            phase = readSome() ? Phase.OWN : Phase.BASE;
        } else if (phase == Phase.BASE && core.jobs.isEmpty() && links.stream().allMatch(link -> link.hasSupplied || link.isFellow) && core.post.muster.isOver(1)) {
            phase = Phase.WAVES;
        } else if (phase == Phase.WAVES && runSome()) {
            return true;
        } else if (phase == Phase.WAVES && core.jobs.isEmpty() && (links.stream().anyMatch(link -> link.isFellow && link.hasSupplied) || core.post.muster.isOver(2))) {
            finish();
        } else {
            return false;
        }
        return true;
    }

    /** An entry whose predecessor is lost is dropped: it was never sealed. */
    private boolean readSome() {
        List<byte[][]> entries = new ArrayList<>();
        int[] bytes = {0};
        core.batch.scan(Space.LOG.key(), Space.LOG.key().fixed64(meta.lastLogged + 1),
                (key, value) -> entries.add(new byte[][] {key, value}) && (bytes[0] += value.length) < 50_000);
        List<Change> base = new ArrayList<>();
        for (byte[][] entry : entries) {
            long stamp = Decoder.ofKey(entry[0]).fixed64();
            Decoder in = new Decoder(entry[1]);
            long predecessor = in.number();
            if (!logged.contains(predecessor)) {
                core.batch.delete(entry[0]);
                continue;
            }
            logged.add(meta.lastLogged = stamp);
            leaves.remove(predecessor);
            leaves.add(stamp);
            meta.logged++;
            List<Change> changes = changes(in, stamp);
            changes.forEach(change -> Arrays.stream(change.key).forEach(value -> core.idBlocks.noteEntered(value, core.batch)));
            if (stamp <= core.post.pages.lastWhole(core.plan.self)) {
                base.addAll(changes);
            } else {
                queue(core.post.pages.isClosed(stamp), stamp, 0, null, 0);
            }
            if (in.hasMore()) {
                core.batch.put(Space.REQUEST.key().text(in.text()), in.bytes());
            }
        }
        addToBase(base);
        return !entries.isEmpty();
    }

    private List<Change> changes(Decoder entry, long stamp) {
        List<Change> changes = entry.list(() -> Change.read(entry, stamp));
        changes.forEach(change -> change.at(core.plan.rels.get(change.head), 0, change.edit));
        return changes;
    }

    private boolean hasOpenPart(long wave) {
        boolean[] has = {false};
        Encoder prefix = Space.AGENDA.key().flag(true).fixed64(wave);
        core.batch.scan(prefix, prefix, (_, _) -> !(has[0] = true));
        return has[0];
    }

    /** Returns whether some may be left. */
    private boolean runSome() {
        List<byte[]> keys = new ArrayList<>();
        core.batch.scan(Space.AGENDA.key(), Space.AGENDA.key(), (key, _) -> (keys.size() < 100 || Arrays.equals(key, 0, 10, keys.getLast(), 0, 10)) && keys.add(key));
        Outboxes outboxes = core.post.outboxes;
        for (byte[] key : keys) {
            core.batch.delete(key);
            Decoder in = Decoder.ofKey(key);
            boolean isOpen = in.flag();
            long wave = in.fixed64();
            in.fixed64();
            int from = (int) in.signed();
            if (!isOpen && from >= 0 && hasOpenPart(wave)) {
                besideOpen.computeIfAbsent(wave, _ -> new ArrayList<>()).addAll(core.shelved(core.post.links.get(from), in.fixed64(), 0).getFirst().message().changes());
                continue;
            }
            Debt debt;
            if (from < 0) {
                Decoder entry = new Decoder(core.batch.get(Space.LOG.key().fixed64(wave)));
                entry.number();
                List<Change> changes = changes(entry, wave);
                core.jobs.fire(applyUncovered(changes), debt = isOpen ? outboxes.root(wave) : null, 0, wave, changes.size());
            } else {
                Link link = core.post.links.get(from);
                Incoming incoming = core.shelved(link, in.fixed64(), 0).getFirst();
                Message message = incoming.message();
                core.jobs.fire(applyUncovered(message.changes()), debt = isOpen ? outboxes.debtFor(link, incoming) : null, message.inherited(), wave, message.changes().size());
            }
            if (isOpen && besideOpen.remove(wave) instanceof List<Change> changes) {
                core.jobs.fire(applyUncovered(changes), debt, 0, wave, changes.size());
            }
            for (Link link : core.post.links) {
                if (isOpen && link.orphans.remove(wave)) {
                    outboxes.send(link, debt, Message.ADOPT, wave, Set.of(), List.of());
                }
            }
        }
        return keys.size() >= 100;
    }

    /** What did not show before goes behind the curtain again, in the order in which it came. Nothing follows from that for others. */
    private void hideAgain(Link link) {
        for (List<Incoming> some = core.shelved(link, 0, 1_000); !some.isEmpty(); some = core.shelved(link, some.getLast().seq() + 1, 1_000)) {
            for (Incoming incoming : some) {
                core.batch.delete(Space.SHELF.key().number(link.index).fixed64(incoming.seq()));
                if (incoming.is(Incoming.SHOWN)) {
                    core.gate.wasShown(incoming.message());
                } else if (!incoming.message().changes().isEmpty()) {
                    core.hide(link, incoming, incoming.message().changes());
                }
            }
        }
    }

    private void finish() {
        for (Link link : core.post.links) {
            core.shelved(link, 0, Integer.MAX_VALUE).reversed().stream().filter(incoming -> !incoming.is(Incoming.SHOWN))
                    .forEach(incoming -> applyUncovered(opposite(incoming.message().changes())));
        }
        core.post.links.forEach(this::hideAgain);
        core.admission.showAndCheckAll(core.gate.decide());
        meta.isRecovering = false;
        meta.forgottenSteps = meta.lastStep = 1;
        meta.series += 2;
        logged.add(meta.repair);
        core.batch.put(Space.GAPS.key(), new Encoder().longs(leaves.stream().flatMapToLong(leaf -> java.util.stream.LongStream.of(leaf, logged.higher(leaf))).toArray()));
        logged.clear();
        Outboxes outboxes = core.post.outboxes;
        Debt root = outboxes.root(meta.repair);
        outboxes.begin(root);
        outboxes.finish(root);
        for (Link link : core.post.links) {
            link.orphans.forEach(wave -> outboxes.send(link, root, Message.ADOPT, wave, Set.of(), List.of()));
            outboxes.send(link, root, Message.REPAIR | Message.END, meta.repair, Set.of(), List.of());
        }
        core.post.recovered();
    }
}
