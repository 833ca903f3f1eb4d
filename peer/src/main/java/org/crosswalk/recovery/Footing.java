package org.crosswalk.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.crosswalk.completion.Port;
import org.crosswalk.network.Network;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Trust;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.plan.Spill;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * The facts of a definition on which one peer's stored rows rest. If a new definition has them all, the peer keeps its rows
 * and its tokens, and only catches up with rules that are new. Otherwise it works its rows out again.
 */
final class Footing {
    /** What each fact is about, by its hash. */
    private final Map<Long, String> facts = new LinkedHashMap<>();

    /** The neighbour that each rule sends to, by the hash of its fact. */
    private final Map<Long, String> targets = new HashMap<>();

    static Footing of(Catalogue catalogue, String self) {
        Footing footing = new Footing(catalogue, self);
        footing.addPlan(catalogue, self);
        return footing;
    }

    /** Leaves out the facts of the peer's plan, which takes an analysis of the whole network. */
    static Footing withoutPlan(Catalogue catalogue, String self) {
        return new Footing(catalogue, self);
    }

    private Footing(Catalogue catalogue, String self) {
        Network network = catalogue.network();
        Set<String> neighbours = network.neighbours(self);
        // Rows and messages name these by their ids.
        network.peers().keySet().forEach(peer -> add("peer " + peer, ""));
        network.mappings()
                .forEach(mapping -> add("mapping " + mapping.name(), List.of(mapping.source(), mapping.target())));
        network.peer(self).tables().forEach((name, table) -> add("table " + name, Definition.meaning(table)));
        Multimap<String, String> trust = trust(network, self, neighbours);
        network.peers().keySet().forEach(origin -> add("trust in " + origin, trust.get(origin)));
        neighbours.forEach(neighbour -> add("the role of " + neighbour, Port.isLeaf(network, neighbour)));
    }

    /** What the facts are about that a later footing lacks. */
    List<String> lostIn(Footing later) {
        return facts.keySet().stream()
                .filter(fact -> !later.facts.containsKey(fact))
                .map(facts::get)
                .distinct()
                .toList();
    }

    static Set<Long> stored(Batch batch) {
        return Set.copyOf(Longs.asList(new Decoder(requireNonNull(batch.get(key()))).longs()));
    }

    void store(Batch batch) {
        batch.put(key(), new Encoder().longs(Longs.toArray(facts.keySet())));
    }

    boolean hasAll(Set<Long> before) {
        return facts.keySet().containsAll(before);
    }

    /** The neighbours that are fed by a rule which is not among these facts. */
    SortedSet<String> fedAnew(Collection<Long> before) {
        return targets.keySet().stream()
                .filter(rule -> !before.contains(rule))
                .map(targets::get)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void addPlan(Catalogue catalogue, String self) {
        Plan plan = Plan.of(catalogue, self);
        Multimap<String, String> uses = TreeMultimap.create();
        for (Rule rule : plan.rules()) {
            Relation target = rule.target();
            if (target == null || target.peer().equals(self)) {
                rule.body().atoms().forEach(atom -> uses.put(atom.relation().toString(), rule.toString()));
            } else {
                targets.put(add("mapping " + catalogue.mapping(rule.mapping()).name(), rule), target.peer());
            }
        }
        plan.identifiers().forEach(identifier -> uses.put(identifier.relation().toString(), identifier.toString()));
        plan.nullable().forEach((table, columns) -> uses.put(table.toString(), "nulls " + new TreeSet<>(columns)));
        Spill.of(catalogue, self).forEach((table, spill) -> uses.put(table.toString(), spill.toString()));
        Spill.parentPositions(catalogue, self)
                .forEach((table, positions) -> positions.forEach(
                        position -> uses.put(catalogue.relation(table).toString(), "parent " + position)));
        catalogue.relationsOf(self).forEach(table -> add("how mappings use " + table, uses.get(table.toString())));
    }

    /** By origin. Others' trust matters too: a peer sends no neighbour what that distrusts, and passes on losers that may win elsewhere. */
    private static Multimap<String, String> trust(Network network, String self, Set<String> neighbours) {
        Multimap<String, String> said = TreeMultimap.create();
        network.peer(self).trust().strictOrder().forEach(origin -> said.put(origin, "strict"));
        for (Peer peer : network.peers().values()) {
            boolean isSelf = peer.name().equals(self);
            boolean isNear = isSelf || neighbours.contains(peer.name());
            Map<String, Trust.Rules> scopes = new TreeMap<>(peer.trust().tables());
            scopes.put("", peer.trust().general());
            scopes.forEach((table, rules) -> {
                rules.rank().forEach((origin, rank) -> said.put(origin, isSelf ? table + " rank " + rank : "ranked"));
                rules.distrust().forEach(origin -> said.put(origin, isNear ? peer.name() + "." + table : "distrusted"));
                if (isSelf) {
                    rules.acceptDeletes().forEach(origin -> said.put(origin, table + " deletes"));
                }
            });
        }
        return said;
    }

    private static Encoder key() {
        return Space.DEFINITION.key().text("footing");
    }

    private long add(String subject, Object content) {
        long hash = Hashing.farmHashFingerprint64()
                .hashUnencodedChars(subject + "\n" + content)
                .asLong();
        facts.put(hash, subject);
        return hash;
    }
}
