package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;

/** One row through the phases: what arrives in it now, what it had before, and so what passes. */
final class Row {
    private static final int FORCEFUL_SPELLS = 3;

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
    /** For each entry that stood before (in an export: was live), which spell of its transaction that was. */
    private Map<Entry, Integer> spellBefore = Map.of();

    private final Map<Entry, Integer> spellsBegun = new HashMap<>();
    private final Set<Value> everArrived = new LinkedHashSet<>();

    Row(Site site, RowId id) {
        this.site = site;
        this.id = id;
        order = Order.of(site, id);
        cuts = new Cuts(site, id);
        history = new History(site, id, cuts);
        arriveByDefault();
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
        spellBefore = other.spellBefore;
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
        return !arrived.equals(arrivedBefore) || !live.equals(liveBefore) || !free.equals(freeBefore);
    }

    void logMarker(Entry marker) {
        cuts.remember(marker);
    }

    /** Makes the present phase the one before, and empties the row. */
    void beginPhase() {
        Map<Entry, Integer> spells = new HashMap<>();
        for (Entry entry : id.kind() == RowId.Kind.EXPORT ? live : standing()) {
            Integer going = spellBefore.get(entry);
            spells.put(entry, going != null ? going : spellsBegun.merge(entry, 1, Integer::sum));
        }
        spellBefore = spells;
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
        spellsBegun.clear();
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
        boolean isReady = liveBefore.contains(entry)
                || id.kind() == RowId.Kind.ALIAS
                || (entry.conversions() == 0 && entry.depth() == 0);
        return isReady
                && (freeBefore.contains(entry)
                        || liveBefore.stream()
                                .noneMatch(other -> other.source().equals(entry.source()) && beats(other, entry)));
    }

    private boolean passes(Entry entry, boolean asCarrier) {
        return switch (id.kind()) {
            case STAGED, SCOUT -> true;
            case EXPORT -> liveBefore.contains(entry) && liveBefore.stream().noneMatch(other -> shadowed(entry, other));
            case TABLE, ALIAS ->
                !entry.kind().staysHere()
                        && (entry.kind() != Entry.Kind.ERASE || asCarrier)
                        && free.contains(entry)
                        && liveBefore.stream().noneMatch(other -> blocked(entry, other, asCarrier));
        };
    }

    private boolean blocked(Entry entry, Entry by, boolean asCarrier) {
        return beats(by, entry)
                && !Order.agree(by, entry)
                && wasForceful(by)
                && !isAsGood(entry, by)
                && !(asCarrier
                        && !sameOrigin(by, entry)
                        && mayBeJudgedOtherwise(site.originOf(by), site.originOf(entry)));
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

    private boolean shadowed(Entry entry, Entry by) {
        return by.column() == entry.column()
                && sameOrigin(by, entry)
                && by.value().equals(entry.value())
                && by.kind() == entry.kind()
                && by.patch() == entry.patch()
                && by.target().equals(entry.target())
                && (by.source().isBefore(entry.source()) || (by.source().equals(entry.source()) && beats(by, entry)))
                && wasForceful(by)
                && liveBefore.stream()
                        .noneMatch(between -> between.column() == entry.column()
                                && sameOrigin(between, entry)
                                && !Order.agree(between, entry)
                                && !between.isMarker()
                                && by.source().isBefore(between.source())
                                && between.source().isBefore(entry.source()));
    }

    private List<Entry> standing() {
        return live.stream()
                .filter(entry ->
                        live.stream().noneMatch(other -> other.source().equals(entry.source()) && beats(other, entry)))
                .toList();
    }

    private boolean wasForceful(Entry entry) {
        return spellBefore.getOrDefault(entry, Integer.MAX_VALUE) <= FORCEFUL_SPELLS;
    }

    private boolean beats(Entry one, Entry other) {
        return Order.compete(one, other) && order.compare(one, other) < 0;
    }

    /** Whether some peer's trust could prefer the loser's origin. */
    private boolean mayBeJudgedOtherwise(String winner, String loser) {
        return site.catalogue().network().peers().values().stream()
                .flatMap(peer ->
                        Stream.concat(Stream.of(peer.trust().general()), peer.trust().tables().values().stream()))
                .anyMatch(rules -> rules.distrust().contains(winner)
                        || rules.rank().containsKey(winner)
                        || rules.rank().containsKey(loser));
    }

    private static boolean sameOrigin(Entry one, Entry other) {
        return one.source().origin() == other.source().origin();
    }
}
