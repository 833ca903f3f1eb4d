package org.crosswalk.core.recovery;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.crosswalk.core.delivery.Debt;
import org.crosswalk.core.delivery.Delivery;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.core.delivery.RepairNote;
import org.crosswalk.core.lineage.StampClock;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Firing;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Takes a peer through its recovery, a slice a turn, and answers for it when a neighbour recovers. */
public final class Recovery {
    /** What it needs of the engine. */
    public interface Worker {
        /** Stores own changes as part of the repair, and notes that the ids in their keys are taken. */
        void replay(List<Change> changes);

        /** Before anything is replayed, since the mappings within the peer run at once. */
        void startLate(Change start);

        /** Runs speakers as part of the repair. */
        void speak(Firing firing);

        void restoreHistory(byte[] page);

        /** For a neighbour's changes, which will show without a step of their own. */
        void date(List<Change> changes);

        boolean hasJobs();
    }

    /** Each follows the one before. */
    private enum Phase {
        /** The neighbours give its log back. */
        COLLECTING,
        /** In an upgrade, it stores what its laptops had given. */
        STANDING_IN,
        REPLAYING,
        /** It stores what its healthy neighbours send again. Half of a timeline would rewrite theirs, so no speaker runs. */
        GATHERING,
        /** Each row's speaker says its timeline once. It takes no messages meanwhile. */
        SPEAKING,
        /** It runs as usual, until the neighbours that recover with it have supplied all. */
        EXCHANGING,
        READY
    }

    private static final int SPEAKERS_AT_ONCE = 256;

    private final Layers layers;
    private final Meta meta;
    private final Delivery delivery;
    private final FormerNeighbours formers;
    private final StampClock clock;
    private final Worker worker;
    private final Legacy legacy;
    private final LoggedAliases aliases;
    private final Supplier<List<Change>> standIns;
    private final RecoveryCollisions collisions;
    private final LogReader log;
    private final Supplies supplies;
    private final EarlierLivesDiff differences;
    private final OpenWaves openWaves;
    private final FirstRead firstRead;
    private final RepairNeeds repairNeeds;
    /** The neighbours whose inventories are complete. */
    private final Set<Link> listed = new HashSet<>();

    private final Set<Link> withLeftovers = new HashSet<>();

    private Phase phase;

    /** The retired neighbours whose rows it was to keep, and may lack. */
    private List<Integer> lostSources = List.of();

    /** It has begun to speak before a neighbour that recovers too had supplied all. */
    private boolean hasSpokenEarly;

    private int speakingTable;
    private @Nullable Key lastSpeaker;

    public Recovery(Layers layers, FormerNeighbours formers, StampClock clock, Worker worker, Legacy legacy) {
        this.formers = formers;
        this.layers = layers;
        this.clock = clock;
        this.worker = worker;
        meta = layers.meta();
        delivery = layers.delivery();
        this.legacy = legacy;
        aliases = new LoggedAliases(layers.batch(), legacy.hasPicture());
        standIns = legacy.standIns();
        if (legacy.isWholeStore()) {
            delivery.deposits.noteThatAllIsKept();
            delivery.links.stream().filter(Link::isLaptop).forEach(Link::doNotAwait);
        }
        collisions = new RecoveryCollisions(layers.plan(), layers.batch());
        log = new LogReader(layers.plan(), layers.batch(), meta);
        supplies = new Supplies(layers.plan().self, delivery.links);
        differences = new EarlierLivesDiff(layers.plan(), layers.batch());
        openWaves = new OpenWaves(layers);
        firstRead = new FirstRead(layers);
        repairNeeds = new RepairNeeds(layers.batch());
        phase = meta.isRecovering ? Phase.COLLECTING : Phase.READY;
    }

    public EarlierLivesDiff differences() {
        return differences;
    }

    public Status.Rows repeatedRequests() {
        return collisions.status(delivery.wallMs());
    }

    /** The next page of aliases for the log, which is mostly empty. */
    public byte[] takeUnloggedAliases() {
        return phase == Phase.READY ? aliases.takeUnlogged() : Batch.NOTHING;
    }

    public FirstRead firstRead() {
        return firstRead;
    }

    public boolean takesMessages() {
        return phase == Phase.GATHERING || phase == Phase.EXCHANGING || phase == Phase.READY;
    }

    /** Whether woken speakers are to be dropped, since all will be run later. */
    public boolean isSilent() {
        return phase.compareTo(Phase.SPEAKING) < 0;
    }

    /** The neighbours that it has yet to hear from. One that is there and recovers too is named only once no other is missing. */
    public List<String> waitingFor() {
        if (phase == Phase.READY) {
            return firstRead.waitingFor();
        }
        List<Link> awaited = delivery.links.stream().filter(this::waitsFor).toList();
        List<Link> missing = awaited.stream()
                .filter(link -> !link.isGreeted() || !link.isRecovering())
                .toList();
        return (missing.isEmpty() ? awaited : missing).stream().map(Link::name).toList();
    }

