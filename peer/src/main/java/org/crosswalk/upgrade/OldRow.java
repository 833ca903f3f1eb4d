package org.crosswalk.upgrade;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Inherited;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** The history of one row of a table, or of an alias, as far as it showed. */
final class OldRow {
    private static final int TABLE = 0;
    private static final int STAGED = 1;
    private static final int ALIAS = 2;
    private static final int RECEIVED = 2;

    /** One way in which an entry came. It ends with the first token of its witness that is closed. */
    private record Advert(OldEntry entry, Stamp born, Set<Long> witness, List<Integer> route, boolean hasShown) {}

    final RowId id;
    private final List<Advert> adverts = new ArrayList<>();
    private final Map<Long, Stamp> closed = new HashMap<>();

    /** What this row has passed on, by the token that went with it. */
    private final Map<Long, OldEntry> passed = new HashMap<>();

    OldRow(RowId id) {
        this.id = id;
    }

    /** Whether the id that starts with this byte is of such a row. The other kinds only follow from those. */
    static boolean isKept(int kind) {
        return kind == TABLE || kind == ALIAS;
    }

    /** What the keys of all aliases start with. */
    static Encoder aliases(Encoder space) {
        return space.octet(ALIAS);
    }

    /** The key of the record that has what came for a row while that was spelt with a placeholder. */
    static Encoder stagedKey(RowId row, Encoder space) {
        return space.octet(STAGED).fixed32(row.owner()).number(row.key().size()).tuple(row.key());
    }

    static RowId readId(Decoder in) {
        int kind = in.octet();
        checkArgument(isKept(kind), "no edit names a row of kind %s", kind);
        return new RowId(kind == TABLE ? RowId.Kind.TABLE : RowId.Kind.ALIAS, in.fixed32(), in.values());
    }

    /** Takes in the row's record, or an archived part of it. */
    void read(byte[] record) {
        Decoder in = new Decoder(record);
        OldReader reader = new OldReader(in);
        in.values();
        in.flag();
        in.list(in::fixed32);
        // The mappings that have brought an alias's placeholder. A binding that came by another did not count.
        Set<Integer> heard = new HashSet<>();
        for (int left = id.isOfTable() ? 0 : in.count(); left > 0; left--) {
            heard.add(in.fixed32());
            reader.time();
        }
        if (in.number() > 0) {
            Stamp.read(in);
            Stamp.read(in);
        }
        List<Advert> part = in.list(() -> {
            OldEntry entry = reader.repeatedEntry();
            Stamp born = reader.time();
            boolean isReceived = (in.octet() & 3) == RECEIVED;
            Set<Long> witness = reader.witness();
            List<Integer> route = reader.route();
            boolean isOpen = reader.gate();
            boolean hasShown = id.isOfTable() ? isOpen : !isReceived || heard.contains(route.getLast());
            return new Advert(entry, born, witness, route, hasShown);
        });
        adverts.addAll(part);
        for (int left = in.count(); left > 0; left--) {
            long token = reader.token();
            Stamp at = reader.time();
            if (reader.gate() || !id.isOfTable()) {
                closed.merge(token, at, Stamp::min);
            }
            in.flag();
        }
        for (int left = in.count(); left > 0; left--) {
            int packed = in.integer();
            passed.put(reader.token(), part.get(packed >> 4).entry());
            reader.time();
            reader.gate();
            if ((packed & 8) != 0) {
                reader.gate();
            }
        }
        checkArgument(!in.hasMore(), "a row runs on");
    }

    /** What mappings have brought, by the id of the peer that ran the last. The rest follows from the log. */
    Map<Integer, List<Inherited>> inherited(Catalogue catalogue, Predicate<Stamp> isHeld, Stamp referenceOfPatches) {
        // Only a hold shows the past, and an erasure acts for good.
        boolean needsPast = closed.values().stream().anyMatch(isHeld);
        Map<Integer, List<Inherited>> bySender = new TreeMap<>();
        List<Advert> movedMarkers = movedMarkers();
        for (Advert advert : adverts) {
            List<Integer> route = advert.route();
            Stamp ended = end(advert, movedMarkers);
            // An erasure that came through a filter rested on the row that it took away, and so ended in its own
            // transaction.
            Stamp end =
                    advert.entry().kind() == OldEntry.Kind.ERASE && ended.equals(advert.born()) ? Stamp.LAST : ended;
            boolean mayHaveEnded = needsPast || advert.entry().kind() == OldEntry.Kind.ERASE;
            boolean counts = mayHaveEnded ? advert.born().isBefore(end) : end.equals(Stamp.LAST);
            if (counts
                    && advert.hasShown()
                    && !route.isEmpty()
                    && catalogue.hasMapping(route.getLast())
                    && saysSomething(advert)) {
                int sender = Ids.of(catalogue.mapping(route.getLast()).source());
                List<Inherited> all = bySender.computeIfAbsent(sender, _ -> new ArrayList<>());
                Fact fact = fact(advert.entry(), referenceOfPatches);
                Stream.concat(Stream.of(fact), newDefaults(catalogue, fact))
                        .forEach(next -> add(new Inherited(next, advert.born(), end, route), all));
            }
        }
        return bySender;
    }

