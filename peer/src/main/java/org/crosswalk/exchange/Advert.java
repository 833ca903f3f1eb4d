package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** An entry with one whole derivation. It lives from {@code born} until {@link News} closes a token of its witness. */
public final class Advert {
    static final long[] NO_TOKENS = {};

    /** How it got into its row. Stored by position. */
    enum Way {
        /** A local edit made it, perhaps by way of a staged row. */
        LOGGED,
        DERIVED,
        RECEIVED
    }

    final Entry entry;
    final Time born;
    /** The sorted tokens of every {@link Pass}, at any peer, that the derivation rests on. */
    long[] witness;
    /** The ids of the mappings that carried the entry here. */
    final List<Integer> route;

    Gate gate;
    Way way = Way.DERIVED;

    /** The foreign keys whose parents the same match has given, as bits. See {@link Anchors}. */
    int parents;

    Endings.@Nullable Found ends;

    Advert(Entry entry, Time born, long[] witness, List<Integer> route, Gate gate) {
        this.entry = entry;
        this.born = born;
        this.witness = witness;
        this.route = route;
        this.gate = gate;
    }

    public Entry entry() {
        return entry;
    }

    public Stamp bornIn() {
        return born.stamp();
    }

    public List<Integer> route() {
        return route;
    }

    public List<Long> witness() {
        return Arrays.stream(witness).boxed().toList();
    }

    public Gate gate() {
        return gate;
    }

    /** When it ends, given the times at which tokens were closed. */
    Time end(Map<Long, Time> closed) {
        Time end = Time.NEVER;
        for (int i = 0; !closed.isEmpty() && i < witness.length; i++) {
            end = end.min(closed.getOrDefault(witness[i], end));
        }
        return end;
    }

    Advert by(Way how) {
        way = how;
        return this;
    }

    /** As if it had come by another last mapping. */
    public Advert cameBy(int mapping) {
        List<Integer> other = new ArrayList<>(route);
        other.set(other.size() - 1, mapping);
        return new Advert(entry, born, witness, other, gate).by(way);
    }

    /** Whether a neighbour has sent it by a mapping that is gone. */
    boolean cameByFormer(Catalogue catalogue) {
        return way == Way.RECEIVED && !catalogue.hasMapping(route.getLast());
    }

    boolean isExistence() {
        return entry.column() == Relation.EXISTS && entry.kind() == Entry.Kind.VALUE;
    }

    /** Whether it is one of the NULLs that come with a row's existence. */
    boolean isAddedNull() {
        return entry.kind() == Entry.Kind.DEFAULT && entry.value() instanceof Value.Null;
    }

    boolean restsOn(long token) {
        return Arrays.binarySearch(witness, token) >= 0;
    }

    boolean repeats(Advert other) {
        return Arrays.equals(witness, other.witness) && born.equals(other.born) && entry.equals(other.entry);
    }

    /**
     * Whether a twin can neither pass in a table's row nor hold anything back while this lasts. It must wait a phase for its
     * conversions, and this says the same and was there from the first. Any other twin may get ahead for good.
     */
    boolean forestalls(Entry twin) {
        return born.equals(new Time(twin.source(), 0))
                && entry.source().equals(twin.source())
                && entry.conversions() < twin.conversions()
                && Passing.restates(twin, entry);
    }

    /** What a column that was left out gets from this advert of the row's existence, and loses with it. */
    Advert defaulting(int column, Value value) {
        Entry fallback = new Entry(
                column,
                Entry.Kind.DEFAULT,
                value,
                entry.source(),
                Stamp.FIRST,
                entry.conversions() + 1,
                entry.depth(),
                entry.patch(),
                entry.sharing());
        return new Advert(fallback, born, witness, route, gate).by(way);
    }
}
