package org.crosswalk.admission;

import java.util.*;
import org.crosswalk.delivery.Notice;
import org.crosswalk.delivery.Pages;
import org.crosswalk.meaning.*;
import org.crosswalk.protocol.Hold;
import org.crosswalk.replay.Rows;
import org.crosswalk.store.*;
import org.crosswalk.value.Value;

/** Decides which waves show: sealed, nothing stuck that may come here unexcused, what it needs shows, and its origin's earlier ones had their turn. */
public final class Gate implements Pages.Listener {
    private static final long PATIENCE_MS = 6_000;

    /** An option that was measured: nothing overtakes a transaction of its origin that waits for a peer. */
    private static final boolean IS_STRICT = Boolean.getBoolean("crosswalk.strictWaits");

    private static final class Ticket {
        long wave;
        long sinceMs;
        final List<Slip> slips = new ArrayList<>(1);
        /** Parked tickets that need this one. */
        Set<Ticket> waiters;
        /** The peer that it is listed as waiting for, or -1. */
        int waitsFor = -1;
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
    private final TreeMap<Long, Ticket> byOrigin = new TreeMap<>();
    private final Map<Integer, TreeSet<Long>> overdue = new HashMap<>();
    /** By origin. What an origin had not sealed when it lost its disk is completed by its repair, and so needs that. */
    private final Map<Integer, Ticket> repairs = new HashMap<>();
    private final java.util.function.Supplier<Reach> reach;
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
        reach = com.google.common.base.Suppliers.memoize(() -> new Reach(plan));
        // Only to measure it: put off, the cost would fall on every peer at the first outage.
        if (!Boolean.getBoolean("crosswalk.lazyReach")) {
            reach.get();
        }
        guardTags = new HashSet<>(Reach.guardConstants(plan).stream().map(plan::tag).toList());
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

    boolean mayNeedOpen(long stamp) {
        return isOpen(stamp) || Tau.origin(stamp) != plan.self && !active.isEmpty() && active.firstKey() < stamp;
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
            if (Tau.isRepair(wave)) {
                repairs.merge(Tau.origin(wave), ticket, (a, b) -> a.wave > b.wave ? a : b);
            }
            if (IS_STRICT) {
                byOrigin.put(place(wave), ticket);
            }
        }
        hasNews = true;
        active.put(wave, ticket);
        return ticket;
    }

    @Override
    public void noticed(long wave) {
        if (Tau.origin(wave) != plan.self && (pages.isStuck(wave) || tickets.containsKey(wave))) {
            wake(wave).isCleared = false;
        }
        if (!pages.isStuck(wave) && batch.get(Space.EXCUSE.key().fixed64(wave)) != null) {
            batch.delete(Space.EXCUSE.key().fixed64(wave));
        }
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
            if (ticket.waiters != null && active.containsKey(ticket.wave)) {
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
                repairs.remove(Tau.origin(ticket.wave), ticket);
                byOrigin.remove(place(ticket.wave));
                if (!ticket.slips.isEmpty() && pages.isStuck(ticket.wave)) {
                    Encoder out = new Encoder();
                    batch.put(Space.EXCUSE.key().fixed64(ticket.wave), out.list(excuses(ticket), out::number));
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
                park(ticket, Tau.origin(ticket.wave));
                if (overdue.computeIfAbsent(Tau.origin(ticket.wave), _ -> new TreeSet<>()).add(ticket.wave)) {
                    pages.askAround(ticket.wave);
                }
            }
            return false;
        }
        if (!ticket.isCleared) {
            int absent = Tau.origin(ticket.wave) != plan.self && pages.isStuck(ticket.wave) ? absent(ticket) : -1;
            if (absent >= 0) {
                park(ticket, absent);
            }
            ticket.isCleared = absent < 0;
        }
        return ticket.isCleared;
    }