    private boolean waitsFor(Link link) {
        return switch (phase) {
            case COLLECTING, STANDING_IN, REPLAYING ->
                delivery.deposits.awaitsLogFrom(link) || (link.isLaptop && link.isAwaited() && !link.early.areAll());
            case GATHERING -> !hasSentAll(link) || delivery.deposits.sealChecks.awaits(link);
            case SPEAKING, EXCHANGING -> !supplies.hasAllFrom(link) || delivery.deposits.awaitsLogFrom(link);
            case READY -> false;
        };
    }

    private boolean hasSentAll(Link link) {
        return link.early.isEmpty() ? supplies.hasAllFrom(link) && isListed(link) : link.early.areAll();
    }

    private boolean isListed(Link link) {
        return !link.isAwaited() || listed.contains(link);
    }

    /** Those of this peer's changes that are to be sent. */
    public List<Change> lackedBy(Link link, List<Change> changes) {
        return phase == Phase.READY ? changes : differences.lackedBy(link.peer, changes);
    }

    /** What a repair's changes must wait for at a neighbour. One that recovers too finds that out by itself. A repair that may correct itself rests on itself. */
    public Set<Tau> needsOfRepair(Link link, Tau wave, List<Change> changes) {
        if (phase == Phase.READY) {
            return repairNeeds.of(wave);
        }
        Set<Tau> causes = link.isRecovering() ? Set.of() : openWaves.possibleCauses(changes);
        return hasSpokenEarly ? Sets.union(causes, Set.of(wave)) : causes;
    }

    /** For each message, before its changes are applied. Returns false if they must not be, since the peer has to start over. */
    public boolean take(Link link, Message message) {
        if (!formers.check(link, message)) {
            return false;
        }
        if (phase != Phase.READY) {
            openWaves.note(link, message, supplies.hasSomeFrom(link));
            worker.date(message.changes());
        }
        if (message.wave().isRepair() && !message.is(Message.CREDIT)) {
            repairNeeds.add(message.wave(), message.rests());
        }
        switch (message.note()) {
            case RepairNote.Supplied note -> supplies.take(link, note);
            case RepairNote.Inventory note -> takeInventory(link, note);
            case RepairNote.Leftovers note -> differences.ofNeighbour(link.peer).add(note.counts());
            case RepairNote.LostSources note -> differences.noteLostSources(link.peer, note.retired());
            case null -> {}
        }
        return true;
    }

    /** Whether something has turned up that this life has gone on without. */
    public boolean mustStartOver() {
        return formers.mustStartOver();
    }

    /** A later one is of a neighbour that has restarted, or has lost its own disk. It may list what this life has said. */
    private void takeInventory(Link link, RepairNote.Inventory page) {
        if (!isSilent()) {
            return;
        }
        if (page.isFirst()) {
            forgetInventory(link);
        }
        differences.ownAt(link.peer).add(page.counts());
        if (page.isLast()) {
            listed.add(link);
        }
    }

    private void forgetInventory(Link link) {
        listed.remove(link);
        differences.ownAt(link.peer).clear();
    }

    /** The neighbour has begun a new life, and has lost all that it was sent. */
    public void neighbourStartsOver(Link link) {
        supplies.forget(link);
        forgetInventory(link);
        differences.forget(link.peer);
    }

    /** Lists some of what a neighbour's earlier lives have said, from the changes that would take that back. */
    public void sendInventory(Link link, List<Change> retractions, boolean isFirst, boolean isLast) {
        if (isFirst || isLast || !retractions.isEmpty()) {
            tell(link, new RepairNote.Inventory(isFirst, isLast, differences.list(retractions)));
        }
    }

    /** All timelines have been queued for a neighbour that recovers. */
    public void hasResent(Link link) {
        delivery.rewrites.forEach(
                link,
                kept -> delivery.outboxes.send(
                        link,
                        null,
                        kept.flags() | Message.REPAIR | Message.CREDIT,
                        kept.wave(),
                        kept.rests(),
                        kept.changes()));
        if (phase == Phase.READY) {
            tell(link, Supplies.ALL);
        } else {
            supplies.beginTelling(link);
        }
    }

    private void tell(Link link, RepairNote note) {
        delivery.outboxes.sendNote(link, null, Tau.NONE, note);
    }

    /** Does a slice, if it can. Returns whether it has. */
    public boolean work() {
        formers.endChecks();
        if (phase.compareTo(Phase.GATHERING) < 0) {
            delivery.links.stream().filter(Link::isLaptop).forEach(link -> link.early.store(layers.batch()));
        }
        if (worker.hasJobs()) {
            return false;
        }
        if (phase.compareTo(Phase.EXCHANGING) >= 0) {
            supplies.tell(this::tell);
        }
        Phase before = phase;
        switch (phase) {
            case COLLECTING ->
                phase = delivery.links.stream().noneMatch(delivery.deposits::awaitsLogFrom) ? beginRepair() : phase;
            case STANDING_IN -> phase = standInSome();
            case REPLAYING -> phase = replaySome();
            case GATHERING ->
                phase = delivery.links.stream().allMatch(this::hasGatheredFrom) && checkSeals()
                        ? Phase.SPEAKING
                        : phase;
            case SPEAKING -> phase = speakSome();
            case EXCHANGING -> {
                return waitingFor().isEmpty() && endSome();
            }
            case READY -> {}
        }
        return phase != before || phase == Phase.STANDING_IN || phase == Phase.REPLAYING || phase == Phase.SPEAKING;
    }

