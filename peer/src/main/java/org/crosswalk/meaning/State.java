package org.crosswalk.meaning;

import java.util.*;
import org.crosswalk.network.Table;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/**
 * The sequential meaning of one row: {@link #next} is f(previous value, input), and {@link #image} is the stateless merge. It knows
 * nothing of arrival, waves or holds. Inputs of one tau come ends first, then starts, then changes, and must otherwise commute.
 *
 * @param edits this peer's updates, which count while their root is there
 * @param adopted corrections that have come home, and need no further support
 * @param hiddenUpTo roots up to this one were deleted here
 * @param dead the latest root that is known to be deleted at its origin
 */
public record State(long[] sources, Claim[] claims, Claim edits, Claim adopted, long hiddenUpTo, long dead) {
    public static final int END = 0;
    public static final int START = 1;
    public static final int CHANGE = 2;
    /** The source of this peer's own edits. */
    public static final long OWN = 0;

    public static final State EMPTY = new State(new long[0], new Claim[0], null, null, 0, 0);

    public State next(Rel rel, long source, int kind, Claim body) {
        Claim old = claimOf(source);
        if (kind == END) {
            if (source == OWN) {
                State rest = old == null ? this : bury(old.root());
                return new State(rest.sources, rest.claims, null, null, Math.max(hiddenUpTo, body.root()), rest.dead);
            }
            return body.root() == 0 ? with(source, null) : with(source, null).bury(body.root());
        }
        if (kind == CHANGE && source == OWN) {
            Claim all = edits != null && (edits.root() == body.root() || hasRoot(rel, edits.root())) ? edits.with(body) : body;
            return new State(sources, claims, new Claim(body.root(), null, 0, all.cells()), adopted, hiddenUpTo, dead);
        }
        if (kind == CHANGE ? old == null : body.root() == dead && dead != 0 && (body.flags() & Claim.WEAK) == 0) {
            return this;
        }
        Claim claim = kind == START ? body : old.with(body);
        return claim.exists() ? with(source, claim) : with(source, claim).adopt(rel, claim);
    }

    public Claim claimOf(long source) {
        for (int i = 0; i < sources.length; i++) {
            if (sources[i] == source) {
                return claims[i];
            }
        }
        return null;
    }

    /** Sets what a source says, or with null removes it. */
    public State with(long source, Claim claim) {
        int at = 0;
        while (at < sources.length && sources[at] != source) {
            at++;
        }
        if (claim == null && at == sources.length) {
            return this;
        }
        int size = claim == null ? sources.length - 1 : Math.max(sources.length, at + 1);
        long[] nextSources = Arrays.copyOf(sources, size);
        Claim[] nextClaims = new Claim[size];
        System.arraycopy(claims, 0, nextClaims, 0, Math.min(size, claims.length));
        if (at < size) {
            nextSources[at] = claim == null ? sources[size] : source;
            nextClaims[at] = claim == null ? claims[size] : claim;
        }
        return new State(nextSources, nextClaims, edits, adopted, hiddenUpTo, dead);
    }

    /** A delete at the origin ends every copy, also one whose sender is away. */
    private State bury(long root) {
        State rest = this;
        for (int i = 0; i < sources.length; i++) {
            if (claims[i].root() == root && (claims[i].flags() & Claim.WEAK) == 0) {
                rest = rest.with(sources[i], null);
            }
        }
        return new State(rest.sources, rest.claims, edits, adopted, hiddenUpTo, Math.max(dead, root));
    }

    private State adopt(Rel rel, Claim patch) {
        Claim own = claimOf(OWN);
        if (own == null || own.root() != patch.root()) {
            return this;
        }
        Cell[] cells = adopted == null ? new Cell[rel.width] : adopted.cells().clone();
        for (int c = 0; c < cells.length; c++) {
            Cell cell = patch.cells()[c];
            if (cell != null) {
                cells[c] = better(rel, cells[c], new Cell(cell.value(), cell.author(), Route.EMPTY, true), 0);
            }
        }
        return new State(sources, claims, edits, new Claim(own.root(), null, 0, cells), hiddenUpTo, dead);
    }

    private boolean counts(Rel rel, Claim claim) {
        return (hiddenUpTo == 0 || claim.root() > hiddenUpTo) && rel.trusts(claim.root());
    }

    private boolean hasRoot(Rel rel, long root) {
        for (Claim claim : claims) {
            if (claim.root() == root && claim.exists() && counts(rel, claim)) {
                return true;
            }
        }
        return false;
    }

