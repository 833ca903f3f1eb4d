package org.crosswalk.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.crosswalk.network.Table;
import org.crosswalk.network.Trust;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Inlets;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.plan.Spill;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * The facts of a definition on which one peer's stored rows rest, each with a hash of what it says. They are about its compiled
 * plan, since a mapping far away can alter how a rule here names its placeholders.
 */
record Footing(Map<Fact, Long> hashes) {
    /** Stored by name. */
    enum Kind {
        /** The rules that write a table, here or at a neighbour, and whom that table distrusts. */
        FEED,
        /** How a rule's exports are keyed, and what they give. */
        EXPORT,
        /** What else the rules need noted about a table's rows. */
        READING,
        CONSTRAINTS,
        DEFAULTS,
        TRUST
    }

    /** {@code subject} is the id of a table or rule. */
    record Fact(Kind kind, int peer, int subject) {}

    static Footing of(Catalogue catalogue, String self) {
        Multimap<Fact, String> said = LinkedHashMultimap.create();
        int id = Ids.of(self);
        Plan plan = Plan.of(catalogue, self);
        for (Rule rule : plan.rules()) {
            Relation target = rule.target();
            String peer = target == null ? self : target.peer();
            Trust trust = catalogue.network().peer(peer).trust();
            Fact feed = new Fact(Kind.FEED, Ids.of(peer), target == null ? Inlets.ALIASES : target.id());
            said.put(feed, rule.toString());
            if (target != null) {
                said.put(
                        feed,
                        catalogue.network().peers().keySet().stream()
                                .filter(origin -> trust.distrusts(target.table().name(), origin))
                                .toList()
                                .toString());
                said.put(
                        new Fact(Kind.FEED, Ids.of(peer), Inlets.ALIASES),
                        new TreeSet<>(trust.general().distrust()).toString());
            }
            if (rule.group() != null) {
                said.put(new Fact(Kind.EXPORT, id, rule.id()), shapeOf(rule));
            }
        }
        plan.identifiers()
                .forEach(identifier -> said.put(new Fact(Kind.FEED, id, Inlets.ALIASES), identifier.toString()));
        Map<Relation, Spill> spills = Spill.of(catalogue, self);
        Map<Integer, List<Integer>> parents = Spill.parentPositions(catalogue, self);
        for (Relation relation : catalogue.relationsOf(self)) {
            said.put(
                    new Fact(Kind.READING, id, relation.id()), spills.get(relation) + " " + parents.get(relation.id()));
        }
        sayTables(catalogue, self, UnaryOperator.identity(), said);
        said.put(
                new Fact(Kind.TRUST, id, 0),
                Definition.meaning(catalogue.network().peer(self).trust()).toString());
        return new Footing(hashed(said));
    }

    /** As it would be if the tables had only the columns that they had in an earlier definition, but the same rules. */
    Footing narrowedTo(Definition earlier, Catalogue catalogue, String self) {
        Multimap<Fact, String> said = LinkedHashMultimap.create();
        sayTables(catalogue, self, table -> table.narrowed(earlier.widthOf(table)), said);
        Map<Fact, Long> all = new LinkedHashMap<>(hashes);
        all.putAll(hashed(said));
        return new Footing(all);
    }

    private static void sayTables(
            Catalogue catalogue, String self, UnaryOperator<Table> view, Multimap<Fact, String> said) {
        int id = Ids.of(self);
        for (Relation relation : catalogue.relationsOf(self)) {
            Table table = view.apply(relation.table());
            said.put(
                    new Fact(Kind.CONSTRAINTS, id, relation.id()),
                    Definition.constraints(table).toString());
            for (Table.ForeignKey key : table.foreignKeys()) {
                Relation parent = catalogue.relation(self, key.parent());
                if (!key.parentColumns().equals(parent.table().key())) {
                    // The parent's rows are listed under what is referred to.
                    said.put(
                            new Fact(Kind.CONSTRAINTS, id, parent.id()),
                            key.parentColumns().toString());
                }
            }
            said.put(
                    new Fact(Kind.DEFAULTS, id, relation.id()),
                    table.columns().stream()
                            .filter(column -> column.defaultValue().isReal())
                            .map(column -> column.name() + " " + column.defaultValue())
                            .toList()
                            .toString());
        }
    }

    private static Map<Fact, Long> hashed(Multimap<Fact, String> said) {
        return new LinkedHashMap<>(Maps.transformValues(
                said.asMap(),
                texts -> Hashing.farmHashFingerprint64()
                        .hashUnencodedChars(new TreeSet<>(texts).toString())
                        .asLong()));
    }

    static Footing stored(Batch batch) {
        Decoder in = new Decoder(requireNonNull(batch.get(key())));
        Map<Fact, Long> hashes = new LinkedHashMap<>();
        for (int left = in.count(); left > 0; left--) {
            hashes.put(new Fact(Kind.valueOf(in.text()), in.fixed32(), in.fixed32()), in.fixed64());
        }
        return new Footing(hashes);
    }

    void store(Batch batch) {
        Encoder out = new Encoder().number(hashes.size());
        hashes.forEach((fact, hash) -> out.text(fact.kind().name())
                .fixed32(fact.peer())
                .fixed32(fact.subject())
                .fixed64(hash));
        batch.put(key(), out);
    }

    /** The facts that are changed, gone or new. */
    List<Fact> differences(Footing later) {
        return Sets.union(hashes.keySet(), later.hashes.keySet()).stream()
                .filter(fact -> !Objects.equals(hashes.get(fact), later.hashes.get(fact)))
                .toList();
    }

    boolean has(Fact fact) {
        return hashes.containsKey(fact);
    }

    /** An export may pass what it has kept at any time, so that must be something that the target still lets in. */
    private static String shapeOf(Rule rule) {
        List<String> cells = Lists.transform(
                rule.cells(), cell -> cell.column() + " " + (cell.term().slots().isEmpty() ? cell.term() : ""));
        return Arrays.asList(rule.mapping(), rule.target(), rule.key(), rule.group(), cells)
                .toString();
    }

    private static Encoder key() {
        return Space.DEFINITION.key().text("footing");
    }
}