    private Phase beginRepair() {
        legacy.completeLog();
        layers.batch().forEach(Space.LOG.key(), (key, _) -> {
            meta.clock = Math.max(meta.clock, Decoder.ofKey(key).tau().clock());
        });
        lostSources = SetAside.logThoseOfRetired(layers, clock);
        OvertakenUpdates.repeatOrList(layers, clock, collisions);
        MissedEditions.logStarts(layers, clock, legacy.isWholeStore());
        layers.batch()
                .forEach(
                        Space.LOG.key(),
                        (key, entry) ->
                                LogReader.forEachLateStart(Decoder.ofKey(key).tau(), entry, worker::startLate));
        meta.repair = clock.forRepair(delivery.wallMs());
        delivery.outboxes.begin(root());
        delivery.deposits.log().noteRepair(meta.repair);
        return Phase.STANDING_IN;
    }

    private Phase standInSome() {
        List<Change> changes = standIns.get();
        if (changes.isEmpty()) {
            return Phase.REPLAYING;
        }
        worker.replay(changes);
        return Phase.STANDING_IN;
    }

    private Debt root() {
        return delivery.outboxes.root(meta.repair);
    }

    private Phase replaySome() {
        List<Change> changes = log.next(
                (id, answer) -> collisions.restore(id, answer, delivery.wallMs()),
                worker::restoreHistory,
                delivery.outboxes::notePart);
        changes.forEach(openWaves::note);
        worker.replay(changes);
        return log.isDone() ? Phase.GATHERING : Phase.REPLAYING;
    }

    private boolean hasGatheredFrom(Link link) {
        return link.early.isEmpty() && isListed(link) && (supplies.hasSomeFrom(link) || link.isRecovering());
    }

    /** Returns whether all have answered. */
    private boolean checkSeals() {
        boolean areChecked = true;
        for (Link link : delivery.links) {
            areChecked &= delivery.deposits.sealChecks.check(link, delivery.pages.mark(link.peer));
        }
        return areChecked;
    }

    private Phase speakSome() {
        hasSpokenEarly |= !delivery.links.stream().allMatch(supplies::hasAllFrom);
        List<Rel> tables = layers.plan().rels;
        for (; speakingTable < tables.size(); speakingTable++) {
            Rel table = tables.get(speakingTable);
            List<Row> page =
                    table.speaksAbroad() ? layers.replay().rows.page(table, lastSpeaker, SPEAKERS_AT_ONCE) : List.of();
            lastSpeaker = page.isEmpty() ? null : page.getLast().id;
            if (!page.isEmpty()) {
                worker.speak(layers.replay().fromTheStart(page));
                return Phase.SPEAKING;
            }
        }
        return Phase.EXCHANGING;
    }

    /** Returns a page of leftovers, or if none is left shows the rows. */
    private boolean endSome() {
        for (Link link : delivery.links) {
            Map<Long, Integer> page = differences.ownAt(link.peer).takePage();
            if (!page.isEmpty()) {
                if (withLeftovers.add(link) && !lostSources.isEmpty()) {
                    delivery.outboxes.sendNote(link, root(), meta.repair, new RepairNote.LostSources(lostSources));
                }
                delivery.outboxes.sendNote(link, root(), meta.repair, new RepairNote.Leftovers(page));
                return true;
            }
        }
        Set<Tau> causes = openWaves.possibleCausesUpTo(Tau.NEVER);
        openWaves.runAgain();
        finish(causes);
        return true;
    }

    private void finish(Set<Tau> causesOfLeftovers) {
        Debt root = root();
        layers.gate().coverEarlyParts(layers.replay()::nextSerial);
        layers.replay().rows.forgetViews();
        firstRead.begin();
        layers.holds().showAndCheckAll(firstRead.decide());
        SetAside.discard(layers.batch());
        phase = Phase.READY;
        meta.isRecovering = false;
        meta.forgottenSteps = meta.lastStep = 1;
        delivery.outboxes.finish(root);
        delivery.links.stream()
                .filter(link -> !formers.isUnchecked(link))
                .forEach(link -> delivery.outboxes.send(
                        link,
                        root,
                        Message.REPAIR | Message.SWEEP,
                        meta.repair,
                        withLeftovers.contains(link) ? causesOfLeftovers : Set.of(),
                        List.of()));
        delivery.recovered();
        formers.recovered();
    }
}
