package org.crosswalk.meaning;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.*;
import java.util.function.Function;
import org.crosswalk.network.Table;
import org.crosswalk.value.Value;

/** A kind of item at this peer: a table, or one of the hidden ones behind it. */
public final class Rel {
    private static final Hasher64 HASH = Hashing.komihash5_0();

    public enum Sort {
        /** By key: the entries that are placed there. Mappings and readers see these. */
        TABLE,
        /** By identity. All claims of mappings, and all own edits, land here. */
        ENTRIES,
        /** By identity: the ghosts that have corrections to pass on. */
        LEFT,
        /** By the hash of UNIQUE values: the entries that have them. */
        NAMES,
        /** By the hash of a real id: the entries that want it. */
        HOLDERS,
        /** By identity: what a pointer to it stands for. */
        DIRECTORY,
        /** Open guards, and orphans. */
        LIST
    }

    /** A way to find rows by some columns: by the whole key, by a prefix of it (number -1), or by the index with this number. */
    public record Access(Rel rel, int[] columns, int number, boolean isKey) {}

    public final int index;
    public final Sort sort;
    public final Register register;
    /** Null if it is hidden. */
    public final Table table;
    public final int[] key;
    /** Its cells are the columns below this. In a hidden one this column is the key. Computed columns come after. */
    public final int width;
    public final List<Access> accesses = new ArrayList<>();
    private final int[] keyPlaces;
    private final List<List<Shape.Trigger>> triggers = Arrays.stream(Stage.values()).<List<Shape.Trigger>>map(_ -> new ArrayList<>()).toList();
    private final List<Object> computedNames = new ArrayList<>();
    private final List<Function<Claim, Value>> computed = new ArrayList<>();

    Rel(int index, Sort sort, Register register) {
        this.index = index;
        this.sort = sort;
        this.register = register;
        table = sort == Sort.TABLE ? register.table : null;
        width = register == null ? 0 : register.width;
        key = table != null ? ints(table.key()) : new int[] {width};
        keyPlaces = new int[width + 1];
        Arrays.fill(keyPlaces, -1);
        for (int i = 0; i < key.length; i++) {
            keyPlaces[key[i]] = i;
        }
    }

    /** A column's place in the key, or -1. */
    public int keyPlace(int column) {
        return column > width ? -1 : keyPlaces[column];
    }

    /** A claim for an entry says itself which. The key that travels with it is only for notices. */
    public Value[] keyOf(Value[] given, Claim claim) {
        return sort == Sort.ENTRIES ? Ids.key(claim.id()) : given;
    }

    /** Whether readers fold it for themselves. They work out the rest from those. */
    public boolean isCurtained() {
        return sort == Sort.ENTRIES || sort == Sort.DIRECTORY;
    }

    public Value value(Value[] ofKey, Claim image, int column) {
        if (keyPlace(column) >= 0) {
            return ofKey[keyPlaces[column]];
        }
        return image == null ? Value.NULL : column < width ? Cell.valueOf(image.cells()[column]) : computed.get(column - width - 1).apply(image);
    }

    /** A column that joins and indexes can use like any other. */
    int computedColumn(Object name, Function<Claim, Value> function) {
        if (!computedNames.contains(name)) {
            computedNames.add(name);
            computed.add(function);
        }
        return width + 1 + computedNames.indexOf(name);
    }

    int columns() {
        return width + 1 + computed.size();
    }

    public List<Shape.Trigger> triggers(Stage stage) {
        return triggers.get(stage.ordinal());
    }

    /** Only to be asked before the first row is stored. Short of the whole key, it uses all the columns that are offered. */
    public Access access(Collection<Integer> bound) {
        int prefix = 0;
        while (prefix < key.length && bound.contains(key[prefix])) {
            prefix++;
        }
        if (prefix == key.length) {
            return new Access(this, key, -1, true);
        }
        boolean byKey = prefix == bound.size();
        int[] columns = byKey ? Arrays.copyOf(key, prefix) : ints(new TreeSet<>(bound));
        for (Access known : accesses) {
            if (Arrays.equals(known.columns, columns)) {
                return known;
            }
        }
        accesses.add(new Access(this, columns, byKey ? -1 : accesses.size(), false));
        return accesses.getLast();
    }

    public static int[] ints(Collection<Integer> numbers) {
        return numbers.stream().mapToInt(Integer::intValue).toArray();
    }

    public static long hash(byte[] bytes) {
        return HASH.hashBytesToLong(bytes);
    }
}
