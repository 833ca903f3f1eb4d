package org.crosswalk.exchange;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;

/**
 * Names a row of a table, or one of the hidden rows that exchange keeps in the same way.
 *
 * @param owner the id of the table; 0 for a hidden row
 */
public record RowId(Kind kind, int owner, List<Value> key) {
    /** Stored by position, so new kinds go at the end. */
    public enum Kind {
        TABLE,
        /** Keeps one match's derivations of a gathered row, where the mapping makes no child that could. */
        HOLDER,
        /** Its key is a placeholder, and its one cell says what that stands for. */
        ALIAS,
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

    public boolean isOfTable() {
        return kind == Kind.TABLE;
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

    /** A hash that is the same at every peer, and wide enough to stand for the row. */
    public long fingerprint() {
        return Hashing.komihash5_0().hashBytesToLong(write(new Encoder()).toBytes());
    }

    /** Taking this key as the first values of keys of the given length, writes what their encodings start with. */
    Encoder writePrefix(Encoder out, int keyLength) {
        return writeOwner(out).number(keyLength).tuple(key);
    }

    @SuppressWarnings("EnumOrdinal")
    private Encoder writeOwner(Encoder out) {
        return out.octet(kind.ordinal()).fixed32(owner);
    }

    @Override
    public int hashCode() {
        int hash = owner;
        for (int i = 0, length = key.size(); i < length; i++) {
            // A plain sum of multiples of 31 would make keys of small numbers collide.
            hash = hash * 0x9e3779b1 + key.get(i).hashCode();
        }
        return hash;
    }

    @Override
    public boolean equals(Object other) {
        return this == other || (other instanceof RowId id && owner == id.owner && kind == id.kind && hasKey(id.key));
    }

    /** Unlike {@link List#equals}, it makes no iterator. */
    private boolean hasKey(List<Value> other) {
        int length = key.size();
        boolean isSame = length == other.size();
        for (int i = 0; isSame && i < length; i++) {
            isSame = key.get(i).equals(other.get(i));
        }
        return isSame;
    }
}
