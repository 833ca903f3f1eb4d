package org.crosswalk.meaning;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.*;
import org.crosswalk.network.Table;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** A kind of item at this peer: a table, or a hidden one (a landing for rows with names, a directory, the open guards). */
public final class Rel {
    private static final Hasher64 HASH = Hashing.komihash5_0();
    private static final Hasher64 OTHER_HASH = Hashing.komihash5_0(1);

    /** A way to find rows by some columns: by the whole key, by a prefix of it (number -1), or by the index with this number. */
    public record Access(Rel rel, int[] columns, int number, boolean isKey) {}

    public final int index;
    /** Null if it is hidden. */
    public final Table table;
    public final int[] key;
    public final int width;
    /** For each column its place in the key, or -1. */
    public final int[] keyPlace;
    public final List<Access> accesses = new ArrayList<>();
    public final List<Shape.Trigger> localTriggers = new ArrayList<>();
    public final List<Shape.Trigger> remoteTriggers = new ArrayList<>();
    /** Its table's number in routes. */
    final int id;
    boolean isLanding;
    /** By origin, or null if all are equal. */
    int[] ranks;
    BitSet distrusted;

    Rel(int index, int id, Table table, int[] key, int width) {
        this.index = index;
        this.id = id;
        this.table = table;
        this.key = key;
        this.width = width;
        keyPlace = new int[width];
        Arrays.fill(keyPlace, -1);
        for (int i = 0; i < key.length; i++) {
            keyPlace[key[i]] = i;
        }
    }

    /** Only to be asked before the first row is stored. The result may use fewer columns than are offered. */
    public Access access(Collection<Integer> bound) {
        int prefix = 0;
        while (prefix < key.length && bound.contains(key[prefix])) {
            prefix++;
        }
        if (prefix == key.length) {
            return new Access(this, key, -1, true);
        }
        boolean byKey = prefix > 0 || bound.isEmpty();
        int[] columns = byKey ? Arrays.copyOf(key, prefix) : ints(new TreeSet<>(bound));
        for (Access known : accesses) {
            if (Arrays.equals(known.columns, columns)) {
                return known;
            }
        }
        accesses.add(new Access(this, columns, byKey ? -1 : accesses.size(), false));
        return accesses.getLast();
    }

    public int rank(long author) {
        return ranks == null ? 0 : author == 0 ? Integer.MIN_VALUE : ranks[Tau.origin(author)];
    }

    boolean trusts(long author) {
        return distrusted == null || author == 0 || !distrusted.get(Tau.origin(author));
    }

    public static int[] ints(Collection<Integer> numbers) {
        return numbers.stream().mapToInt(Integer::intValue).toArray();
    }

    public static long hash(byte[] bytes) {
        return HASH.hashBytesToLong(bytes);
    }

    static Value placeholder(int what, int which, Value[] of) {
        byte[] bytes = new Encoder().signed(what).signed(which).tuple(Arrays.asList(of)).toBytes();
        return new Value.Placeholder(hash(bytes), OTHER_HASH.hashBytesToLong(bytes));
    }
}
