package org.crosswalk.core.admission.waiting;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Excuse;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.reach.Guards;
import org.crosswalk.core.delivery.Notice;
import org.crosswalk.core.delivery.Pages;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.storage.Space;
import org.crosswalk.protocol.Hold;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;

/** Decides which waves show: sealed, nothing stuck that may come here unexcused, what it needs shows, and its origin's earlier ones had their turn. */
public final class Gate implements Pages.Listener {
    private static final long PATIENCE_MS = 6_000;

    private static final class Ticket {
        Tau wave = Tau.NONE;
        long sinceMs;
        final List<PendingWrite> slips = new ArrayList<>(1);
        /** Parked tickets that need this one. */
        Set<Ticket> waiters;
        /** The link, or twice the peer, that it is listed as waiting for; or -1. */
        long waitsFor = -1;
        /** It waits only with the insert of a row that it updates. */
        boolean isRowHeld;
        /** The inserts that it needs by its riders. */
        Set<Tau> ridden = Set.of();
        /** It is only a late part of a transaction that shows already. */
        boolean hasShown;
        /** Of a repair: it stands for all of its origin's transactions since this one. */
        Tau after = Tau.NEVER;

        boolean isCleared;
        boolean isReady;
    }

    final Visibility visibility;
    private final NoticeWriter writer;
    final Constants constants;
    private final LocalFacts facts;
    final Doubts doubts;
    final Plan plan;
    private final Batch batch;
    private final Rows rows;
    private final Pages pages;
    private final TreeMap<Tau, Ticket> tickets = new TreeMap<>();
    /** Those that are not parked. A parked one costs nothing until news of it, or of what it needs, comes. */
    private final TreeMap<Tau, Ticket> active = new TreeMap<>();

    private final TreeMap<Tau, Ticket> listed = new TreeMap<>();
    private final TreeMap<Tau, Ticket> byOrigin = new TreeMap<>(Gate::compareByOrigin);
    private final Map<Integer, TreeSet<Tau>> overdue = new HashMap<>();
    /** By origin. What an origin had not sealed when it lost its disk is completed by its repair, and so needs that. */
    private final Map<Integer, Ticket> repairs = new HashMap<>();
    /** The origins under strict_order. */
    private final BitSet strict = new BitSet();
    /** The origins whose pages it has asked for. */
    private final Set<Integer> followed = new HashSet<>();

    private boolean hasNews;
    private long nowMs;
    private boolean isRecovering;
    private long wakeAtMs = Long.MAX_VALUE;

    public Gate(Plan plan, Batch batch, Rows rows, Visibility visibility, Pages pages) {
        this.plan = plan;
        this.batch = batch;
        this.rows = rows;
        this.visibility = visibility;
        this.pages = pages;
        Guards guards = new Guards(plan);
        constants = new Constants(plan, rows, pages.words);
        facts = new LocalFacts(plan, batch, rows, visibility);
        writer = new NoticeWriter(plan, rows, guards, constants, facts, txn -> rows.isUnsettled.test(txn));
        doubts = new Doubts(plan, constants);
        plan.network.peer(plan.peers.get(plan.self)).trust().strictOrder().stream()
                .mapToInt(plan::peer)
                .filter(peer -> peer >= 0)
                .forEach(strict::set);
        batch.forEach(Space.SLIP.key(), (_, value) -> {
            PendingWrite slip = PendingWrite.read(new Decoder(value));
            slip.serials.forEach(serial -> visibility.pending.put(serial, slip.wave));
            slip.parts(batch).forEach(part -> part.counts().forEach(count -> visibility.hide(count, 1)));
            slip.parts.replaceAll((_, _) -> null);
            attach(slip);
        });
        rows.isUnsettled = txn -> !pages.isSealed(txn) || pages.isStuck(txn) || tickets.containsKey(txn);
        pages.listener = this;
        pages.forEachOpen(this::noticed);
        // Later waves may have passed these.
        batch.forEach(Space.LISTED.key(), (key, value) -> {
            Ticket ticket = wake(Decoder.ofKey(key).tau());
            ticket.waitsFor = new Decoder(value).number();
            listed.put(ticket.wave, ticket);
        });
    }

