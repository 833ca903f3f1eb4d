package org.crosswalk.lab.chase;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;

/**
 * Rules, and the transactions of the source. Each inserts those of its facts that are not there, and deletes the others.
 *
 * @param races whether they follow each other at once, so that only the end is compared
 */
record ChaseCase(List<Tgd> tgds, List<List<Atom>> transactions, boolean races, long seed) {
    static Set<Atom> toggled(Set<Atom> facts, List<Atom> changed) {
        Set<Atom> next = new LinkedHashSet<>(facts);
        changed.stream().filter(fact -> !next.add(fact)).forEach(next::remove);
        return next;
    }

    List<Relation> relations() {
        return Stream.concat(
                        tgds.stream().flatMap(tgd -> Stream.concat(tgd.body().stream(), tgd.head().stream())),
                        transactions.stream().flatMap(List::stream))
                .map(Atom::relation)
                .distinct()
                .toList();
    }

    Network network() {
        Map<String, String> files = new HashMap<>(Map.of("mappings/all.map", mappings()));
        for (Relation relation : relations()) {
            files.merge("peers/" + relation.peer() + "/schema.sql", relation.schema(), String::concat);
            files.putIfAbsent(
                    "peers/" + relation.peer() + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\""
                            .formatted(27_000 + files.size(), 27_100 + files.size()));
        }
        return NetworkReader.read(files);
    }

    /** Cases that lack one rule or one fact. */
    Stream<ChaseCase> smaller() {
        Stream<ChaseCase> fewerRules = tgds.stream()
                .map(gone -> new ChaseCase(without(tgds, gone), transactions, races, seed))
                .filter(smaller -> !smaller.tgds.isEmpty());
        Stream<ChaseCase> fewerFacts = transactions.stream()
                .flatMap(List::stream)
                .distinct()
                .map(gone -> transactions.stream()
                        .map(changed -> without(changed, gone))
                        .toList())
                .map(fewer -> new ChaseCase(tgds, without(fewer, List.of()), races, seed));
        return Stream.concat(fewerRules, fewerFacts);
    }

    /** As the beginning of a scenario. */
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        relations().forEach(relation -> text.append("peer %s: %s\n".formatted(relation.peer(), relation.schema())));
        text.append(mappings());
        Set<Atom> facts = Set.of();
        for (List<Atom> changed : transactions) {
            Set<Atom> after = toggled(facts, changed);
            text.append(changed.stream()
                    .map(fact -> (after.contains(fact) ? "insert " : "delete ") + fact)
                    .collect(Collectors.joining("; ", Relation.SOURCE + " commits: ", "\n")));
            facts = after;
        }
        return text.toString();
    }

    private String mappings() {
        return IntStream.range(0, tgds.size())
                .mapToObj(m -> "mapping m%d: %s.\n".formatted(m, tgds.get(m)))
                .collect(Collectors.joining());
    }

    private static <T> List<T> without(List<T> all, T gone) {
        return all.stream().filter(one -> !one.equals(gone)).toList();
    }
}
