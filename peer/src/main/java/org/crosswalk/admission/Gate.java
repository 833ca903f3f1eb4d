package org.crosswalk.admission;

import java.util.*;
import org.crosswalk.delivery.Link;
import org.crosswalk.delivery.Message;
import org.crosswalk.delivery.Notice;
import org.crosswalk.delivery.Pages;
import org.crosswalk.meaning.*;
import org.crosswalk.protocol.Hold;
import org.crosswalk.replay.*;
import org.crosswalk.store.*;
import org.crosswalk.value.Value;

/** Decides which waves show: sealed, nothing stuck that may come here unexcused, what it needs shows, and its origin's earlier ones had their turn. */
public final class Gate implements Pages.Listener {
    private static final long PATIENCE_MS = 6_000;

    /** A sealed wave that needs one under way is listed after so long, and then keeps back no other of its origin. */
    private static final long NEED_MS = 3_000;

    private static final class Ticket {
        long wave;
        long sinceMs;
        final List<Slip> slips = new ArrayList<>(1);
        /** Parked tickets that need this one. */
        Set<Ticket> waiters;
        /** What it is listed as waiting for, or null. */
        String waitsFor;
        boolean isRowHeld;
        /** It is only a late part of a transaction that shows already. */
        boolean hasShown;
        boolean isCleared;
        boolean isReady;
    }

    final Curtain curtain;
    private final Plan plan;
    private final Batch batch;
    private final Rows rows;
    private final Pages pages;
    private final Map<Long, Ticket> tickets = new HashMap<>();
    /** Those that are not parked. A parked one costs nothing until news of it, or of what it needs, comes. */
    private final TreeMap<Long, Ticket> active = new TreeMap<>();
    private final TreeMap<Long, Ticket> listed = new TreeMap<>();
    private final Map<Integer, TreeSet<Long>> overdue = new HashMap<>();
    /** The gaps of each stuck repair. A wave in a gap went with its origin's disk, and needs the repair that takes it back. */
    private final Map<Long, long[]> repairs = new HashMap<>();
    private Reach reach;
    private final Set<Integer> guardTags;
    private boolean hasNews;
    public long nowMs;
    public boolean isRecovering;
    public long wakeAtMs = Long.MAX_VALUE;

    public Gate(Plan plan, Batch batch, Rows rows, Curtain curtain, Pages pages) {
        this.plan = plan;
        this.batch = batch;
        this.rows = rows;
        this.curtain = curtain;
        this.pages = pages;
        reach = new Reach(plan, pages.overruled);
        guardTags = new HashSet<>(reach.guardConstants.stream().map(plan::tag).toList());
        batch.forEach(Space.SLIP.key(), (_, value) -> {
            Slip slip = Slip.read(new Decoder(value));
            slip.serials.forEach(serial -> curtain.pending.put(serial, slip.wave));
            slip.parts(batch).forEach(part -> part.counts().forEach(count -> curtain.hide(count, 1)));
            slip.parts.replaceAll((_, _) -> null);
            attach(slip);
        });
        rows.isUnsettled = txn -> !pages.isSealed(txn) || pages.isStuck(txn) || tickets.containsKey(txn);
        pages.listener = this;
        pages.forEachOpen(this::noticed);
    }

    /** Whether another peer's transaction has yet to have its turn here. */
    boolean isOpen(long stamp) {
        return stamp > 0 && Tau.clock(stamp) > 1 && Tau.origin(stamp) != plan.self && (!pages.isSealed(stamp) || tickets.get(stamp) instanceof Ticket ticket && !ticket.hasShown);
    }

    boolean hasSlips(long wave) {
        return tickets.get(wave) instanceof Ticket ticket && !ticket.slips.isEmpty();
    }

