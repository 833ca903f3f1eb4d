package org.crosswalk.tools.postgres;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** What has become of each of the peer's rows in the steps that have been read, whichever keys it has had. Steps are counted from 0. */
final class PeerLives {
    /** One row. */
    static final class Life {
        final SharedTable shared;

        /** Its key before the first step, or null if that was another row's. */
        final @Nullable RowKey firstKey;

        /** By the steps that have changed it. It is null where it is gone. */
        final NavigableMap<Integer, @Nullable List<Value>> states = new TreeMap<>();

        /** The last that it has had. */
        RowKey key;

        /** The last that a step has told. */
        @Nullable
        String birth;

        /** It has come in one of the steps. */
        boolean isNew;

        /** The last that a step has told. */
        private @Nullable List<Value> values;

        private Life(SharedTable shared, RowKey key, boolean isFirst) {
            this.shared = shared;
            this.key = key;
            firstKey = isFirst ? key : null;
        }
    }

    private record Birth(String table, String text) {}

    private final List<Life> lives = new ArrayList<>();

    /** Who has had each key, from which step on. At -1 stands the row that had it before them all, if there was any. */
    private final Map<RowKey, NavigableMap<Integer, @Nullable Life>> holders = new HashMap<>();

    /** The rows that have left their keys, and may come to others. */
    private final Map<Birth, Set<Life>> away = new HashMap<>();

    List<Life> all() {
        return lives;
    }

    boolean mentions(RowKey key) {
        return holders.containsKey(key);
    }

    /** The row under a key after a step. Null also if no step mentions the key. */
    @Nullable
    Life at(RowKey key, int step) {
        var ofKey = holders.get(key);
        var holder = ofKey == null ? null : ofKey.floorEntry(step);
        return holder == null ? null : holder.getValue();
    }

    void add(int step, List<PeerChanges.Row> rows) {
        Map<Birth, List<PeerChanges.Row>> comers = new LinkedHashMap<>();
        for (PeerChanges.Row row : rows) {
            if (row.came() == null || row.left() != null) {
                Life life = at(row.key(), step) instanceof Life known ? known : begin(row);
                put(step, life, row.key(), row.left() == null ? row.values() : null);
                if (row.left() instanceof String birth) {
                    life.birth = birth;
                    away.computeIfAbsent(new Birth(row.key().table(), birth), _ -> new LinkedHashSet<>())
                            .add(life);
                }
            }
            if (row.came() instanceof String birth) {
                comers.computeIfAbsent(new Birth(row.key().table(), birth), _ -> new ArrayList<>())
                        .add(row);
            }
        }
        comers.forEach((birth, some) -> {
            Set<Life> leavers = away.getOrDefault(birth, new HashSet<>());
            Map<RowKey, Life> pairs = pair(leavers, some);
            for (PeerChanges.Row row : some) {
                Life life = pairs.get(row.key()) instanceof Life moved ? moved : begin(row);
                life.birth = birth.text;
                life.isNew |= !pairs.containsKey(row.key());
                put(step, life, row.key(), row.values());
            }
        });
    }

    /** Of several rows that one insert has made, each is the one whose key is most like its own. Takes those that it pairs from the leavers. */
    private static Map<RowKey, Life> pair(Set<Life> leavers, List<PeerChanges.Row> comers) {
        Map<RowKey, Life> pairs = new HashMap<>();
        SharedTable shared = comers.getFirst().shared();
        Set<Integer> places = ContiguousSet.closedOpen(0, shared.key().size());
        for (int alike = places.size(); alike >= 0 && !leavers.isEmpty(); alike--) {
            for (Set<Integer> some : Sets.combinations(places, alike)) {
                List<Integer> same = List.copyOf(some);
                pairBy(
                        life -> SharedTable.pick(life.key.values(), same),
                        row -> SharedTable.pick(row.key().values(), same),
                        leavers,
                        comers,
                        pairs);
            }
        }
        // Rows that get their ids together have nothing of their keys in common.
        List<Integer> plain = shared.all().stream()
                .filter(i -> !shared.key().contains(i)
                        && shared.table().foreignKeys().stream()
                                .noneMatch(key -> key.columns().contains(i)))
                .toList();
        pairBy(
                life -> life.values == null ? life : SharedTable.pick(life.values, plain),
                row -> SharedTable.pick(Objects.requireNonNull(row.values()), plain),
                leavers,
                comers,
                pairs);
        return pairs;
    }

    /** Adds the pairs that alone have some sign. */
    private static void pairBy(
            Function<Life, Object> signBefore,
            Function<PeerChanges.Row, Object> signAfter,
            Set<Life> leavers,
            List<PeerChanges.Row> comers,
            Map<RowKey, Life> pairs) {
        Map<Object, List<Life>> old = leavers.stream().collect(Collectors.groupingBy(signBefore));
        comers.stream()
                .filter(row -> !pairs.containsKey(row.key()))
                .collect(Collectors.groupingBy(signAfter))
                .forEach((sign, rows) -> {
                    if (rows.size() == 1 && old.get(sign) instanceof List<Life> alike && alike.size() == 1) {
                        pairs.put(rows.getFirst().key(), alike.getFirst());
                        leavers.remove(alike.getFirst());
                    }
                });
    }

    private Life begin(PeerChanges.Row row) {
        Life life = new Life(row.shared(), row.key(), !mentions(row.key()));
        lives.add(life);
        if (life.firstKey != null) {
            holders.computeIfAbsent(row.key(), _ -> new TreeMap<>()).put(-1, life);
        }
        return life;
    }

    private void put(int step, Life life, RowKey key, @Nullable List<Value> values) {
        // A row that has come back need not leave PostgreSQL at all, where it would lose its unshared columns.
        if (!life.states.isEmpty() && life.states.lastEntry().getValue() == null) {
            life.states.pollLastEntry();
        }
        life.key = key;
        life.values = values == null ? life.values : values;
        life.states.put(step, values);
        holders.computeIfAbsent(key, _ -> new TreeMap<>()).put(step, values == null ? null : life);
    }
}
