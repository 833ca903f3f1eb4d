package org.crosswalk.core.admission.waiting;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.reach.Guards;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.core.delivery.Notice;
import org.crosswalk.core.delivery.Notice.StuckMessage;
import org.crosswalk.core.delivery.Pages;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.value.Tau;

/** Keeps each wave from readers until it has its turn. It takes arrivals from the engine, and seals and notices from delivery. */
public final class Gate implements Pages.Listener {
    private final Plan plan;
    private final Batch batch;
    private final Rows rows;
    private final Visibility visibility;
    private final Pages pages;
    private final Guards guards;
    private final Constants constants;
    private final KnownKeys keys;
    private final OpenGuards openGuards;
    private final NoticeWriter noticeWriter;
    private final StaleRows staleRows;
    private final HiddenRelatives hiddenRelatives;
    private final ReturningRows returningRows;
    private final WaveTable waves;
    private final Precedence precedence;
    private final Completeness completeness;
    private final Decision decision;

    private boolean isLoaded;
    private boolean hasNews;
    private long nowMs;
    private boolean isRecovering;

    public Gate(Plan plan, Batch batch, Rows rows, Visibility visibility, Pages pages) {
        this.plan = plan;
        this.batch = batch;
        this.rows = rows;
        this.visibility = visibility;
        this.pages = pages;
        guards = new Guards(plan);

        constants = new Constants(plan, rows, pages.words, guards);
        keys = new KnownKeys(plan, batch, constants.reach());
        openGuards = new OpenGuards(plan, batch, rows);
        LocalFacts facts = new LocalFacts(plan, batch, rows, visibility, keys);
        noticeWriter = new NoticeWriter(plan, rows, guards, constants, facts, this::isUnsettled);
        staleRows = new StaleRows(plan, rows, constants);
        hiddenRelatives = new HiddenRelatives(plan, rows, visibility);
        returningRows = new ReturningRows(plan, rows, visibility, staleRows, hiddenRelatives);
        waves = new WaveTable(plan, batch);
        precedence = new Precedence(waves, visibility, pages);
        completeness = new Completeness(
                plan,
                batch,
                pages,
                constants,
                facts,
                openGuards,
                staleRows,
                new RemovalChecks(plan, rows, visibility),
                returningRows);
        decision = new Decision(waves, precedence, completeness, pages);
        load();
    }

    private void load() {
        PendingWrite.forEachStored(
                batch,
                write -> {
                    write.cover(visibility, batch);
                    attach(write);
                },
                visibility::trim);
        isLoaded = true;
        rows.isUnsettled = this::isUnsettled;
        pages.listener = this;
        pages.forEachOpen(this::noticed);
        waves.relist(this::wake);
    }

    public void beginTurn(long nowMs, boolean isRecovering) {
        this.nowMs = nowMs;
        this.isRecovering = isRecovering;
        visibility.trim();
        waves.trim();
        staleRows.trim();
    }

    /** When a seal will be overdue. */
    public long wakeAtMs() {
        return decision.wakeAtMs();
    }

    /** Whether another peer's transaction has yet to have its turn here. */
    public boolean isOpen(Tau stamp) {
        return stamp.isDated()
                && stamp.origin() != plan.self
                && (!pages.isSealed(stamp)
                        || (waves.get(stamp) instanceof OpenWave wave && !wave.hasShown)
                        || precedence.isLeftToRepair(stamp));
    }

    /** Whether it is unsealed or stuck, or waits here. */
    boolean isUnsettled(Tau txn) {
        return !pages.isSealed(txn) || pages.isStuck(txn) || waves.get(txn) != null;
    }

    /** Whether all of its own wave has arrived everywhere. It may still wait here. */
    boolean isSettled(Tau txn) {
        return pages.isSealed(txn) && !pages.isStuck(txn);
    }

    /** That may read many from the store. */
    public List<Tau> wavesWithWrites() {
        return waves.stamps().stream().filter(this::hasWrites).toList();
    }

    /** Whether its origin has lost its disk before it had sealed it. */
    public boolean isLeftToRepair(Tau stamp) {
        return precedence.isLeftToRepair(stamp);
    }

    boolean hasWrites(Tau stamp) {
        return waves.get(stamp) instanceof OpenWave wave && !wave.writes.isEmpty();
    }

    /** What has come of a wave that is still to show. */
    public List<PendingWrite> writesOf(Tau stamp) {
        return waves.get(stamp) instanceof OpenWave wave ? wave.writes : List.of();
    }

    /** The waves of an origin whose seals are overdue, the oldest first. One mark is likely to seal them all. */
    public List<Tau> overdueOf(int origin) {
        return decision.overdueOf(origin);
    }

