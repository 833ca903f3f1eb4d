package org.crosswalk.recovery;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.crosswalk.network.FirstDefaults;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Network;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Table;
import org.crosswalk.network.Trust;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What a store remembers of the definition that it was built with.
 *
 * @param fingerprint changes with anything that bears on rows, at any peer, and with their {@linkplain Rulebook#MEANING meaning}; so not with addresses, indexes or comments
 * @param shapes this peer's tables, as far as its log depends on them
 */
record Definition(long fingerprint, List<String> neighbours, List<Shape> shapes) {
    /** {@code columns} has the name and type of each. */
    record Shape(String table, String key, List<String> columns) {
        static Shape of(Table table) {
            return new Shape(
                    table.name(),
                    table.key().toString(),
                    table.columns().stream()
                            .map(column -> column.name() + " " + column.type())
                            .toList());
        }

        /** Why a log that was written for this shape would be misread by the peer's new one. */
        Optional<String> dangerIn(Peer peer, FirstDefaults defaults) {
            return Optional.ofNullable(problem(this, peer, defaults))
                    .map(problem -> "in table %s.%s, %s".formatted(peer.name(), table, problem));
        }
    }

    private static final int FORMAT = 1;

    static Definition of(Network network, String self) {
        List<Object> all = new ArrayList<>(List.of(100));
        for (Peer peer : network.peers().values()) {
            all.add(List.of(peer.name(), peer.link() == null, meaning(peer.trust())));
            for (Table table : new TreeMap<>(peer.tables()).values()) {
                all.add(meaning(table));
            }
        }
        for (Mapping mapping : network.mappings()) {
            all.add(meaning(mapping));
        }
        return new Definition(
                Hashing.sha256()
                        .hashString(all.toString(), StandardCharsets.UTF_8)
                        .asLong(),
                List.copyOf(network.neighbours(self)),
                shapesOf(network.peer(self)));
    }

    static List<Shape> shapesOf(Peer peer) {
        return peer.tables().values().stream().map(Shape::of).toList();
    }

    static List<Object> meaning(Mapping mapping) {
        return List.of(
                mapping.name(),
                mapping.source(),
                mapping.target(),
                mapping.variables(),
                atoms(mapping.body()),
                mapping.conditions(),
                atoms(mapping.head()));
    }

    static List<Object> meaning(Trust trust) {
        return List.of(
                rules(trust.general()),
                new TreeMap<>(Maps.transformValues(trust.tables(), Definition::rules)),
                new TreeSet<>(trust.strictOrder()));
    }

    /** All of a table that bears on rows. */
    static List<Object> meaning(Table table) {
        return List.of(table.name(), table.columns(), constraints(table));
    }

    /** All that admission goes by. A column that may be NULL and has no default is no part of that. */
    static List<Object> constraints(Table table) {
        return List.of(
                table.columns().stream()
                        .filter(column ->
                                column.notNull() || column.defaultValue().isReal())
                        .toList(),
                table.key(),
                table.uniques(),
                table.foreignKeys(),
                Lists.transform(table.checks(), Table.Check::condition));
    }

    /** The columns from a position on that have a default. */
    static IntStream defaulted(Table table, int from) {
        return IntStream.range(from, table.columns().size())
                .filter(column -> table.columns().get(column).defaultValue().isReal());
    }

    static @Nullable Definition stored(Batch batch) {
        byte[] bytes = batch.get(Space.DEFINITION.key());
        if (bytes == null) {
            return null;
        }
        Decoder in = new Decoder(bytes, 1);
        return new Definition(
                in.fixed64(), in.list(in::text), in.list(() -> new Shape(in.text(), in.text(), in.list(in::text))));
    }

    /** Whether this store has ever had the definition with this fingerprint. */
    static boolean wasStored(Batch batch, long fingerprint) {
        return batch.counter(had(fingerprint)) != 0;
    }

    void store(Batch batch) {
        Encoder out = new Encoder().octet(FORMAT).fixed64(fingerprint);
        out.list(neighbours, out::text)
                .list(shapes, shape -> out.text(shape.table()).text(shape.key()).list(shape.columns(), out::text));
        batch.put(Space.DEFINITION.key(), out);
        batch.setCounter(had(fingerprint), 1);
    }

    /** Keeps the names in a definition for good, since rows name its mappings and peers by their ids. */
    static void remember(Batch batch, Network network) {
        network.mappings()
                .forEach(mapping -> batch.put(
                        names().text(mapping.name()).text(mapping.source()).text(mapping.target()), Batch.NOTHING));
    }

    static void recall(Batch batch, Catalogue catalogue) {
        batch.forEach(names(), (key, _) -> {
            Decoder in = new Decoder(key, names().size());
            catalogue.remember(in.text(), in.text(), in.text());
        });
    }

    /** Throws an {@link IllegalArgumentException} if a log that was written under this definition would be misread by the peer's new one. */
    void requireReadableBy(Peer peer, FirstDefaults defaults) {
        for (Shape old : shapes) {
            old.dangerIn(peer, defaults).ifPresent(danger -> {
                throw new IllegalArgumentException(
                        "%s cannot start on its data with this definition: %s. Nothing was changed. Undo that, or add a new table instead"
                                .formatted(peer.name(), danger));
            });
        }
    }

    private static @Nullable String problem(Shape old, Peer peer, FirstDefaults defaults) {
        Table table = peer.tables().get(old.table());
        if (table == null) {
            return "rows may have been entered, so it cannot be removed or renamed";
        }
        Shape shape = Shape.of(table);
        for (int i = 0; i < old.columns().size(); i++) {
            if (i == shape.columns().size()
                    || !shape.columns().get(i).equals(old.columns().get(i))) {
                return "column " + (i + 1) + " is no longer " + old.columns().get(i)
                        + ", and a column cannot be removed, renamed, moved or given another type";
            }
        }
        for (int i = old.columns().size(); i < table.columns().size(); i++) {
            Table.Column added = table.columns().get(i);
            if (added.notNull()
                    && added.defaultValue() instanceof Value.Null
                    && defaults.of(peer.name(), table, i) instanceof Value.Null) {
                return "the new column " + added.name()
                        + " is NOT NULL, so the rows that are there need a DEFAULT for it";
            }
        }
        return shape.key().equals(old.key()) ? null : "the primary key has changed";
    }

    private static List<Object> rules(Trust.Rules rules) {
        return List.of(
                new TreeMap<>(rules.rank()), new TreeSet<>(rules.distrust()), new TreeSet<>(rules.acceptDeletes()));
    }

    private static List<String> atoms(List<Mapping.Atom> atoms) {
        return atoms.stream().map(atom -> atom.table().name() + atom.terms()).toList();
    }

    private static Encoder names() {
        return Space.DEFINITION.key().text("names");
    }

    private static String had(long fingerprint) {
        return "definition " + fingerprint;
    }
}