    public void beginTurn(long nowMs, boolean isRecovering) {
        this.nowMs = nowMs;
        this.isRecovering = isRecovering;
    }

    /** When a seal will be overdue. */
    public long wakeAtMs() {
        return wakeAtMs;
    }

    /** Whether another peer's transaction has yet to have its turn here. */
    public boolean isOpen(Tau stamp) {
        return stamp.isSome()
                && stamp.clock() > 1
                && stamp.origin() != plan.self
                && (!pages.isSealed(stamp)
                        || tickets.get(stamp) instanceof Ticket ticket && !ticket.hasShown
                        || isLeftToRepair(stamp));
    }

    /** Such a transaction has no notices of its own. */
    private boolean isLeftToRepair(Tau stamp) {
        return !repairs.isEmpty()
                && repairs.get(stamp.origin()) instanceof Ticket repair
                && repair.after.isBefore(stamp)
                && stamp.isBefore(repair.wave);
    }

    @Override
    public Tau firstHidden() {
        return tickets.isEmpty() ? Tau.NEVER : tickets.firstKey();
    }

    boolean hasSlips(Tau wave) {
        return tickets.get(wave) instanceof Ticket ticket && !ticket.slips.isEmpty();
    }

    boolean mayNeedOpen(Tau stamp) {
        return isOpen(stamp)
                || stamp.origin() != plan.self
                        && !active.isEmpty()
                        && active.firstKey().isBefore(stamp);
    }

    /** Stores an arrival. Its main slip waits like the others, unless it has been uncovered already. */
    public void file(Arrival arrival, boolean mainWaits) {
        PendingWrite main = arrival.main();
        arrival.watched.forEach(constants::check);
        for (PendingWrite slip : arrival.slips.values()) {
            for (Part part : slip.parts.values()) {
                part.save(batch);
                if (!part.txn().equals(slip.wave) && listed.containsKey(part.txn())) {
                    wake(part.txn());
                }
            }
            if (mainWaits || slip != main) {
                if (!mainWaits) {
                    slip.needs.remove(main.wave);
                }
                slip.save(batch);
                attach(slip);
            }
        }
    }

    /** At the end of a recovery. Some parts of a transaction may have come before it was known that it has to wait. They are hidden again. */
    public void coverEarlyParts(LongSupplier serials) {
        for (Ticket ticket : List.copyOf(tickets.values())) {
            for (Part early : ticket.wave.origin() == plan.self ? List.<Part>of() : Part.allOf(batch, ticket.wave)) {
                if (!visibility.isPending(early.serial())) {
                    batch.delete(Space.PART.key().tau(early.txn()).number(early.serial()));
                    cover(new Part(early.txn(), serials.getAsLong(), early.rows(), early.counts()));
                }
            }
        }
    }

    private void cover(Part part) {
        PendingWrite slip = new PendingWrite(part.txn(), false);
        slip.serials.add(part.serial());
        slip.parts.put(part.txn(), part);
        visibility.pending.put(part.serial(), part.txn());
        part.counts().forEach(count -> visibility.hide(count, 1));
        Stream.concat(part.rows().stream(), part.counts().stream().map(Part.Count::row))
                .map(rows::get)
                .forEach(row -> {
                    rows.reach(row, part.txn());
                    row.events.stream()
                            .filter(event -> event.txn.equals(part.txn()) && !visibility.isPending(event.born))
                            .forEach(event -> event.born = part.serial());
                    rows.changed(row);
                });
        part.save(batch);
        slip.save(batch);
        attach(slip);
    }

    public void drop(Arrival arrival) {
        arrival.slips.values().forEach(slip -> slip.uncover(visibility, batch));
    }