    private void park(Ticket ticket, int waitsFor) {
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
        for (Ticket ticket : tickets.size() == active.size() ? List.<Ticket>of() : new ArrayList<>(active.values())) {
            Ticket parked = ticket.isReady ? firstNeed(ticket, true) : null;
            if (parked != null) {
                parked.waiters = parked.waiters == null ? new LinkedHashSet<>() : parked.waiters;
                parked.waiters.add(ticket);
                park(ticket, parked.waitsFor);
                hasParked = true;
            }
        }
        return hasParked;
    }

    private static long place(long wave) {
        return (long) Tau.origin(wave) << 43 | Tau.clock(wave);
    }

    private boolean blocks(Ticket other, boolean isParked) {
        return isParked ? !active.containsKey(other.wave) : !other.isReady;
    }

    private Ticket firstNeed(Ticket ticket, boolean isParked) {
        if (!repairs.isEmpty() && repairs.get(Tau.origin(ticket.wave)) instanceof Ticket repair && repair.wave > ticket.wave && blocks(repair, isParked)) {
            return repair;
        }
        if (IS_STRICT && byOrigin.lowerEntry(place(ticket.wave)) instanceof Map.Entry<Long, Ticket> earlier
                && Tau.origin(earlier.getValue().wave) == Tau.origin(ticket.wave) && blocks(earlier.getValue(), isParked)) {
            return earlier.getValue();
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
            if (!ticket.isReady && ticket.waitsFor < 0) {
                blocked.set(Tau.origin(ticket.wave));
            }
        }
        return hasHeld;
    }

    private Set<Long> excuses(Ticket ticket) {
        Set<Long> excuses = new TreeSet<>();
        if (batch.get(Space.EXCUSE.key().fixed64(ticket.wave)) instanceof byte[] earlier) {
            Decoder in = new Decoder(earlier);
            excuses.addAll(in.list(in::number));
        }
        ticket.slips.forEach(slip -> excuses.addAll(slip.excuses));
        return excuses;
    }

    /** A peer behind which something is stuck that may come here and is not excused, or -1. */
    private int absent(Ticket ticket) {
        List<Notice> notices = Notice.read(pages.notices(ticket.wave));
        Map<Integer, Boolean> isOpen = new HashMap<>();
        isOpen.put(0, true);
        for (Notice notice : notices) {
            // A stuck row that would open a guard here counts as a scout, for later transactions too.
            if (guardTags.contains(notice.beside()) && isOpen.put(notice.subject(), true) == null) {
                batch.put(Space.HERALD.key().fixed32(notice.subject()), Batch.NOTHING);
            }
        }
        Set<Long> excuses = null;
        int[] ways = null;
        for (Notice notice : notices) {
            long most = reach.get().of(notice.head(), notice.effect(), null);
            boolean opens = most >>> 32 != 0 && isOpen.computeIfAbsent(notice.subject(), this::wasScouted);
            if (!opens && (int) most == 0) {
                continue;
            } else if (excuses == null) {
                excuses = excuses(ticket);
                ways = excuses.stream().mapToInt(excuse -> (int) (excuse >> 40)).distinct().toArray();
            }
            if (lacks(most, opens, notice, excuses, ways) && lacks(reach.get().of(notice.head(), notice.effect(), notice.route()), opens, notice, excuses, ways)) {
                return notice.to() == plan.self ? notice.from() : notice.to();
            }
        }
        return -1;
    }

    private static boolean lacks(long mask, boolean isOpen, Notice notice, Set<Long> excuses, int[] ways) {
        for (int tables = (int) (isOpen ? mask | mask >>> 32 : mask); tables != 0; tables &= tables - 1) {
            int table = Integer.numberOfTrailingZeros(tables);
            boolean isExcused = false;
            for (int via : ways) {
                isExcused |= via != Notice.link(notice.from(), notice.to()) && excuses.contains(Slip.excuse(table, notice.edit(), via));
            }
            if (!isExcused || table == 31) {
                return true;
            }
        }
        return false;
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
                "waiting_for_peer", "it waits for " + plan.peers.get(ticket.waitsFor), plan.rels.getFirst().table, List.of(), Long.toString(ticket.wave))));
    }
}