    /** A constant outside the key says where a row may go only while no row of that table has had two values there. */
    void watchConstants(Row row, Change change) {
        for (int column : reach.constantColumns(row.rel)) {
            Cell given = change.kind == State.END ? null : change.body.cells()[column];
            Claim image = given == null ? null : row.line(Long.MAX_VALUE).image();
            if (image != null && image.cells()[column] != null && !image.cells()[column].value().equals(given.value())) {
                pages.overrule(Reach.id(row.rel));
            }
        }
    }

    @Override
    public void overruled() {
        reach = new Reach(plan, pages.overruled);
    }

    @Override
    public Collection<Long> hidden(Link link) {
        return tickets.values().stream().flatMap(ticket -> ticket.slips.stream()).filter(slip -> slip.era == link.era).map(slip -> slip.seq).sorted().toList();
    }

    /** In a recovery: an earlier life has shown this. */
    public void wasShown(Message message) {
        if (pages.isStuck(message.wave())) {
            Ticket ticket = wake(message.wave());
            ticket.hasShown = true;
            Set<Slip.Excuse> excuses = excuses(ticket);
            excuses.addAll(Arrival.excuses(message));
            save(ticket.wave, excuses);
        }
    }

    private void save(long wave, Set<Slip.Excuse> excuses) {
        Encoder out = new Encoder();
        batch.put(Space.EXCUSE.key().fixed64(wave), out.list(excuses, excuse -> excuse.write(out)));
    }