    private void attach(PendingWrite slip) {
        wake(slip.wave).slips.add(slip);
        for (Tau need : slip.needs) {
            if ((!pages.isSealed(need) || isLeftToRepair(need)) && !tickets.containsKey(need)) {
                wake(need);
            }
        }
    }

    private Ticket wake(Tau wave) {
        Ticket ticket = tickets.get(wave);
        if (ticket == null) {
            tickets.put(wave, ticket = new Ticket());
            ticket.wave = wave;
            ticket.sinceMs = nowMs;
            ticket.hasShown = !isRecovering
                    && !isLeftToRepair(wave)
                    && pages.isSealed(wave)
                    && (!pages.isStuck(wave)
                            ? pages.listener != null
                            : batch.get(Space.EXCUSE.key().tau(wave)) != null);
            if (wave.isRepair()) {
                noteRepair(ticket);
            }
            if (strict.get(wave.origin()) && !ticket.hasShown) {
                byOrigin.put(wave, ticket);
            }
        }
        hasNews = true;
        active.put(wave, ticket);
        return ticket;
    }

    private void noteRepair(Ticket repair) {
        int origin = repair.wave.origin();
        Tau after = repair.hasShown
                ? Tau.NEVER
                : pages.isStuck(repair.wave) ? Notice.markOf(pages.notices(repair.wave)) : pages.mark(origin);
        after = repairs.get(origin) instanceof Ticket other ? Tau.min(after, other.after) : after;
        repairs.merge(origin, repair, (a, b) -> a.wave.isAfter(b.wave) ? a : b).after = after;
    }

    @Override
    public void noticed(Tau wave) {
        List<Notice> notices = pages.isStuck(wave) ? Notice.read(pages.notices(wave)) : List.of();
        doubts.noticed(
                wave,
                notices.stream()
                        .filter(notice -> notice.tested() != 0 && notice.to() != plan.self)
                        .toList(),
                waiter -> {
                    if (tickets.containsKey(waiter)) {
                        wake(waiter);
                    }
                });
        if (wave.origin() != plan.self && (pages.isStuck(wave) || tickets.containsKey(wave))) {
            wake(wave).isCleared = false;
        }
        if (!pages.isStuck(wave) && batch.get(Space.EXCUSE.key().tau(wave)) != null) {
            batch.delete(Space.EXCUSE.key().tau(wave));
        }
    }

    @Override
    public void reopened(Tau wave) {
        if (!isOpen(wave)) {
            batch.put(Space.EXCUSE.key().tau(wave), new Encoder().number(0));
        }
    }

    @Override
    public void sealed(int origin, Tau upTo) {
        hasNews = true;
        for (TreeSet<Tau> waves = overdue.get(origin);
                waves != null && !waves.isEmpty() && waves.first().isAtMost(upTo); ) {
            wake(waves.pollFirst());
        }
    }

    @Override
    public Collection<Tau> awaited() {
        return tickets.keySet().stream()
                .filter(wave -> !pages.isSealed(wave))
                .sorted()
                .toList();
    }

    /** The greatest set of waves that may show together. */
    public List<PendingWrite> decide() {
        if (!hasNews && nowMs < wakeAtMs) {
            return List.of();
        }
        wakeAtMs = Long.MAX_VALUE;
        for (Deque<Ticket> open = new ArrayDeque<>(active.values()); !open.isEmpty(); ) {
            Ticket ticket = open.remove();
            ticket.isReady = judge(ticket);
            if (ticket.waiters != null && active.containsKey(ticket.wave)) {
                ticket.waiters.stream()
                        .filter(waiter -> tickets.get(waiter.wave) == waiter && active.put(waiter.wave, waiter) == null)
                        .forEach(open::add);
                ticket.waiters = null;
            }
        }
        while (parkWaiters()) {}
        while (holdBack()) {}
        List<PendingWrite> shown = new ArrayList<>();
        for (Iterator<Ticket> all = active.values().iterator(); all.hasNext(); ) {
            Ticket ticket = all.next();
            if (ticket.isReady) {
                all.remove();
                tickets.remove(ticket.wave);
                if (listed.remove(ticket.wave) != null) {
                    batch.delete(Space.LISTED.key().tau(ticket.wave));
                }
                repairs.remove(ticket.wave.origin(), ticket);
                byOrigin.remove(ticket.wave);
                if (!ticket.slips.isEmpty() && pages.isStuck(ticket.wave)) {
                    Encoder out = new Encoder();
                    batch.put(
                            Space.EXCUSE.key().tau(ticket.wave),
                            out.list(excuses(ticket), excuse -> excuse.write(out)));
                }
                for (PendingWrite slip : ticket.slips) {
                    batch.delete(slip.key());
                    shown.add(slip);
                }
            } else if (isRecovering && pages.isSealed(ticket.wave)) {
                // Its origin's later waves may have been uncovered as they came.
                list(ticket, Notice.link(ticket.wave.origin(), ticket.wave.origin()));
            }
        }
        hasNews = false;
        return shown;
    }

