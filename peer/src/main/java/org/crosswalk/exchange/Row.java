package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.value.Value;
import org.crosswalk.value.Weights;
import org.jspecify.annotations.Nullable;

/** All that a peer knows of one row, and what it shows of it. It is one record in the store, but for what is archived. */
public final class Row {
    /** A neighbour has been sent this alias's placeholder, by work for that transaction. */
    record Introduction(int neighbour, Stamp carrier) {}

    /** With more, it is quicker to look up a token than to try each end. */
    static final int FEW_ENDS = 24;

    private static final int DERIVATIONS_PER_ROW = 32;

    final RowId id;
    final List<Derivation> derivations = new ArrayList<>(8);

    // Most rows have none of these, so each list is made when it is first needed.
    List<End> ends = List.of();
    List<Pass> passes = List.of();
    List<Marker> markers = List.of();
    List<Introduction> introductions = List.of();

    /** The rows that bindings have ever led this one to. For an alias, the aliases of all values that it has had. */
    List<RowId> places = List.of();

    /** The rows that bindings have ever led here. */
    List<RowId> members = List.of();

    @Nullable
    List<Value> shown;

    Archive.Top archived = Archive.Top.EMPTY;

    /** Whether other rows hold derivations of it. */
    boolean isGathered;

    // An index, and the list of ends that it is for.
    private @Nullable EndsByToken byToken;
    private List<End> indexed = List.of();

    private long fingerprint;
    boolean isStored;
    boolean isDirty;

    /** The size of its record, when that was last read or written. */
    int storedBytes;

    /** What the current work has done to it. */
    @Nullable
    Change change;

    Row(RowId id) {
        this.id = id;
    }

    static <T> List<T> plus(List<T> items, T item) {
        List<T> all =
                items instanceof ArrayList ? items : items.isEmpty() ? new ArrayList<>(4) : new ArrayList<>(items);
        all.add(item);
        return all;
    }

    public RowId id() {
        return id;
    }

    public @Nullable List<Value> shown() {
        return shown;
    }

    public List<Derivation> derivations() {
        return derivations;
    }

    public List<End> ends() {
        return ends;
    }

    public List<Marker> markers() {
        return markers;
    }

    public List<RowId> places() {
        return places;
    }

    public List<RowId> members() {
        return members;
    }

    /** The length of its texts, which is all that can make a value large. */
    long textChars() {
        long chars = Weights.chars(id.key());
        for (int i = 0; i < derivations.size(); i++) {
            chars += Weights.chars(derivations.get(i).value);
        }
        return chars;
    }

    /** See {@link Weights}. One with many cells or a long history counts as several. */
    public int weight() {
        return Weights.ofRow(textChars()) + derivations.size() / DERIVATIONS_PER_ROW;
    }

    /** The own transactions whose markers cut a fact, or have done so. */
    public List<Stamp> cutters(Fact fact, boolean withLifted) {
        List<Stamp> found = List.of();
        for (int i = 0; i < markers.size(); i++) {
            Marker marker = markers.get(i);
            if (marker.cuts(fact) && (withLifted || marker.liftedAt(markers).equals(Stamp.LAST))) {
                found = plus(found, marker.at());
            }
        }
        return found;
    }

    /** Whether nothing that has come here ends it. */
    public boolean isLiving(Derivation derivation) {
        return death(derivation).equals(Time.NEVER);
    }

    /** Whether it is there after a transaction, or only this peer's own cut keeps it from being so. */
    public boolean outlives(Derivation derivation, Stamp transaction) {
        Stamp death = endsOf(derivation)
                .only(end -> end.token != derivation.token)
                .death()
                .stamp();
        return transaction.isBefore(death) && derivation.bornIn().isBefore(death);
    }

    /** Whether it has something of a transaction that no reader gets without a repair. */
    public boolean needsBoth(Stamp transaction, Stamp repair) {
        return derivations.stream()
                        .filter(next -> Marks.contains(next.needs, transaction) && Marks.contains(next.needs, repair))
                        .anyMatch(next -> derivations.stream()
                                .noneMatch(other -> other.dominates(next)
                                        && !Marks.contains(other.needs, repair)
                                        && !death(other).isBefore(death(next))))
                || ends.stream()
                        .filter(end -> Marks.contains(end.needs, transaction) && Marks.contains(end.needs, repair))
                        .anyMatch(end -> ends.stream()
                                .noneMatch(other -> other.saysSame(end) && !Marks.contains(other.needs, repair)));
    }