    boolean mayNeedOpen(Tau stamp) {
        return isOpen(stamp) || (stamp.origin() != plan.self && waves.hasActiveBefore(stamp));
    }

    Plan plan() {
        return plan;
    }

    Visibility visibility() {
        return visibility;
    }

    Constants constants() {
        return constants;
    }

    OpenGuards openGuards() {
        return openGuards;
    }

    KnownKeys keys() {
        return keys;
    }

    HiddenRelatives hiddenRelatives() {
        return hiddenRelatives;
    }

    ReturningRows returningRows() {
        return returningRows;
    }

    StaleRows staleRows() {
        return staleRows;
    }

    /** Stores an arrival. Its main write waits like the others, unless the caller uncovers it at once. */
    public void file(Arrival arrival, boolean mainWaits) {
        Tau main = arrival.main().wave();
        arrival.finish(precedence.openRepairs());
        constants.check(arrival.mayOverrule());
        arrival.undermined().forEach((stamp, table) -> amend(stamp, write -> write.denyExcuses(table)));
        arrival.setbacksOfOthers()
                .forEach(setback ->
                        amend(setback.txn(), write -> write.setbacks().add(setback)));
        arrival.undoneEchoes()
                .forEach(stamp -> amend(stamp, write -> write.needs().add(main)));
        arrival.needsOfOthers()
                .forEach((stamp, need) -> amend(stamp, write -> write.needs().add(need)));
        if (!arrival.undoneEchoes().isEmpty()) {
            wake(main);
        }
        for (PendingWrite write : arrival.writes()) {
            write.saveParts(batch);
            for (Tau txn : write.transactions()) {
                if (!txn.equals(write.wave()) && waves.get(txn) instanceof OpenWave other && other.absence() != null) {
                    wake(txn);
                }
            }
            if (!mainWaits) {
                write.needs().remove(main);
            }
            if (mainWaits || !write.wave().equals(main)) {
                write.save(batch);
                attach(write);
            }
        }
    }

    /** Has a wave judged again, after a change of its writes that says whether it has changed one. */
    private void amend(Tau stamp, Predicate<PendingWrite> change) {
        OpenWave wave = wake(stamp);
        wave.doubt();
        for (PendingWrite write : wave.writes) {
            if (change.test(write)) {
                write.save(batch);
            }
        }
    }

    /** Forgets an own transaction that is refused. */
    public void drop(Arrival arrival) {
        arrival.writes().forEach(write -> write.uncover(visibility, batch));
    }

    /** At the end of a recovery. Some parts of a transaction may have come before it was known that it has to wait. They are hidden again. */
    public void coverEarlyParts(LongSupplier serials) {
        for (Tau stamp : waves.stamps()) {
            for (Part early : stamp.origin() == plan.self ? List.<Part>of() : Part.allOf(batch, stamp)) {
                if (!visibility.isPending(early.serial())) {
                    early.delete(batch);
                    cover(early, serials.getAsLong());
                }
            }
        }
    }

    private void cover(Part early, long serial) {
        Tau txn = early.txn();
        PendingWrite write = new PendingWrite(txn, false);
        write.addSerial(serial, visibility);
        early.rows().forEach(row -> write.addRow(txn, row));
        early.counts().forEach(count -> write.addCount(txn, count, visibility));
        early.items().map(rows::get).forEach(row -> {
            rows.reach(row, txn);
            row.events.stream()
                    .filter(event -> event.txn.equals(txn) && !visibility.isPending(event.born))
                    .forEach(event -> event.born = serial);
            rows.changed(row);
        });
        write.saveParts(batch);
        write.save(batch);
        attach(write);
    }

    private void attach(PendingWrite write) {
        OpenWave wave = wake(write.wave());
        wave.writes.add(write);
        if (write.needs().stream().anyMatch(write.wave()::isAtMost)) {
            wave.doubt();
        }
        pages.keepFollowing(write.wave().origin());
        for (Tau need : write.needs()) {
            if ((!pages.isSealed(need) || precedence.isLeftToRepair(need)) && waves.get(need) == null) {
                wake(need);
            }
        }
    }

    /** Has a wave looked at in the next decision. */
    private OpenWave wake(Tau stamp) {
        OpenWave wave = waves.get(stamp);
        if (wave == null) {
            wave = new OpenWave(stamp, nowMs, hasShown(stamp));
            precedence.opened(wave);
        }
        waves.activate(wave);
        hasNews = true;
        return wave;
    }