    private boolean judge(Ticket ticket) {
        if (!pages.isSealed(ticket.wave)) {
            if (nowMs < ticket.sinceMs + PATIENCE_MS) {
                wakeAtMs = Math.min(wakeAtMs, ticket.sinceMs + PATIENCE_MS);
            } else {
                park(ticket, Notice.link(ticket.wave.origin(), ticket.wave.origin()));
                if (overdue.computeIfAbsent(ticket.wave.origin(), _ -> new TreeSet<>())
                        .add(ticket.wave)) {
                    pages.askAround(ticket.wave);
                }
            }
            return false;
        }
        if (!ticket.isCleared) {
            boolean isMoot = ticket.hasShown && ticket.slips.isEmpty();
            long absent =
                    !isMoot && ticket.wave.origin() != plan.self && pages.isStuck(ticket.wave) ? absent(ticket) : -1;
            for (int i = 0; i < ticket.slips.size() && !ticket.hasShown && ticket.wave.origin() != plan.self; i++) {
                for (long row : ticket.slips.get(i).doubted) {
                    absent = absent >= 0 ? absent : doubts.absent(ticket.wave, row);
                }
            }
            if (absent >= 0) {
                park(ticket, absent);
                // It may have heard of this only as a guest, and would not hear of the origin's later waves.
                if (ticket.slips.isEmpty() && followed.add(ticket.wave.origin())) {
                    pages.askAround(ticket.wave);
                }
            }
            ticket.isCleared = absent < 0;
        }
        return ticket.isCleared;
    }

    private void park(Ticket ticket, long waitsFor) {
        active.remove(ticket.wave);
        ticket.isReady = false;
        ticket.isRowHeld = false;
        ticket.slips.forEach(slip -> slip.parts.replaceAll((_, _) -> null));
        list(ticket, waitsFor);
    }

    private void list(Ticket ticket, long waitsFor) {
        ticket.waitsFor = waitsFor;
        if (ticket.wave.origin() != plan.self && !ticket.wave.isRepair() && listed.put(ticket.wave, ticket) == null) {
            batch.put(Space.LISTED.key().tau(ticket.wave), new Encoder().number(waitsFor));
        }
    }

    private boolean parkWaiters() {
        boolean hasParked = false;
        for (Ticket ticket : tickets.size() == active.size() ? List.<Ticket>of() : new ArrayList<>(active.values())) {
            Ticket parked = ticket.isReady ? firstNeed(ticket, true) : null;
            if (parked != null) {
                parked.waiters = parked.waiters == null ? new LinkedHashSet<>() : parked.waiters;
                parked.waiters.add(ticket);
                park(ticket, parked.waitsFor);
                ticket.isRowHeld = ticket.slips.stream().anyMatch(slip -> slip.inserts.contains(parked.wave));
                hasParked = true;
            }
        }
        return hasParked;
    }

    private static int compareByOrigin(Tau one, Tau other) {
        return one.origin() != other.origin() ? Integer.compare(one.origin(), other.origin()) : one.compareTo(other);
    }