    /** What else is needed by the hidden items that need a transaction. */
    public Set<Stamp> neededWith(Stamp transaction) {
        return Stream.concat(
                        derivations.stream().filter(next -> !next.isVisible()).map(next -> next.needs),
                        ends.stream().filter(end -> end.state != End.VISIBLE).map(end -> end.needs))
                .filter(needs -> Marks.contains(needs, transaction))
                .flatMap(Arrays::stream)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Whether another derivation has the same fact after an end of this one. */
    public boolean hasSuccessor(Derivation ended, End end) {
        return derivations.stream()
                .anyMatch(other -> other.dominates(ended)
                        && end.time.stamp().isBefore(death(other).stamp()));
    }

    public boolean isEndedBy(Derivation derivation, End end) {
        return derivation.restsOn(end.token);
    }

    /** The transaction in which a derivation ends for this peer's reader, or the last stamp. */
    public Stamp visibleEnd(Derivation derivation) {
        return endsOf(derivation)
                .only(end -> end.state == End.VISIBLE || (end.state == End.EARLY && !awaitsReturn(derivation, end)))
                .death()
                .stamp();
    }

    /**
     * What a neighbour has made of an own value lasts until what it makes of the new one has come. An echo of something in the same
     * cell that goes at once does not, or it would keep alive what it came from.
     */
    boolean awaitsReturn(Derivation derivation, End end) {
        return isFromNeighbour(derivation, end)
                && derivations.stream()
                        .noneMatch(source -> source.isAtHome()
                                && source.fact.column() == derivation.fact.column()
                                && !isFromNeighbour(source, end)
                                && source.restsOn(end.token)
                                && derivation.restsOn(source.token));
    }

    private static boolean isFromNeighbour(Derivation derivation, End end) {
        return derivation.sender != 0 && derivation.token != end.token;
    }

    Time death(Derivation derivation) {
        return endsOf(derivation).death();
    }

    /** The ends that it rests on. */
    public Ends endsOf(Derivation derivation) {
        return endsOf((Mortal) derivation);
    }

    Ends endsOf(Mortal mortal) {
        return ends.isEmpty() ? Ends.NONE : mortal.endsIn(this);
    }

    @SuppressWarnings("ReferenceEquality") // The list only ever grows or is replaced.
    EndsByToken endsByToken() {
        if (byToken == null || indexed != ends) {
            indexed = ends;
            byToken = new EndsByToken();
        }
        byToken.extend(ends);
        return byToken;
    }

    /** Has derivations and passes search the same ends again, so that nothing is remembered of how they were read. */
    @SuppressWarnings("ReferenceEquality")
    void renewEnds() {
        List<End> same = new ArrayList<>(ends);
        indexed = indexed == ends ? same : indexed;
        ends = same;
    }

    void remove(Set<End> gone) {
        List<End> before = ends;
        List<End> after = new ArrayList<>(before);
        after.removeAll(gone);
        derivations.forEach(next -> next.forget(gone, before, after));
        passes.forEach(pass -> pass.forget(gone, before, after));
        ends = after;
    }

    /** Those that were added after this count. */
    List<End> endsSince(long count) {
        List<End> found = List.of();
        for (int i = 0; i < ends.size(); i++) {
            found = ends.get(i).addedAt > count ? plus(found, ends.get(i)) : found;
        }
        return found;
    }

    Ends endsOf(long token) {
        if (ends.size() > FEW_ENDS) {
            return endsByToken().get(token);
        }
        Ends found = Ends.NONE;
        for (int i = 0; i < ends.size(); i++) {
            found = ends.get(i).token == token ? found.plus(ends.get(i)) : found;
        }
        return found;
    }

    @Nullable
    Derivation find(long token, @Nullable RowId parent) {
        for (int i = 0; i < derivations.size(); i++) {
            Derivation derivation = derivations.get(i);
            if (derivation.token == token && Objects.equals(derivation.parent, parent)) {
                return derivation;
            }
        }
        return null;
    }

    public long fingerprint() {
        fingerprint = fingerprint == 0 ? id.fingerprint() : fingerprint;
        return fingerprint;
    }
}
