package org.crosswalk.exchange;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.network.Trust;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Kinship;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/** One peer's trust policy, and the order that it puts on the entries of a cell. */
public final class Policy {
    private final Catalogue catalogue;
    private final Kinship kinship;
    private final int self;
    private final Trust trust;
    private final Set<Integer> distrustedSomewhere = new HashSet<>();
    private final Set<Integer> rankedSomewhere = new HashSet<>();
    private final boolean mayErase;

    public Policy(Catalogue catalogue, String peer) {
        this.catalogue = catalogue;
        kinship = new Kinship(catalogue, peer);
        self = Ids.of(peer);
        trust = catalogue.network().peer(peer).trust();
        allRules().forEach(rules -> rules.distrust().forEach(name -> distrustedSomewhere.add(Ids.of(name))));
        allRules().forEach(rules -> rules.rank().keySet().forEach(name -> rankedSomewhere.add(Ids.of(name))));
        mayErase = allRules().anyMatch(rules -> rules.acceptDeletes().contains(peer));
    }

    public int self() {
        return self;
    }

    Kinship kinship() {
        return kinship;
    }

    Relation relation(RowId row) {
        return catalogue.relation(row.owner());
    }

    public boolean isOwn(Stamp stamp) {
        return stamp.origin() == self;
    }

    /** Whether any peer accepts this one's deletes. If none does, they need not travel. */
    public boolean mayErase() {
        return mayErase;
    }

    public int rank(Stamp stamp) {
        return trust.general().rank().getOrDefault(origin(stamp), 0);
    }

    public int rank(int table, Stamp stamp) {
        return trust.rank(catalogue.relation(table).table().name(), origin(stamp));
    }

    public boolean isStrict(Stamp stamp) {
        return !trust.strictOrder().isEmpty() && trust.strictOrder().contains(origin(stamp));
    }

    /** Whether a peer distrusts this origin for all its tables. */
    public boolean distrusts(String peer, Stamp stamp) {
        return isDistrustedSomewhere(stamp)
                && catalogue.network().peer(peer).trust().general().distrust().contains(origin(stamp));
    }

    boolean distrusts(Relation relation, Stamp stamp) {
        return isDistrustedSomewhere(stamp)
                && catalogue
                        .network()
                        .peer(relation.peer())
                        .trust()
                        .distrusts(relation.table().name(), origin(stamp));
    }

    /** Whether no peer's trust can turn round the order of these two. Otherwise the loser travels on too. */
    boolean winsEverywhere(RowId row, Entry winner, Entry loser) {
        int winners = winner.source().origin();
        int losers = loser.source().origin();
        boolean goesByRank = row.kind() != RowId.Kind.ALIAS || loser.value().isReal();
        return winners == losers
                || !(isDistrustedSomewhere(winner.source())
                        || (goesByRank && (rankedSomewhere.contains(winners) || rankedSomewhere.contains(losers))));
    }

    private boolean isDistrustedSomewhere(Stamp stamp) {
        return distrustedSomewhere.contains(stamp.origin());
    }

    boolean acceptsDeletes(int table, Stamp stamp) {
        return trust.acceptsDeletes(catalogue.relation(table).table().name(), origin(stamp));
    }

    /** By column, with competitors next to each other and the better first. It is 0 only for equal entries. */
    public Comparator<Entry> order(RowId row) {
        return (a, b) -> {
            int order = contest(a, b);
            order = order != 0 || a.isMarker() ? order : Integer.compare(grade(row, b), grade(row, a));
            order = order != 0 || a.isMarker() ? order : trust(row, a, b);
            return order != 0 ? order : directness(a, b);
        };
    }

    /** 0 for entries that compete with each other. */
    static int contest(Entry a, Entry b) {
        if (a.column() != b.column() || a.isMarker() != b.isMarker()) {
            return a.column() != b.column() ? Integer.compare(a.column(), b.column()) : a.isMarker() ? 1 : -1;
        }
        if (!a.isMarker()) {
            return 0;
        }
        int order = a.source().compareTo(b.source());
        order = order != 0 ? order : a.target().compareTo(b.target());
        return order != 0 ? order : a.kind().compareTo(b.kind());
    }

    private int trust(RowId row, Entry a, Entry b) {
        boolean isOneOrigin = a.source().origin() == b.source().origin();
        if (row.kind() != RowId.Kind.ALIAS) {
            if (a.value() instanceof Value.Placeholder linked
                    && Names.Sort.of(linked) == Names.Sort.LINKED
                    && !linked.equals(b.value())) {
                // The loser is bound to the winner, and bindings must not run in circles.
                return Values.compare(linked, b.value());
            }
            boolean isRanked = !isOneOrigin && row.kind() != RowId.Kind.EXPORT;
            int order = isRanked ? Integer.compare(rank(row.owner(), b.source()), rank(row.owner(), a.source())) : 0;
            return order != 0 ? order : b.source().compareTo(a.source());
        }
        // Of two ids that claim one placeholder, this prefers the one that admission will let in.
        int order = a.value().isReal()
                ? Integer.compare(rank(b.source()), rank(a.source()))
                : Values.compare(a.value(), b.value());
        order = order != 0 || !a.value().isReal() ? order : Boolean.compare(isOwn(b.source()), isOwn(a.source()));
        return order != 0 ? order : a.source().compareTo(b.source());
    }

    private static int grade(RowId row, Entry entry) {
        boolean isDefault = entry.kind() == Entry.Kind.DEFAULT;
        if (entry.kind() == Entry.Kind.FAILED || entry.value().isReal()) {
            return isDefault ? 4 : 5;
        }
        if (row.kind() == RowId.Kind.ALIAS) {
            return isDefault ? 0 : 1;
        }
        return entry.value() instanceof Value.Placeholder placeholder
                ? 1 + Names.Sort.of(placeholder).ordinal()
                : 0;
    }

    private static int directness(Entry a, Entry b) {
        int order = Integer.compare(a.conversions(), b.conversions());
        order = order != 0 ? order : Integer.compare(a.depth(), b.depth());
        order = order != 0 ? order : Values.compare(a.value(), b.value());
        order = order != 0 ? order : a.kind().compareTo(b.kind());
        order = order != 0 ? order : a.sharing().compareTo(b.sharing());
        order = order != 0 ? order : Boolean.compare(a.patch(), b.patch());
        // Values that do not fit their column can be equal in size and still differ.
        return order != 0 || a.value().equals(b.value())
                ? order
                : a.value().toString().compareTo(b.value().toString());
    }

    private String origin(Stamp stamp) {
        return catalogue.peer(stamp.origin());
    }

    private Stream<Trust.Rules> allRules() {
        return catalogue.network().peers().values().stream()
                .flatMap(peer ->
                        Stream.concat(Stream.of(peer.trust().general()), peer.trust().tables().values().stream()));
    }
}
