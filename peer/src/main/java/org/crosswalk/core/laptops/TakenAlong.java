package org.crosswalk.core.laptops;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Says at a campus which parents a laptop has got, of those that it gets only with their children. Else it could get any by entering a child.
 * It looks for rows that have ever met the body of a mapping to the laptop, though perhaps not at one time.
 */
final class TakenAlong {
    private static final int ROWS_OF_A_PAGE = 16;
    private static final int MOST_HINTS = 1_000;

    private final Plan plan;
    /** The mappings that have ever led to the laptop, by the tables of their heads. */
    private final SetMultimap<String, Mapping> byHead = LinkedHashMultimap.create();

    private final Set<String> tables = new HashSet<>();
    /** The item with which a search has last succeeded. A course can have thousands of exams, and few of them the laptop's. */
    private final Cache<List<Object>, List<Value>> hints = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MOST_HINTS)
            .build();

    TakenAlong(Plan plan, String laptop) {
        this.plan = plan;
        plan.network
                .mappingsEverOf(laptop)
                .filter(mapping ->
                        mapping.target().equals(laptop) && mapping.source().equals(plan.peerName(plan.self)))
                .filter(mapping -> !mapping.source().equals(laptop))
                .forEach(mapping ->
                        mapping.head().forEach(atom -> byHead.put(atom.table().name(), mapping)));
        byHead.forEach((table, mapping) -> {
            if (mapping.body().stream()
                    .filter(atom -> !atom.table().name().equals(table))
                    .flatMap(atom -> atom.table().foreignKeys().stream())
                    .anyMatch(key -> key.parent().equals(table))) {
                tables.add(table);
            }
        });
    }

    boolean concerns(String table) {
        return tables.contains(table);
    }

    /** Whether it has got a row with these values in a key or under a UNIQUE rule. */
    boolean has(Rel rel, List<Integer> columns, List<Value> values, Past past) {
        Set<Long> readInVain = new HashSet<>();
        boolean has = past.versions(rel, columns, values)
                .anyMatch(row -> byHead.get(rel.table.name()).stream()
                        .anyMatch(mapping -> new Join(mapping, readInVain).gives(rel, row.values(), past)));
        if (!has) {
            past.topics.addAll(readInVain);
        }
        return has;
    }

    /** Whether a mapping to the laptop selects a row of any table. */
    boolean isSelected(Rel rel, Value[] row, Past past) {
        return byHead.get(rel.table.name()).stream()
                .anyMatch(mapping -> new Join(mapping, past.topics).gives(rel, row, past));
    }

    /** A match depends only on its own rows, and so leaves only their topics. */
    private final class Join {
        private final Mapping mapping;
        private final Set<Long> readInVain;

        Join(Mapping mapping, Set<Long> readInVain) {
            this.mapping = mapping;
            this.readInVain = readInVain;
        }

        /** A mapping that makes such rows of other tables may give any. */
        boolean gives(Rel rel, Value[] row, Past past) {
            List<Mapping.Atom> own = mapping.body().stream()
                    .filter(atom -> atom.table().name().equals(rel.table.name()))
                    .limit(1)
                    .toList();
            return own.isEmpty()
                    || matches(
                            own.getFirst(),
                            row,
                            mapping.body(),
                            new Value[mapping.variables().size()],
                            past);
        }

        private boolean matches(Mapping.Atom atom, Value[] row, List<Mapping.Atom> open, Value[] known, Past past) {
            Value[] slots = known.clone();
            for (Mapping.Term term : atom.terms()) {
                Value value = row[term.column()];
                if (valueOf(term, slots) instanceof Value wanted) {
                    if (!atom.table()
                            .columns()
                            .get(term.column())
                            .type()
                            .fitOrKeep(wanted)
                            .equals(value)) {
                        return false;
                    }
                } else {
                    slots[((Expression.Variable) term.value()).slot()] = value;
                }
            }
            return joins(open.stream().filter(other -> !other.equals(atom)).toList(), slots, past);
        }

        /** The mappings that are written for a laptop join only by references. Any other join is taken to succeed. */
        private boolean joins(List<Mapping.Atom> open, Value[] slots, Past past) {
            for (Mapping.Atom atom : open) {
                Map<Integer, Value> bound = new HashMap<>();
                atom.terms().forEach(term -> bound.compute(term.column(), (_, _) -> valueOf(term, slots)));
                Rel rel = plan.rel(atom.table().name());
                Optional<List<Integer>> columns = Streams.concat(
                                Stream.of(rel.table.key()),
                                rel.table.uniques().stream(),
                                rel.table.foreignKeys().stream().map(Table.ForeignKey::columns))
                        .filter(bound.keySet()::containsAll)
                        .findFirst();
                if (columns.isPresent()) {
                    List<Value> values = columns.get().stream().map(bound::get).toList();
                    return anyRow(
                            rel,
                            columns.get(),
                            values,
                            past,
                            (row, own) -> matches(atom, row.values(), open, slots, own));
                }
            }
            return !open.isEmpty()
                    || mapping.conditions().stream().allMatch(condition -> Right.isMet(condition, slots));
        }

        private boolean anyRow(
                Rel rel, List<Integer> columns, List<Value> values, Past past, BiPredicate<Image, Past> test) {
            List<Object> search = List.of(mapping.name(), rel.index, values);
            Iterable<List<Value>> keys = Iterables.concat(
                    Stream.ofNullable(hints.getIfPresent(search)).toList(),
                    past.itemsEverWith(rel, columns, values, ROWS_OF_A_PAGE));
            for (List<Value> key : keys) {
                Past own = past.apart();
                boolean isMatch = own.versions(rel, rel.table.key(), key).anyMatch(row -> test.test(row, own));
                (isMatch ? past.topics : readInVain).addAll(own.topics);
                if (isMatch) {
                    hints.put(search, key);
                    return true;
                }
            }
            return false;
        }

        private static @Nullable Value valueOf(Mapping.Term term, Value[] slots) {
            return term.value() instanceof Expression.Variable(int slot)
                    ? slots[slot]
                    : term.value().evaluate(slots);
        }
    }
}
