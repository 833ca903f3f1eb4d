package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;

/** One row through the phases: what arrives in it now, what it had before, and so what passes. */
final class Row {
    private static final int TIMELY_ROUNDS = 3;

    /** What one phase leaves behind to hold other entries back. */
    private record Memory(Set<Entry> live, Set<Entry> forceful) {}

    private final Site site;
    private final RowId id;
    private final Comparator<Entry> order;
    private final Cuts cuts;
    private final History history;

    private Set<Entry> arrived = new LinkedHashSet<>();
    private Set<Entry> live = new LinkedHashSet<>();
    private Set<Entry> free = new LinkedHashSet<>();
    private final List<Entry> carriers = new ArrayList<>();
    private final List<Entry> joinable = new ArrayList<>();

    private Set<Entry> arrivedBefore = Set.of();
    private Set<Entry> liveBefore = Set.of();
    private Set<Entry> freeBefore = Set.of();
    /** The entries that are clear, and for each whether its spell is timely. */
    private Map<Entry, Boolean> clear = new HashMap<>();

    private Map<Entry, Boolean> clearBefore = Map.of();
    private final Set<Memory> memories = new LinkedHashSet<>();

    private final Set<Value> everArrived = new LinkedHashSet<>();

    Row(Site site, RowId id) {
        this.site = site;
        this.id = id;
        order = Order.of(site, id);
        cuts = new Cuts(site, id);
        history = new History(site, id, cuts);
        arriveByDefault();
        memories.add(new Memory(Set.copyOf(live), Set.of()));
    }

    /** A copy for another site, as it is between two transactions. */
    Row(Site site, Row other) {
        this.site = site;
        id = other.id;
        order = other.order;
        cuts = new Cuts(site, id);
        history = new History(site, id, cuts);
        cuts.rememberAll(other.cuts);
        history.spells().addAll(other.history.spells());
        arrived = other.arrived;
        live = other.live;
        free = other.free;
        clear = other.clear;
        everArrived.addAll(other.everArrived);
    }

    RowId id() {
        return id;
    }

    Comparator<Entry> order() {
        return order;
    }

    History history() {
        return history;
    }

    /** What passes as a carrier. */
    List<Entry> carriers() {
        return carriers;
    }

    /** What passes to joins. */
    List<Entry> joinable() {
        return joinable;
    }

    /** What passes as a carrier in an alias, apart from the default. */
    List<Entry> bindings() {
        return carriers.stream()
                .filter(entry -> entry.kind() != Entry.Kind.DEFAULT)
                .toList();
    }

    Set<Value> everArrived() {
        return everArrived;
    }

    int arrivals() {
        return arrived.size();
    }

    boolean changed() {
        return !arrived.equals(arrivedBefore)
                || !live.equals(liveBefore)
                || !free.equals(freeBefore)
                || !clear.equals(clearBefore);
    }

    void logMarker(Entry marker) {
        cuts.remember(marker);
    }

    /** Makes the present phase the one before, and empties the row. */
    void beginPhase(boolean beginsRound) {
        if (beginsRound) {
            memories.clear();
        }
        memories.add(new Memory(
                live,
                standing().stream()
                        .filter(entry -> clear.getOrDefault(entry, false))
                        .collect(Collectors.toSet())));
        clearBefore = clear;
        clear = new HashMap<>();
        arrived.forEach(cuts::remember);
        arrivedBefore = arrived;
        liveBefore = live;
        freeBefore = free;
        free = new LinkedHashSet<>();
        arrived = new LinkedHashSet<>();
        live = new LinkedHashSet<>();
        carriers.clear();
        joinable.clear();
        arriveByDefault();
    }

    void endTransaction(Stamp stamp, Set<Fact> direct) {
        if (id.kind() == RowId.Kind.TABLE) {
            history.record(stamp, standing(), direct);
        }
    }

    /** Returns whether it is new in this phase. */
    boolean arrive(Entry entry) {
        boolean isNew = arrived.add(entry);
        if (isNew && cuts.of(entry).isEmpty()) {
            takeIn(entry);
        }
        return isNew;
    }

    private void takeIn(Entry entry) {
        live.add(entry);
        everArrived.add(entry.value());
        if (!remembers(other -> isBetterTwin(other, entry))) {
            clear.put(entry, clearBefore.getOrDefault(entry, site.round() < TIMELY_ROUNDS));
        }
        if (isFree(entry)) {
            free.add(entry);
        }
        if (passes(entry, true)) {
            carriers.add(entry);
        }
        if (passes(entry, false)) {
            joinable.add(entry);
        }
    }

