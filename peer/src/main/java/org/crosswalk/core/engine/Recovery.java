package org.crosswalk.core.engine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.crosswalk.core.delivery.Debt;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.core.recovery.RepeatedRequests;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.protocol.Status;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Store;
import org.crosswalk.value.Tau;

/**
 * The one repair. A peer with a lost or old disk begins a new life with nothing derived, gets its log back, and runs as usual on that and
 * on what its neighbours send again. All that it sends meanwhile is one wave, which ends with "sweep what my earlier lives have said".
 */
final class Recovery {
    private static final String KEPT = "" + Space.LOG.code + Space.REQUEST.code + Space.DEPOSIT.code
            + Space.ID_BLOCK.code + Space.META.code + Space.LOSS.code + Space.REPEAT.code;

    private static final int WHOLE = 1 << 30;

    private final Core core;
    private final Meta meta;
    private final RepeatedRequests requests;
    /** The recovering neighbours that have been sent all so far, each with the depth that it has been told. */
    private final Map<Link, Integer> resent = new LinkedHashMap<>();
    /** Through how many recovering peers all rows have come to each neighbour. */
    private final Map<Link, Integer> depths = new HashMap<>();
    /** The others that are known to recover together with this peer. */
    private final Set<Integer> fellows = new TreeSet<>();
    /** Those that each recovering neighbour has been told of. */
    private final Map<Link, Set<Integer>> toldFellows = new HashMap<>();

    private final OpenWaves openWaves;
    private Tau lastRead = Tau.NONE;
    private boolean hasItsLog;

    Recovery(Core core) {
        this.core = core;
        meta = core.meta;
        requests = new RepeatedRequests(core.plan, core.batch);
        openWaves = new OpenWaves(core);
        core.delivery.links.stream().filter(link -> link.isClosed).forEach(link -> depths.put(link, WHOLE));
    }

    /** A recovery that is cut short begins anew. */
    static void wipe(Store store) {
        Batch batch = new Batch(store);
        Meta meta = new Meta(batch);
        meta.isRecovering = true;
        meta.repair = meta.lastLogged = meta.lastSafe = Tau.NONE;
        meta.series = meta.logged = meta.safe = meta.lastStep = meta.forgottenSteps = 0;
        meta.save(batch);
        batch.commit();
        for (Space space : Space.values()) {
            List<Store.Write> deletes = new ArrayList<>();
            byte[] from = {(byte) space.code};
            while (KEPT.indexOf(space.code) < 0 && from != null) {
                deletes.clear();
                store.scan(
                        from,
                        new byte[] {(byte) (space.code + 1)},
                        (key, _) -> deletes.add(new Store.Write(key, null)) && deletes.size() < 10_000);
                store.write(List.copyOf(deletes));
                from = deletes.size() < 10_000 ? null : deletes.getLast().key();
            }
        }
    }

    Status.Rows repeatedRequests() {
        return requests.status(core.delivery.wallMs());
    }

    boolean takesMessages() {
        return !meta.isRecovering || hasItsLog;
    }

    /** It says nothing until it has all that the healthy neighbours can give. Half of a timeline would rewrite theirs, and the rest would do so again. */
    boolean isGathering() {
        return meta.isRecovering
                && !(hasItsLog
                        && core.delivery.links.stream()
                                .allMatch(link -> depths.containsKey(link) || link.isRecovering));
    }

    List<String> waitingFor() {
        return !meta.isRecovering
                ? List.of()
                : core.delivery.links.stream()
                        .filter(link -> !(hasItsLog
                                ? depths.getOrDefault(link, 0) == WHOLE
                                : core.delivery.deposits.hasLogFrom(link)))
                        .map(link -> link.name)
                        .toList();
    }

    /** The neighbour has begun a new life. */
    void willResend(Link link) {
        resent.remove(link);
        if (depths.getOrDefault(link, WHOLE) != WHOLE) {
            depths.remove(link);
        }
    }

    void hasResent(Link link) {
        core.delivery.rewrites.forEach(
                link,
                kept -> core.delivery.outboxes.send(
                        link,
                        null,
                        kept.flags() | Message.REPAIR | Message.CREDIT,
                        kept.wave(),
                        kept.rests(),
                        kept.changes()));
        if (meta.isRecovering) {
            resent.put(link, 0);
            toldFellows.put(link, new HashSet<>());
        } else {
            saySupplied(link, WHOLE);
        }
    }