    private boolean blocks(Ticket other, boolean isParked) {
        return isParked ? !active.containsKey(other.wave) : !other.isReady;
    }

    private Ticket firstNeed(Ticket ticket, boolean isParked) {
        if (!repairs.isEmpty()
                && repairs.get(ticket.wave.origin()) instanceof Ticket repair
                && repair.wave.isAfter(ticket.wave)
                && blocks(repair, isParked)) {
            return repair;
        }
        if (strict.get(ticket.wave.origin())
                && byOrigin.lowerEntry(ticket.wave) instanceof Map.Entry<Tau, Ticket> earlier
                && earlier.getValue().wave.origin() == ticket.wave.origin()
                && blocks(earlier.getValue(), isParked)) {
            return earlier.getValue();
        }
        for (Tau insert : ticket.ridden) {
            if (tickets.get(insert) instanceof Ticket other && !other.hasShown && blocks(other, isParked)) {
                return other;
            }
        }
        for (int i = 0; i < ticket.slips.size(); i++) {
            if (!ticket.slips.get(i).needs.isEmpty()) {
                for (Tau need : ticket.slips.get(i).needs) {
                    if (tickets.get(need) instanceof Ticket other && blocks(other, isParked)) {
                        return other;
                    }
                }
            }
        }
        return null;
    }

    private boolean holdBack() {
        boolean hasHeld = false;
        Set<Integer> blocked = new HashSet<>();
        for (Ticket ticket : active.values()) {
            if (ticket.isReady && (blocked.contains(ticket.wave.origin()) || firstNeed(ticket, false) != null)) {
                ticket.isReady = false;
                hasHeld = true;
            }
            if (!ticket.isReady && ticket.waitsFor < 0) {
                blocked.add(ticket.wave.origin());
            }
        }
        return hasHeld;
    }

    private Set<Excuse> excuses(Ticket ticket) {
        Set<Excuse> excuses = new LinkedHashSet<>();
        if (batch.get(Space.EXCUSE.key().tau(ticket.wave)) instanceof byte[] earlier) {
            Decoder in = new Decoder(earlier);
            excuses.addAll(in.list(() -> Excuse.read(in)));
        }
        ticket.slips.forEach(slip -> excuses.addAll(slip.excuses));
        return excuses;
    }

    /** A peer behind which something is stuck that may come here and is not excused, or -1. */
    private long absent(Ticket ticket) {
        ticket.ridden = new TreeSet<>();
        for (Notice notice : new MissedChanges(
                        plan,
                        constants.reach(),
                        facts,
                        ticket.wave,
                        excuses(ticket),
                        isRecovering ? ticket.wave : Tau.NEVER)
                .among(Notice.read(pages.notices(ticket.wave)))) {
            if (notice.insert().isNone()) {
                return Notice.link(notice.from(), notice.to());
            }
            ticket.ridden.add(notice.insert());
        }
        return -1;
    }

    @Override
    public Notice describe(int to, Tau wave, Tau insert, Change change) {
        return writer.describe(to, wave, insert, change);
    }

    private String name(int from, int to) {
        return (to == plan.self || to == from ? "" : plan.atlas.numbers.name(to) + " to hear from ")
                + plan.atlas.numbers.name(from);
    }

    public boolean isIdle() {
        return active.isEmpty();
    }

    public int count() {
        return listed.size();
    }

    public void list(Tau after, int limit, SortedMap<Tau, Hold> into) {
        listed.tailMap(after, false).values().stream()
                .limit(limit)
                .forEach(ticket -> into.putIfAbsent(
                        ticket.wave,
                        new Hold(
                                plan.name(ticket.wave),
                                ticket.isRowHeld ? "row_held" : "waiting_for_peer",
                                "it waits for " + name((int) (ticket.waitsFor >> 32), (int) ticket.waitsFor),
                                plan.rels.getFirst().table,
                                List.of(),
                                ticket.wave.sortable())));
    }
}
