package org.crosswalk.exchange;

import java.util.List;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;

/**
 * Names a row of a table, or one of the hidden rows that exchange keeps in the same way.
 *
 * @param owner the id of the table or, for an export, of the rule; 0 for an alias
 */
public record RowId(Kind kind, int owner, List<Value> key) {
    /** Stored by position, so new kinds go at the end. */
    public enum Kind {
        TABLE,
        /** Holds the entries of a table's row that name a placeholder which may yet be replaced. */
        STAGED,
        /** Its key is a placeholder, and its one cell says what that stands for. */
        ALIAS,
        /** Stands between a rule and a head row that many matches give, so that the row is sent only once. */
        EXPORT,
        /** Is only ever sent. Its key is the tag of a subject, whose rows may come to the receiver. */
        SCOUT
    }

    private static final Kind[] KINDS = Kind.values();

    public static RowId of(Relation relation, List<Value> key) {
        return new RowId(Kind.TABLE, relation.id(), key);
    }

    public static RowId alias(Value placeholder) {
        return new RowId(Kind.ALIAS, 0, List.of(placeholder));
    }

    public RowId as(Kind other) {
        return new RowId(other, owner, key);
    }

    public static RowId read(Decoder in) {
        return new RowId(KINDS[in.octet()], in.fixed32(), in.values());
    }

    /** What the keys of all of one owner's rows of a kind start with. */
    public static Encoder prefix(Space space, Kind kind, int owner) {
        return new RowId(kind, owner, List.of()).writeOwner(space.key());
    }

    public Encoder write(Encoder out) {
        return writePrefix(out, key.size());
    }

    /** Taking this key as the first values of keys of the given length, writes what their encodings start with. */
    Encoder writePrefix(Encoder out, int keyLength) {
        return writeOwner(out).number(keyLength).tuple(key);
    }

    private Encoder writeOwner(Encoder out) {
        return out.octet(kind.ordinal()).fixed32(owner);
    }

    @Override
    public int hashCode() {
        int hash = owner + kind.ordinal();
        for (Value value : key) {
            // A plain sum of multiples of 31 would make keys of small numbers collide.
            hash = hash * 0x9e3779b1 + value.hashCode();
        }
        return hash;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RowId id && kind == id.kind && owner == id.owner && key.equals(id.key);
    }
}
