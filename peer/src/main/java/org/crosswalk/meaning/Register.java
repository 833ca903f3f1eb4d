package org.crosswalk.meaning;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.network.Table;
import org.crosswalk.network.Trust;
import org.crosswalk.value.Value;

/** All that one peer has for one of its tables: its kinds of item, its trust, and how its invented ids are resolved. */
public final class Register {
    public final Table table;
    public final int width;
    /** The table's number in the whole network. */
    public final int number;
    /** The column in which ids are invented, or -1. */
    public final int idColumn;
    /** The sets of UNIQUE columns that say which row an invented id means. */
    public final List<List<Integer>> namings;
    /** For each column that can have pointers, the table whose directory resolves them. */
    public final Register[] resolvers;
    public Rel rows;
    public Rel entries;
    public Rel directory;
    Rel left;
    Rel names;
    Rel holders;
    /** Whether a mapping reads it other than as its anchor, and so may want its ghosts. */
    public boolean isLookedUp;
    /** The columns that get placeholders for unknown parents, or placeholders that other cells have too. */
    final BitSet unknowns = new BitSet();
    /** The tables to which its rows take values of their parents. A row from there must be able to take those back after it has left. */
    final BitSet takesParentsValuesTo = new BitSet();
    private final int family;
    private final int[] ranks;
    private final BitSet accepted = new BitSet();

    Register(Table table, int number, Atlas atlas, Trust trust) {
        this.table = table;
        this.number = number;
        width = table.columns().size();
        idColumn = atlas.invented.idColumn(number);
        namings = atlas.invented.namings(number);
        family = atlas.invented.family(number);
        resolvers = new Register[width];
        int[] all = atlas.peers.stream().mapToInt(peer -> trust.rank(table.name(), peer)).toArray();
        ranks = IntStream.of(all).anyMatch(rank -> rank != 0) ? all : null;
        IntStream.range(0, all.length).filter(peer -> trust.acceptsDeletes(table.name(), atlas.peers.get(peer))).forEach(accepted::set);
    }

    public boolean isKey(int column) {
        return rows.keyPlace(column) >= 0;
    }

    public boolean isReference(int column) {
        return Body.isReference(table, column);
    }

    public boolean isNaming(int column) {
        return namings.stream().anyMatch(naming -> naming.contains(column));
    }

    public int rank(int origin) {
        return ranks == null ? 0 : ranks[origin];
    }

    boolean acceptsDeletes(int origin) {
        return accepted.get(origin);
    }

    boolean invents(int column) {
        return unknowns.get(column) || column == idColumn;
    }

    public Value pointerTo(long id) {
        return Ids.pointer(id, family);
    }

    /** The identity that a value points to in this table, or 0. */
    public long pointee(Value value) {
        return Ids.pointee(value, family);
    }

    /** The column of its entries that has the identity by which this column is resolved. */
    public int pointerColumn(int column) {
        return column == idColumn ? width : entries.computedColumn(column, image -> new Value.Int(pointee(image, column)));
    }

    public long pointee(Claim entry, int column) {
        return column == idColumn ? entry.id() : resolvers[column].pointee(Cell.valueOf(entry.cells()[column]));
    }

    public Value[] keyOf(Claim placed) {
        Value[] key = new Value[rows.key.length];
        for (int i = 0; i < key.length; i++) {
            key[i] = Cell.valueOf(placed.cells()[rows.key[i]]);
        }
        return key;
    }

    public Value[] valuesOf(Claim row) {
        Value[] values = new Value[width];
        for (int c = 0; c < width; c++) {
            values[c] = Cell.valueOf(row.cells()[c]);
        }
        return values;
    }
}
