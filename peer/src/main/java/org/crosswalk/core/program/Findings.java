package org.crosswalk.core.program;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.model.network.EditionLine;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.value.Tau;

/**
 * All that the {@link Atlas} needs the whole network for. It is plain data, so that it can be worked out once and stored. The lists go by
 * table, and a peer looks only into a few of their places.
 *
 * @param remembered those in which its rows remember their {@link Homes}
 * @param supported those whose rows can be there on account of its rows
 * @param carried the places that some mapping takes to it by themselves
 * @param copiedWithin its columns that a mapping within their peer copies, or on a cycle joins by
 * @param lastEditionForAll the later ones only add laptops
 */
public record Findings(
        Numbers numbers,
        NamedOrigins named,
        Unknowns unknowns,
        Recursion recursion,
        KeyTravel keyTravel,
        Tau lastDrop,
        List<BitSet> remembered,
        List<BitSet> supported,
        List<Set<Integer>> carried,
        List<BitSet> copiedWithin,
        BitSet cyclicMappings,
        BitSet withDroppedKeys,
        int lastRound,
        Tau lastEditionForAll) {
    /** Hops that any network is allowed, beside those for its size. */
    private static final int SPARE_HOPS = 12;

    private static final int HOPS_FOR_A_PEER = 3;

    public static Findings of(Network network) {
        return network.stored().derived(Findings.class, stored -> find(stored.changes()));
    }

    /** Spares a network working them out again, for that one of its editions which they are of, if any. */
    public void handTo(Network network) {
        if (of(network).continues(this)) {
            network.stored().editions().get(numbers.pasts().size() - 1).derived(Findings.class, _ -> this);
        }
    }

    private boolean continues(Findings earlier) {
        List<Long> theirs = earlier.numbers.pasts();
        return theirs.size() <= numbers.pasts().size()
                && numbers.pasts().get(theirs.size() - 1).equals(theirs.getLast());
    }

    /** Whether there are editions since an earlier one, and all of them only add laptops to other campuses than this peer. */
    public boolean onlyAddLaptopsElsewhere(Network earlier, String peer) {
        return numbers.pasts().size() > of(earlier).numbers.pasts().size()
                && continues(of(earlier))
                && lastEditionFor(peer).isAtMost(earlier.since());
    }

    /** The later ones only add laptops to other campuses. */
    public Tau lastEditionFor(String peer) {
        return numbers.linksOf(peer).values().stream().reduce(lastEditionForAll, Tau::max);
    }

    private static Findings find(List<EditionLine.Change> editions) {
        Numbers numbers = Numbering.of(editions);
        int tables = numbers.tableCount();
        List<Target> ever = numbers.versions().stream()
                .flatMap(version -> new Rule(version, numbers, null).targets.stream())
                .toList();
        // Placeholders outlast the text that made them, since own rows may refer to them.
        Unknowns unknowns = Unknowns.of(numbers, ever);
        List<Target> targets =
                ever.stream().filter(target -> isInGraph(target.rule, numbers)).toList();
        BitSet[] fed = Closures.of(tables, targets, target -> target.rule.tables);
        Recursion recursion =
                new RecursionFinder(targets, fed).found(numbers.texts().size());
        BitSet cyclic = new BitSet();
        targets.stream()
                .filter(target -> Arrays.stream(target.rule.tables)
                        .anyMatch(table -> table == target.table || fed[target.table].get(table)))
                .forEach(target -> cyclic.set(target.rule.number));
        boolean isOpenEnded = recursion.exists()
                || targets.stream().anyMatch(target -> target.combines && cyclic.get(target.rule.number));
        Findings found = new Findings(
                numbers,
                NamedOrigins.of(editions, numbers),
                unknowns,
                recursion,
                KeyTravel.of(numbers, targets),
                numbers.versions().stream()
                        .filter(text -> text.fate() == Fate.DROPPED)
                        .map(Version::until)
                        .reduce(Tau.NONE, Tau::max),
                Homes.remembered(tables, unknowns, targets),
                List.of(Closures.of(tables, targets, Findings::supports)),
                numbers.forEachTable(HashSet::new),
                numbers.forEachTable(BitSet::new),
                cyclic,
                new BitSet(),
                isOpenEnded ? Tau.LAST_ROUND : Math.min(Tau.LAST_ROUND, Tau.ROUNDS_OF_A_HOP * hops(editions, numbers)),
                AddedLaptops.lastEditionForAll(editions, numbers));
        targets.forEach(found::noteFlows);
        return found;
    }

    /** A dropped mapping stays in the graph with its last text, so that dropping it changes no other peer's rules. */
    private static boolean isInGraph(Rule rule, Numbers numbers) {
        return rule.version.fate() != Fate.DROPPED
                || rule.mapping.equals(numbers.mappings().get(rule.number));
    }

    private static int[] supports(Target target) {
        return target.rule
                .atoms()
                .filter(atom -> atom == target.anchor || !target.rule.isImplied[atom])
                .mapToInt(atom -> target.rule.tables[atom])
                .toArray();
    }

    private void noteFlows(Target target) {
        Rule rule = target.rule;
        if (!Atlas.passesKeyOn(target)) {
            int source = numbers.peer(rule.mapping.source());
            BitSet homes = (BitSet) remembered.get(target.table).clone();
            homes.andNot(withDroppedKeys);
            homes.stream()
                    .filter(home -> numbers.peersOfTables().get(home) != source && leads(target.table, home))
                    .filter(home -> Arrays.stream(rule.tables).anyMatch(read -> recursion.feeds(home, read)))
                    .forEach(withDroppedKeys::set);
        }
        if (rule.mapping.source().equals(rule.mapping.target())) {
            target.said.forEach(slot ->
                    copiedWithin.get(rule.tables[target.spots[slot].atom()]).set(target.spots[slot].column()));
            if (cyclicMappings.get(rule.number)) {
                noteJoinedColumns(rule);
            }
        }
        if (rule.version.fate() != Fate.DROPPED) {
            target.atom.terms().stream()
                    .map(term -> term.value().slots())
                    .filter(slots -> slots.size() == 1 && target.spots[slots.getFirst()] != null)
                    .forEach(slots -> carried.get(target.table).add(rule.place(target.spots[slots.getFirst()])));
        }
    }

    /** A match that joins by a placeholder may give that very cell its value, and must outlast that. */
    private void noteJoinedColumns(Rule rule) {
        var terms = rule.body.stream()
                .flatMap(atom -> atom.terms().stream())
                .map(Term::value)
                .toList();
        rule.atoms()
                .forEach(atom -> rule.body.get(atom).terms().stream()
                        .filter(term -> Collections.frequency(terms, term.value()) > 1)
                        .forEach(term -> copiedWithin.get(rule.tables[atom]).set(term.column())));
    }

    /** The most that any edition needs. A laptop that is added later does not count, since it concerns only its campus. */
    private static int hops(List<EditionLine.Change> editions, Numbers numbers) {
        int most = hops(editions.getFirst().comingPeers());
        Map<String, Peer> campuses = new HashMap<>();
        for (EditionLine.Change edition : editions) {
            edition.goingPeers().forEach(peer -> campuses.remove(peer.name()));
            edition.comingPeers().stream()
                    .filter(peer -> !numbers.isLaptop(peer.name()))
                    .forEach(peer -> campuses.put(peer.name(), peer));
            most = Math.max(most, hops(campuses.values()));
        }
        return SPARE_HOPS + most;
    }

    private static int hops(Collection<Peer> peers) {
        return Math.max(
                HOPS_FOR_A_PEER * peers.size(),
                peers.stream().mapToInt(peer -> peer.tables().size()).sum());
    }

    /** Only its campus remembers a home on a laptop. One in a table of a later edition is passed on. */
    boolean leads(int from, int to) {
        if (to >= remembered.size()) {
            return to != Places.NO_TABLE;
        }
        int holder = numbers.peersOfTables().get(from);
        int home = numbers.peersOfTables().get(to);
        return remembered.get(from).get(to)
                && (home == holder
                        || !numbers.laptops().get(home)
                        || numbers.isLaptopOf(numbers.name(home), numbers.name(holder)));
    }
}