    /** For an alias, the real values that its placeholder is bound to. */
    Set<Value> boundTo() {
        List<Advert> movedMarkers = movedMarkers();
        return adverts.stream()
                .filter(advert -> advert.hasShown()
                        && advert.entry().kind() == OldEntry.Kind.VALUE
                        && advert.entry().value().isReal()
                        && end(advert, movedMarkers).equals(Stamp.LAST))
                .map(advert -> advert.entry().value())
                .collect(Collectors.toSet());
    }

    /** What comes with an existence in the columns that its table has gained since the earlier release last ran. */
    private Stream<Fact> newDefaults(Catalogue catalogue, Fact existence) {
        if (!id.isOfTable() || existence.column() != Relation.EXISTS || existence.is(Fact.ERASURE)) {
            return Stream.empty();
        }
        Relation relation = catalogue.relation(id.owner());
        Table table = relation.table();
        int flags = Fact.DEFAULT | (existence.flags() & (Fact.INHERITED | Fact.SHARED | Fact.RESTATED));
        return IntStream.range(0, table.columns().size())
                .filter(column -> table.columns().get(column).defaultValue().isReal()
                        && !table.key().contains(column)
                        && !catalogue.network().writes(relation.peer(), table, column)
                        && adverts.stream().noneMatch(advert -> advert.entry().column() == column))
                .mapToObj(column -> new Fact(
                        column,
                        table.columns().get(column).defaultValue(),
                        existence.source(),
                        existence.reference(),
                        flags,
                        existence.conversions(),
                        existence.depth()));
    }

    /** One way in which a fact came is enough. */
    private static void add(Inherited next, List<Inherited> all) {
        if (all.stream().noneMatch(other -> other.covers(next))) {
            all.removeIf(next::covers);
            all.add(next);
        }
    }

    /** An echo of the cell itself would outlive what it came from, and the NULLs of a row are made again. */
    private boolean saysSomething(Advert advert) {
        OldEntry entry = advert.entry();
        boolean isEcho = entry.kind() != OldEntry.Kind.ERASE
                && advert.witness().stream()
                        .map(passed::get)
                        .anyMatch(sent -> sent != null && sent.column() == entry.column());
        boolean isAddedNull = entry.kind() == OldEntry.Kind.DEFAULT && entry.value() instanceof Value.Null;
        return !isEcho && !isAddedNull && (id.isOfTable() || entry.kind() == OldEntry.Kind.VALUE);
    }

    /** A marker that a binding has brought here is logged in another row, so the log does not make its cut again. */
    private Stamp end(Advert advert, List<Advert> movedMarkers) {
        Stamp end = advert.witness().stream()
                .map(token -> closed.getOrDefault(token, Stamp.LAST))
                .reduce(Stamp.LAST, Stamp::min);
        OldEntry entry = advert.entry();
        for (Advert marker : entry.kind().isMarker() ? List.<Advert>of() : movedMarkers) {
            if (aims(marker, entry) && !isUndone(marker.entry())) {
                end = end.min(marker.born());
            }
        }
        return end;
    }

    private List<Advert> movedMarkers() {
        return adverts.stream()
                .filter(advert -> advert.entry().kind().isMarker()
                        && advert.route().isEmpty()
                        && !advert.witness().isEmpty())
                .toList();
    }

    private boolean isUndone(OldEntry marker) {
        return adverts.stream().anyMatch(undo -> undo.entry().kind() == OldEntry.Kind.UNDO && aims(undo, marker));
    }

    private static boolean aims(Advert marker, OldEntry entry) {
        return marker.entry().column() == entry.column()
                && marker.entry().target().equals(entry.source());
    }

    private Fact fact(OldEntry entry, Stamp referenceOfPatches) {
        if (!id.isOfTable()) {
            return new Fact(Fact.BINDING, entry.value(), entry.source(), entry.source(), Fact.INHERITED, 0, 0);
        }
        boolean isErasure = entry.kind() == OldEntry.Kind.ERASE;
        int flags = Fact.INHERITED
                | (entry.kind() == OldEntry.Kind.DEFAULT ? Fact.DEFAULT : 0)
                | (entry.kind() == OldEntry.Kind.FAILED ? Fact.FAILED : 0)
                | (isErasure ? Fact.ERASURE : 0)
                | (entry.patch() ? Fact.PATCH : 0)
                | (entry.sharing() > 0 ? Fact.SHARED : 0)
                | (entry.sharing() > 1 && !entry.patch() ? Fact.RESTATED : 0);
        Stamp reference = isErasure ? entry.target() : entry.patch() ? referenceOfPatches : entry.source();
        return new Fact(
                entry.column(), entry.value(), entry.source(), reference, flags, entry.conversions(), entry.depth());
    }
}