    /** Of a wave that is not open. One that is sealed and not stuck has had its turn, unless a start has just found writes of it. */
    private boolean hasShown(Tau stamp) {
        return !isRecovering
                && !precedence.isLeftToRepair(stamp)
                && pages.isSealed(stamp)
                && (pages.isStuck(stamp) ? completeness.hasShownWhileStuck(stamp) : isLoaded);
    }

    @Override
    public void noticed(Tau stamp) {
        boolean isStuck = pages.isStuck(stamp);
        List<Notice> notices = pages.noticesOf(stamp);
        inviteTargets(stamp.origin(), notices);
        for (Tau waiter : staleRows.noticed(stamp, notices)) {
            if (waves.get(waiter) != null) {
                wake(waiter);
            }
        }
        if (stamp.origin() != plan.self && (isStuck || waves.get(stamp) != null)) {
            OpenWave wave = wake(stamp);
            wave.hasNotices = isStuck;
            wave.doubt();
        }
        if (!isStuck) {
            completeness.noLongerStuck(stamp);
        }
    }

    private void inviteTargets(int origin, List<Notice> notices) {
        Set<Integer> seen = new HashSet<>(0);
        for (Notice notice : notices) {
            for (int constant : notice.constants()) {
                if (seen.add(constant)) {
                    guards.targetsOf(constant).forEach(target -> pages.invite(target, origin));
                }
            }
        }
    }

    @Override
    public boolean minds(Tau stamp) {
        return waves.get(stamp) != null || staleRows.knows(stamp);
    }

    @Override
    public void reopened(Tau stamp) {
        if (!isOpen(stamp)) {
            completeness.noteShown(stamp);
        }
    }

    @Override
    public void sealed(int origin, Tau upTo) {
        hasNews = true;
        decision.takeOverdue(origin, upTo).forEach(this::wake);
    }

    @Override
    public Collection<Tau> awaited() {
        return decision.unsealed();
    }

    @Override
    public Tau firstHidden() {
        return waves.first();
    }

    @Override
    public Collection<Notice> describe(int to, Tau insert, Message message) {
        return noticeWriter.describe(to, insert, message);
    }

    /** The writes that are to show now, in one step. A wave that this peer had shown before it lost its disk lacks nothing. */
    public List<PendingWrite> decide(Predicate<Tau> hadShown) {
        if (!hasNews && nowMs < decision.wakeAtMs()) {
            return List.of();
        }
        List<PendingWrite> shown = new ArrayList<>();
        for (OpenWave wave : decision.ready(nowMs, isRecovering, hadShown)) {
            waves.admit(wave);
            precedence.admitted(wave);
            completeness.admitted(wave);
            wave.writes.forEach(write -> write.delete(batch));
            shown.addAll(wave.writes);
        }
        for (OpenWave wave : isRecovering ? waves.active() : List.<OpenWave>of()) {
            // Its origin's later waves may have been uncovered as they came.
            if (pages.isSealed(wave.stamp)) {
                waves.list(wave, Absence.ofSeal(wave.stamp));
            }
        }
        hasNews = false;
        return shown;
    }

    public boolean isIdle() {
        return waves.active().isEmpty();
    }

    /** The other peers at the ends of the link that a wave waits for. */
    public Stream<String> awaitedPeers(Tau stamp) {
        return waves.get(stamp) instanceof OpenWave wave && wave.absence() instanceof Absence absence
                ? Stream.of(cause(absence).from(), cause(absence).to())
                        .filter(peer -> peer != plan.self)
                        .map(plan::peerName)
                : Stream.empty();
    }

    /** How many transactions are listed as waiting. */
    public int count() {
        return waves.listed();
    }

    /** Adds the first of those after this one, unless they are there already. */
    public void list(Tau after, int limit, SortedMap<Tau, Hold> into) {
        Map<Tau, Absence> page = new HashMap<>();
        waves.forEachListed(after, (stamp, absence) -> page.put(stamp, absence) == null && page.size() < limit);
        page.forEach((stamp, absence) -> into.putIfAbsent(
                stamp,
                new Hold(
                        plan.name(stamp),
                        absence.isOfRow() ? "row_held" : "waiting_for_peer",
                        cause(absence).describe(plan),
                        AwaitedTable.of(plan, pages, stamp),
                        List.of(),
                        stamp.sortable())));
    }

    /** What has gone into a repair waits for what that does. */
    private Absence cause(Absence absence) {
        if (!absence.isInRepair()) {
            return absence;
        }
        return pages.stuckInRepairOf(absence.to()).stream()
                .min(Comparator.comparing(StuckMessage::isPutOff).thenComparing(stuck -> stuck.to() != plan.self))
                .map(stuck -> new Absence(stuck.from(), stuck.to(), stuck.isPutOff(), false))
                .orElse(absence);
    }
}
