package org.crosswalk.recovery;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.DeadEnds;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Inlets;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * What a peer's rows were worked out by, as sets of hashes. It goes by the compiled plan and not by the text, since a mapping far
 * away can alter how a rule here names its placeholders.
 */
record Rulebook(SortedMap<Topic, SortedSet<Long>> hashes) {
    /**
     * The data format in which docs/semantics.md last changed. All rules and verdicts count as changed with it, so a peer follows
     * an upgrade as it does a change of definition.
     */
    static final int MEANING = 9;

    /** Stored by position. */
    enum Kind {
        /** Of a neighbour: the rules that give it rows, with whom it distrusts. */
        GIVES,
        /** Of a neighbour: the tables that it writes here, and the origins that it relays. */
        TAKES,
        /** Of a mapping: its rules. */
        MAPPING,
        /** Of a table: how many columns it has. This is no hash. */
        WIDTH,
        /** Of a table. */
        CONSTRAINTS,
        /** Of a table. */
        DEFAULTS,
        /** Of a table: the columns whose values are listed. */
        INDEXED,
        /** Of a table: the columns with a default that a mapping writes. */
        WRITTEN,
        TRUST,
        /** All else that the verdicts and the steps at this peer go by. */
        STEPS
    }

    record Topic(Kind kind, int id) implements Comparable<Topic> {
        @Override
        public int compareTo(Topic other) {
            return kind != other.kind ? kind.compareTo(other.kind) : Integer.compare(id, other.id);
        }
    }

    static Rulebook of(Exchange.Parts parts, Plan plan, String self) {
        Catalogue catalogue = parts.catalogue();
        Rulebook book = new Rulebook(new TreeMap<>());
        DeadEnds deadEnds = new DeadEnds(catalogue);
        for (Rule rule : plan.rules()) {
            book.add(Kind.MAPPING, rule.mapping(), List.of(MEANING, rule));
            Relation target = rule.target();
            if (target != null) {
                Peer peer = catalogue.network().peer(target.peer());
                List<String> distrusted = catalogue.network().peers().keySet().stream()
                        .filter(origin -> peer.trust().distrusts(target.table().name(), origin))
                        .toList();
                book.add(Kind.GIVES, Ids.of(peer.name()), List.of(MEANING, rule, distrusted));
                if (rule.cells().stream().anyMatch(cell -> deadEnds.leadsIntoOne(rule, cell))) {
                    List<Boolean> cells = Lists.transform(rule.cells(), cell -> deadEnds.leadsIntoOne(rule, cell));
                    book.add(Kind.GIVES, Ids.of(peer.name()), List.of(rule, cells));
                }
                if (rule.joinsOrigins()) {
                    book.add(Kind.GIVES, Ids.of(peer.name()), parts.policy().distrustedSomewhere());
                }
            }
        }
        Inlets inlets = new Inlets(catalogue, self);
        for (String neighbour : catalogue.network().neighbours(self)) {
            int id = Ids.of(neighbour);
            inlets.tables(id).forEach(table -> book.add(Kind.TAKES, id, "table " + table));
            if (!inlets.tables(id).isEmpty()) {
                inlets.origins(id).forEach(origin -> book.add(Kind.TAKES, id, "origin " + origin));
            }
        }
        for (Relation relation : catalogue.relationsOf(self)) {
            Table table = relation.table();
            book.hashes.put(new Topic(Kind.WIDTH, relation.id()), new TreeSet<>(Set.of((long)
                    table.columns().size())));
            book.add(Kind.CONSTRAINTS, relation.id(), Definition.constraints(table));
            book.add(Kind.DEFAULTS, relation.id(), defaults(table));
            parts.index().columnsOf(relation).stream().forEach(column -> book.add(Kind.INDEXED, relation.id(), column));
            Definition.defaulted(table, 0)
                    .filter(column -> catalogue.network().writes(self, table, column))
                    .forEach(column -> book.add(Kind.WRITTEN, relation.id(), column));
        }
        book.add(
                Kind.TRUST,
                0,
                List.of(
                        MEANING,
                        Definition.meaning(catalogue.network().peer(self).trust())));
        book.add(Kind.STEPS, 0, plan.distinctions().outline());
        plan.identifiers().forEach(identifier -> book.add(Kind.STEPS, 0, identifier));
        return book;
    }

    static @Nullable Rulebook stored(Batch batch) {
        byte[] bytes = batch.get(key());
        if (bytes == null) {
            return null;
        }
        Rulebook book = new Rulebook(new TreeMap<>());
        for (Decoder in = new Decoder(bytes); in.hasMore(); ) {
            book.hashes.put(new Topic(Kind.values()[in.octet()], in.fixed32()), new TreeSet<>(in.list(in::fixed64)));
        }
        return book;
    }

    @SuppressWarnings("EnumOrdinal")
    void store(Batch batch) {
        Encoder out = new Encoder();
        hashes.forEach((topic, all) ->
                out.octet(topic.kind().ordinal()).fixed32(topic.id()).list(all, out::fixed64));
        batch.put(key(), out);
    }

    /** The ids for which it has a hash that the other lacks. */
    Set<Integer> beyond(Rulebook other, Kind kind) {
        return Maps.filterKeys(hashes, topic -> topic.kind() == kind).entrySet().stream()
                .filter(each -> !other.of(each.getKey()).containsAll(each.getValue()))
                .map(each -> each.getKey().id())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    boolean has(Kind kind, int id) {
        return hashes.containsKey(new Topic(kind, id));
    }

    boolean differs(Rulebook other, Kind kind) {
        return !beyond(other, kind).isEmpty() || !other.beyond(this, kind).isEmpty();
    }

    /** How many columns a table had. One that is new has gained none. */
    int widthOf(Relation table) {
        Set<Long> width = of(new Topic(Kind.WIDTH, table.id()));
        return width.isEmpty()
                ? table.table().columns().size()
                : width.iterator().next().intValue();
    }

    /** Whether the columns that it had of a table have other constraints or defaults now. */
    boolean hadOtherConstraints(Relation table) {
        return hadOther(
                Kind.CONSTRAINTS, table, Definition.constraints(table.table().narrowed(widthOf(table))));
    }

    boolean hadOtherDefaults(Relation table) {
        return hadOther(Kind.DEFAULTS, table, defaults(table.table().narrowed(widthOf(table))));
    }

    private boolean hadOther(Kind kind, Relation table, Object now) {
        Set<Long> had = of(new Topic(kind, table.id()));
        return !had.isEmpty() && !had.contains(hash(now));
    }

    private Set<Long> of(Topic topic) {
        return hashes.getOrDefault(topic, new TreeSet<>());
    }

    private void add(Kind kind, int id, Object thing) {
        hashes.computeIfAbsent(new Topic(kind, id), _ -> new TreeSet<>()).add(hash(thing));
    }

    private static List<Object> defaults(Table table) {
        List<Object> all = new ArrayList<>();
        Definition.defaulted(table, 0)
                .forEach(column ->
                        all.add(Map.entry(column, table.columns().get(column).defaultValue())));
        return all;
    }

    private static long hash(Object thing) {
        return Hashing.sha256()
                .hashString(thing.toString(), StandardCharsets.UTF_8)
                .asLong();
    }

    private static Encoder key() {
        return Space.DEFINITION.key().text("rulebook");
    }
}