    /** Stores an arrival. Its main slip waits like the others, unless it has been uncovered already. */
    public void file(Arrival arrival, boolean mainWaits) {
        Slip main = arrival.main();
        for (Slip slip : arrival.slips.values()) {
            for (Part part : slip.parts.values()) {
                part.save(batch);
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

    public void drop(Arrival arrival) {
        arrival.slips.values().forEach(slip -> slip.uncover(curtain, batch));
    }

    private void attach(Slip slip) {
        wake(slip.wave).slips.add(slip);
        for (long need : slip.needs) {
            if (!pages.isSealed(need) && !tickets.containsKey(need)) {
                wake(need);
            }
        }
    }

    private Ticket wake(long wave) {
        Ticket ticket = tickets.get(wave);
        if (ticket == null) {
            tickets.put(wave, ticket = new Ticket());
            ticket.wave = wave;
            ticket.sinceMs = nowMs;
            ticket.hasShown = !isRecovering && pages.isSealed(wave) && (!pages.isStuck(wave) ? pages.listener != null : batch.get(Space.EXCUSE.key().fixed64(wave)) != null);
        }
        hasNews = true;
        active.put(wave, ticket);
        return ticket;
    }

    @Override
    public void noticed(long wave) {
        if (Tau.isRepair(wave) && pages.isStuck(wave)) {
            repairs.put(wave, Notice.gaps(pages.notices(wave)));
        }
        if (mayWait(wave) && (pages.isStuck(wave) || tickets.containsKey(wave))) {
            wake(wave).isCleared = false;
        }
        if (!pages.isStuck(wave) && batch.get(Space.EXCUSE.key().fixed64(wave)) != null) {
            batch.delete(Space.EXCUSE.key().fixed64(wave));
        }
    }

    private boolean mayWait(long wave) {
        return Tau.origin(wave) != plan.self || Tau.isRepair(wave);
    }

    @Override
    public void sealed(int origin, long upTo) {
        hasNews = true;
        for (TreeSet<Long> waves = overdue.get(origin); waves != null && !waves.isEmpty() && waves.first() <= upTo; ) {
            wake(waves.pollFirst());
        }
    }

    @Override
    public Collection<Long> awaited() {
        return tickets.keySet().stream().filter(wave -> !pages.isSealed(wave)).sorted().toList();
    }

    /** The greatest set of waves that may show together. */
    public List<Slip> decide() {
        if (!hasNews && nowMs < wakeAtMs) {
            return List.of();
        }
        wakeAtMs = Long.MAX_VALUE;
        for (Deque<Ticket> open = new ArrayDeque<>(active.values()); !open.isEmpty(); ) {
            Ticket ticket = open.remove();
            ticket.isReady = judge(ticket);
            if (ticket.waiters != null && ticket.isReady) {
                ticket.waiters.stream().filter(waiter -> tickets.get(waiter.wave) == waiter && active.put(waiter.wave, waiter) == null).forEach(open::add);
                ticket.waiters = null;
            }
        }
        while (parkWaiters()) {}
        while (holdBack()) {}
        List<Slip> shown = new ArrayList<>();
        for (Iterator<Ticket> all = active.values().iterator(); all.hasNext(); ) {
            Ticket ticket = all.next();
            if (ticket.isReady) {
                all.remove();
                tickets.remove(ticket.wave);
                listed.remove(ticket.wave);
                repairs.remove(ticket.wave);
                if (!ticket.slips.isEmpty() && pages.isStuck(ticket.wave)) {
                    save(ticket.wave, excuses(ticket));
                }
                for (Slip slip : ticket.slips) {
                    batch.delete(slip.key());
                    shown.add(slip);
                }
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
                park(ticket, plan.peers.get(Tau.origin(ticket.wave)));
                if (overdue.computeIfAbsent(Tau.origin(ticket.wave), _ -> new TreeSet<>()).add(ticket.wave)) {
                    pages.askAround(ticket.wave);
                }
            }
            return false;
        }
        if (!ticket.isCleared) {
            boolean isMoot = ticket.hasShown && ticket.slips.isEmpty() || !mayWait(ticket.wave) || !pages.isStuck(ticket.wave);
            Notice missed = isMoot ? null : missed(ticket, Notice.groups(pages.notices(ticket.wave)).values().stream().flatMap(List::stream).toList());
            if (missed != null) {
                String from = plan.peers.get(missed.from());
                park(ticket, (missed.to() == plan.self ? from : plan.peers.get(missed.to()) + " to hear from " + from).intern());
            }
            ticket.isCleared = missed == null;
        }
        for (int i = 0; i < ticket.slips.size() && ticket.isCleared; i++) {
            Slip slip = ticket.slips.get(i);
            Notice.groups(slip.riders).forEach((insert, notices) -> {
                if (isOpen(insert) && !slip.needs.contains(insert) && missed(ticket, notices) != null) {
                    slip.needs.add(insert);
                }
            });
        }
        return ticket.isCleared;
    }

    private void park(Ticket ticket, String waitsFor) {
        ticket.isRowHeld = false;
        active.remove(ticket.wave);
        ticket.isReady = false;
        ticket.waitsFor = waitsFor;
        ticket.slips.forEach(slip -> slip.parts.replaceAll((_, _) -> null));
        if (Tau.origin(ticket.wave) != plan.self && !Tau.isRepair(ticket.wave)) {
            listed.put(ticket.wave, ticket);
        }
    }

    private boolean parkWaiters() {
        boolean hasParked = false;
        for (Ticket ticket : new ArrayList<>(active.values())) {
            Ticket parked = ticket.isReady ? firstNeed(ticket, true) : null;
            if (parked == null && ticket.isReady && firstNeed(ticket, false) instanceof Ticket unsealed) {
                parked = nowMs >= ticket.sinceMs + NEED_MS ? unsealed : null;
                wakeAtMs = parked != null ? wakeAtMs : Math.min(wakeAtMs, ticket.sinceMs + NEED_MS);
            }
            if (parked != null) {
                parked.waiters = parked.waiters == null ? new LinkedHashSet<>() : parked.waiters;
                parked.waiters.add(ticket);
                park(ticket, parked.waitsFor != null ? parked.waitsFor : plan.peers.get(Tau.origin(parked.wave)));
                for (Slip slip : ticket.slips) {
                    ticket.isRowHeld |= slip.inserts.contains(parked.wave);
                }
                hasParked = true;
            }
        }
        return hasParked;
    }

    private boolean blocks(Ticket other, boolean isParked) {
        return isParked ? !active.containsKey(other.wave) : !other.isReady;
    }

    private Ticket firstNeed(Ticket ticket, boolean isParked) {
        for (Map.Entry<Long, long[]> each : repairs.entrySet()) {
            long[] gaps = each.getValue();
            for (int i = 0; i < gaps.length && Tau.origin(each.getKey()) == Tau.origin(ticket.wave); i += 2) {
                if (gaps[i] < ticket.wave && ticket.wave < gaps[i + 1] && tickets.get(each.getKey()) instanceof Ticket repair && blocks(repair, isParked)) {
                    return repair;
                }
            }
        }
        for (int i = 0; i < ticket.slips.size(); i++) {
            if (!ticket.slips.get(i).needs.isEmpty()) {
                for (Long need : ticket.slips.get(i).needs) {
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
        BitSet blocked = new BitSet();
        for (Ticket ticket : active.values()) {
            if (ticket.isReady && (blocked.get(Tau.origin(ticket.wave)) || firstNeed(ticket, false) != null)) {
                ticket.isReady = false;
                hasHeld = true;
            }
            if (!ticket.isReady && ticket.waitsFor == null) {
                blocked.set(Tau.origin(ticket.wave));
            }
        }
        return hasHeld;
    }

    private Set<Slip.Excuse> excuses(Ticket ticket) {
        Set<Slip.Excuse> excuses = new LinkedHashSet<>();
        if (batch.get(Space.EXCUSE.key().fixed64(ticket.wave)) instanceof byte[] earlier) {
            Decoder in = new Decoder(earlier);
            excuses.addAll(in.list(() -> Slip.Excuse.read(in)));
        }
        ticket.slips.forEach(slip -> excuses.addAll(slip.excuses));
        return excuses;
    }

    /** One of these that may come here and is not excused, or null. */
    private Notice missed(Ticket ticket, List<Notice> notices) {
        Map<Integer, Boolean> isOpen = new HashMap<>();
        isOpen.put(0, true);
        for (Notice notice : notices) {
            // A stuck row that would open a guard here counts as a scout, for later transactions too.
            if (guardTags.contains(notice.beside()) && isOpen.put(notice.subject(), true) == null) {
                batch.put(Space.HERALD.key().fixed32(notice.subject()), Batch.NOTHING);
            }
        }
        Map<Integer, List<Slip.Excuse>> excuses = null;
        for (Notice notice : notices) {
            BitSet most = reach.of(notice.head(), notice.effect(), null);
            boolean opens = !most.isEmpty() && isOpen.computeIfAbsent(notice.subject(), this::wasScouted);
            BitSet arrived = new BitSet(0);
            if (!Reach.lacks(most, opens, arrived)) {
                continue;
            }
            excuses = excuses != null ? excuses : excuses(ticket).stream().collect(java.util.stream.Collectors.groupingBy(Slip.Excuse::edit));
            for (Slip.Excuse excuse : excuses.getOrDefault(notice.edit(), List.of())) {
                if (excuse.via() != Notice.link(notice.from(), notice.to())) {
                    reach.arrived(excuse.head(), excuse.cells(), arrived);
                }
            }
            if (Reach.lacks(most, opens, arrived) && Reach.lacks(reach.of(notice.head(), notice.effect(), notice.route()), opens, arrived)) {
                return notice;
            }
        }
        return null;
    }

    private boolean wasScouted(int subject) {
        return !rows.get(plan.openGuards, new Value[] {new Value.Int(subject)}).events.isEmpty() || batch.get(Space.HERALD.key().fixed32(subject)) != null;
    }

    public boolean isIdle() {
        return active.isEmpty();
    }

    public int count() {
        return listed.size();
    }

    public void list(long after, int limit, SortedMap<Long, Hold> into) {
        listed.tailMap(after, false).values().stream().limit(limit).forEach(ticket -> into.putIfAbsent(ticket.wave, new Hold(plan.name(ticket.wave),
                ticket.isRowHeld ? "row_held" : "waiting_for_peer", "it waits for " + ticket.waitsFor, plan.rels.getFirst().table, List.of(), Long.toString(ticket.wave))));
    }
}