    /** Neighbours that recover together count rounds, until a row can have gone through each of them twice. */
    private void tellDepth() {
        int depth = 1
                + core.delivery.links.stream()
                        .mapToInt(link -> depths.getOrDefault(link, link.isRecovering ? 0 : -1))
                        .min()
                        .orElseThrow();
        for (Map.Entry<Link, Integer> told : resent.entrySet()) {
            if (depth > told.getValue()) {
                told.setValue(depth > 2 * (fellows.size() + 1) ? WHOLE : depth);
                saySupplied(told.getKey(), told.getValue());
            }
        }
        resent.values().removeIf(told -> told == WHOLE);
    }

    void note(Link link, Message message) {
        openWaves.note(link, message, depths.containsKey(link));
        if (message.is(Message.SUPPLIED)) {
            depths.merge(
                    link, message.rests().stream().map(Tau::round).findFirst().orElse(WHOLE), Math::max);
            message.rests().stream()
                    .map(Tau::origin)
                    .filter(peer -> peer != core.plan.self)
                    .forEach(fellows::add);
        }
    }

    /** Unless that is all, the message's rests have this peer and its new fellows as their origins, and the depth as their round. */
    private void saySupplied(Link link, int depth) {
        List<Tau> rests = depth == WHOLE
                ? List.of()
                : Stream.concat(
                                Stream.of(core.plan.self),
                                fellows.stream().filter(requireNonNull(toldFellows.get(link))::add))
                        .map(peer -> new Tau(0, peer, depth))
                        .toList();
        core.delivery.outboxes.send(link, null, Message.REPAIR | Message.SUPPLIED, Tau.NONE, rests, List.of());
    }

    /** Returns whether it has done something. */
    boolean work() {
        if (!resent.isEmpty() && hasItsLog && core.jobs.isEmpty()) {
            tellDepth();
        }
        if (!meta.isRecovering || !waitingFor().isEmpty()) {
            return false;
        }
        if (meta.repair.isNone()) {
            core.batch.forEach(
                    Space.LOG.key(),
                    (key, _) -> meta.clock =
                            Math.max(meta.clock, Decoder.ofKey(key).tau().clock()));
            core.delivery.outboxes.begin(
                    core.delivery.outboxes.root(meta.repair = core.clock.forRepair(core.delivery.wallMs())));
            core.delivery.deposits.log().noteRepair(meta.repair);
        } else if (!hasItsLog) {
            replaySome();
        } else if (core.jobs.isEmpty()) {
            openWaves.runAgain();
            finish();
        }
        return true;
    }

    private void replaySome() {
        List<byte[][]> entries = new ArrayList<>();
        int[] bytes = {0};
        core.batch.scan(
                Space.LOG.key(),
                Space.LOG.key().tau(lastRead.next()),
                (key, value) -> entries.add(new byte[][] {key, value}) && (bytes[0] += value.length) < 50_000);
        hasItsLog = entries.isEmpty();
        List<Change> changes = new ArrayList<>();
        for (byte[][] entry : entries) {
            Tau stamp = lastRead = Decoder.ofKey(entry[0]).tau();
            Decoder in = new Decoder(entry[1]);
            in.tau();
            meta.lastLogged = stamp;
            meta.logged++;
            for (Change change : in.list(() -> Change.read(in, stamp))) {
                changes.add(change.at(core.plan.rels.get(change.head), change.feed, change.edit));
                Arrays.stream(change.key).forEach(value -> core.idBlocks.noteEntered(value, core.batch));
            }
            if (in.hasMore()) {
                requests.restore(in.text(), in.bytes(), core.delivery.wallMs());
            }
        }
        changes.forEach(openWaves::note);
        core.apply(changes, Set.of(), meta.repair, Message.REPAIR, null);
    }

    private void finish() {
        Debt root = core.delivery.outboxes.root(meta.repair);
        core.gate.coverEarlyParts(core.replay::nextSerial);
        core.rows.forgetViews();
        core.holds.showAndCheckAll(core.gate.decide());
        meta.isRecovering = false;
        meta.forgottenSteps = meta.lastStep = 1;
        meta.series += 2;
        core.delivery.outboxes.finish(root);
        core.delivery.links.forEach(link -> core.delivery.outboxes.send(
                link, root, Message.REPAIR | Message.SWEEP, meta.repair, Set.of(), List.of()));
        core.delivery.recovered();
    }
}