    private void arriveByDefault() {
        if (id.kind() == RowId.Kind.ALIAS) {
            Value itself = id.key().getFirst();
            arrive(new Entry(0, Entry.Kind.DEFAULT, itself, Stamp.FIRST, Stamp.FIRST, 0, 0, false, Rule.Sharing.NONE));
        }
    }

    private boolean isFree(Entry entry) {
        if (id.kind() == RowId.Kind.EXPORT) {
            return liveBefore.contains(entry)
                    && (freeBefore.contains(entry)
                            || memories.stream().noneMatch(memory -> isShadowed(entry, memory.live())));
        }
        boolean isReady = id.kind() == RowId.Kind.ALIAS
                ? entry.kind() == Entry.Kind.DEFAULT
                        || entry.value().isReal()
                        || liveBefore.stream().anyMatch(other -> other.kind() != Entry.Kind.DEFAULT)
                : liveBefore.contains(entry) || (entry.conversions() == 0 && entry.depth() == 0);
        boolean mayStart = clear.containsKey(entry)
                && (clear.getOrDefault(entry, false)
                        || !remembers(other -> beats(entry, other) && !Order.agree(entry, other)));
        return isReady && (freeBefore.contains(entry) || mayStart);
    }

    private boolean remembers(Predicate<Entry> test) {
        return memories.stream().anyMatch(memory -> memory.live().stream().anyMatch(test));
    }

    private boolean passes(Entry entry, boolean asCarrier) {
        return switch (id.kind()) {
            case STAGED, SCOUT -> true;
            case EXPORT -> free.contains(entry);
            case TABLE, ALIAS ->
                !entry.kind().staysHere()
                        && (entry.kind() != Entry.Kind.ERASE || asCarrier)
                        && free.contains(entry)
                        && memories.stream()
                                .flatMap(memory -> memory.forceful().stream())
                                .noneMatch(other -> blocked(entry, other, asCarrier));
        };
    }

    private boolean blocked(Entry entry, Entry by, boolean asCarrier) {
        return beats(by, entry)
                && !Order.agree(by, entry)
                && !isAsGood(entry, by)
                && !(asCarrier && !sameOrigin(by, entry) && mayBeJudgedOtherwise(by, entry));
    }

    private boolean isAsGood(Entry entry, Entry by) {
        return id.kind() == RowId.Kind.TABLE
                && !sameOrigin(by, entry)
                && Stream.of(entry, by)
                        .allMatch(e -> e.kind() == Entry.Kind.VALUE && e.value().isReal())
                && !site.plan()
                        .distinctions()
                        .tellApart(site.catalogue().relation(id.owner()), entry.column(), entry.value(), by.value());
    }

    private boolean isShadowed(Entry entry, Set<Entry> among) {
        return among.stream().anyMatch(other -> shadows(other, entry, among));
    }

    private boolean shadows(Entry by, Entry entry, Set<Entry> among) {
        if (!Order.compete(by, entry)
                || !sameOrigin(by, entry)
                || !by.value().equals(entry.value())
                || by.kind() != entry.kind()
                || by.patch() != entry.patch()) {
            return false;
        }
        return by.source().equals(entry.source())
                ? beats(by, entry)
                : by.source().isBefore(entry.source())
                        && among.stream()
                                .noneMatch(between -> Order.compete(between, entry)
                                        && sameOrigin(between, entry)
                                        && !Order.agree(between, entry)
                                        && !between.source().isBefore(by.source())
                                        && !entry.source().isBefore(between.source()));
    }

    private List<Entry> standing() {
        return live.stream()
                .filter(entry -> live.stream().noneMatch(other -> isBetterTwin(other, entry)))
                .toList();
    }

    private boolean isBetterTwin(Entry one, Entry other) {
        return one.source().equals(other.source()) && beats(one, other);
    }

    private boolean beats(Entry one, Entry other) {
        return Order.compete(one, other) && order.compare(one, other) < 0;
    }

    /** Whether some peer's trust could prefer the loser's origin. */
    private boolean mayBeJudgedOtherwise(Entry better, Entry worse) {
        String winner = site.originOf(better);
        String loser = site.originOf(worse);
        boolean ranksCount = id.kind() != RowId.Kind.ALIAS || worse.value().isReal();
        return site.catalogue().network().peers().values().stream()
                .flatMap(peer ->
                        Stream.concat(Stream.of(peer.trust().general()), peer.trust().tables().values().stream()))
                .anyMatch(rules -> rules.distrust().contains(winner)
                        || (ranksCount
                                && (rules.rank().containsKey(winner)
                                        || rules.rank().containsKey(loser))));
    }

    private static boolean sameOrigin(Entry one, Entry other) {
        return one.source().origin() == other.source().origin();
    }
}