    /** What a delete of this row has seen. */
    public long latestRoot() {
        return Arrays.stream(claims).filter(Claim::exists).mapToLong(Claim::root).max().orElse(0);
    }

    /** The merged row with all its cells, or null. A landing also lets a lone patch through. */
    public Claim image(Rel rel, Value[] key) {
        Claim first = null;
        int placed = Claim.PLACED;
        for (Claim claim : claims) {
            if ((claim.exists() || rel.isLanding) && counts(rel, claim)) {
                first = first == null || precedes(claim, first) ? claim : first;
                placed &= claim.flags();
            }
        }
        if (first == null) {
            return null;
        }
        boolean isEdited = edits != null && hasRoot(rel, edits.root());
        Cell[] cells = isEdited ? edits.cells().clone() : new Cell[rel.width];
        for (int i = adopted == null ? 0 : -1; i < claims.length; i++) {
            Claim claim = i < 0 ? adopted : claims[i];
            if (claim.exists() ? counts(rel, claim) : claim.root() == first.root() || hasRoot(rel, claim.root())) {
                for (int c = 0; c < cells.length; c++) {
                    long seen = isEdited && edits.cells()[c] != null ? edits.cells()[c].author() : 0;
                    cells[c] = better(rel, cells[c], claim.cells()[c], seen);
                }
            }
        }
        int weak = first.flags() & Claim.WEAK;
        for (int c = 0; c < cells.length; c++) {
            if (rel.keyPlace[c] >= 0) {
                cells[c] = new Cell(key[rel.keyPlace[c]], first.root(), first.exists() ? first.route() : Route.EMPTY, weak != 0);
            } else if (cells[c] == null && rel.table != null) {
                Table.Column column = rel.table.columns().get(c);
                if (column.notNull() || column.defaultValue().isReal()) {
                    Value value = column.defaultValue().isReal() ? column.defaultValue() : Rel.placeholder(rel.id, c, key);
                    cells[c] = new Cell(value, 0, Route.EMPTY, false);
                }
            }
        }
        return new Claim(first.root(), first.route(), weak | placed, cells, claims.length == 1 || weak != 0 ? first.detours() : detours(first));
    }

    private List<Route> detours(Claim first) {
        List<Route> all = new ArrayList<>(first.detours());
        for (Claim claim : claims) {
            if (claim.exists() && claim.root() == first.root() && (claim.flags() & Claim.WEAK) == 0 && claim.route() != first.route() && !all.contains(claim.route())) {
                all.add(claim.route());
            }
        }
        all.sort(Route::compare);
        return List.copyOf(all);
    }

    private static boolean precedes(Claim a, Claim b) {
        if (!a.exists() || !b.exists()) {
            return a.exists() || !b.exists() && a.root() > b.root();
        }
        int order = (a.flags() & Claim.WEAK) - (b.flags() & Claim.WEAK);
        return (order != 0 ? order : a.root() != b.root() ? Long.compare(a.root(), b.root()) : a.route().compare(b.route())) < 0;
    }

    /** A total order. What is older than an edit made here is out, whatever its rank. */
    private static Cell better(Rel rel, Cell a, Cell b, long seen) {
        if (b == null || b.author() < seen || !rel.trusts(b.author())) {
            return a;
        } else if (a == null) {
            return b;
        }
        int order = Boolean.compare(a.value().isReal(), b.value().isReal());
        order = order != 0 ? order : Integer.compare(rel.rank(a.author()), rel.rank(b.author()));
        order = order != 0 ? order : Long.compare(a.author(), b.author());
        order = order != 0 ? order : Boolean.compare(b.weak(), a.weak());
        order = order != 0 ? order : b.route().compare(a.route());
        return (order != 0 ? order : Values.compare(b.value(), a.value())) >= 0 ? a : b;
    }

    public void write(Encoder out) {
        out.longs(sources);
        for (Claim claim : claims) {
            claim.write(out, 0);
        }
        for (Claim claim : new Claim[] {edits, adopted}) {
            out.flag(claim != null);
            if (claim != null) {
                claim.write(out, 0);
            }
        }
        out.number(hiddenUpTo).number(dead);
    }

    public static State read(Decoder in) {
        long[] sources = in.longs();
        Claim[] claims = new Claim[sources.length];
        for (int i = 0; i < claims.length; i++) {
            claims[i] = Claim.read(in, 0);
        }
        return new State(
                sources, claims, in.flag() ? Claim.read(in, 0) : null, in.flag() ? Claim.read(in, 0) : null, in.number(), in.number());
    }
}
