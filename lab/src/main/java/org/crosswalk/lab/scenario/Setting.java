package org.crosswalk.lab.scenario;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;

/** What the opening sentences of a scenario say: its peers, their trust and the mappings. */
final class Setting {
    private record Copy(String table, String from, String to) {}

    private final Map<String, String> schemas = new LinkedHashMap<>();
    private final Map<String, String> trust = new HashMap<>();
    private final Set<String> laptops = new HashSet<>();
    private final Set<String> unstarted = new HashSet<>();
    private final List<String> mappings = new ArrayList<>();
    private final List<Copy> copies = new ArrayList<>();
    private final Set<Mode> modes = new HashSet<>(List.of(Mode.values()));

    private Optional<String> gap = Optional.empty();

    Phrases phrases() {
        Phrases phrases = new Phrases();
        phrases.add(
                "peers? " + Phrases.NAMES,
                (head, body) -> Sentence.names(head.group(1))
                        .forEach(peer -> schemas.merge(peer, body + "\n", String::concat)));
        phrases.add("trust at (\\w+)", (head, body) -> trust.put(head.group(1), body));
        phrases.addForPeers("(?:is a laptop|are laptops)", (peer, _, _) -> laptops.add(peer));
        phrases.addForPeers("(?:has|have) never run", (peer, _, _) -> unstarted.add(peer));
        phrases.add("mapping \\w+", (head, body) -> mappings.add(head.group() + ":\n" + body + "\n"));
        phrases.add(
                Phrases.NAMES + " (?:is|are) copied",
                (head, body) -> Sentence.names(head.group(1)).forEach(table -> addCopies(table, body)));
        phrases.add("known gap", (_, body) -> gap = Optional.of(body));
        phrases.add("only in virtual time", (_, _) -> modes.remove(Mode.PROCESSES));
        phrases.add("only on processes", (_, _) -> modes.remove(Mode.VIRTUAL_TIME));
        return phrases;
    }

    Optional<String> knownGap() {
        return gap;
    }

    boolean runsOn(Mode mode) {
        return modes.contains(mode);
    }

    List<String> peersThatStart() {
        return schemas.keySet().stream()
                .filter(peer -> !unstarted.contains(peer))
                .toList();
    }

    /** The text of each file of the network's folder. */
    Map<String, String> files(IntSupplier ports) {
        Map<String, String> files = new HashMap<>();
        schemas.forEach((peer, schema) -> {
            files.put("peers/" + peer + "/schema.sql", schema);
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"127.0.0.1:" + ports.getAsInt() + "\"\n"
                            + (laptops.contains(peer) ? "" : "link = \"127.0.0.1:" + ports.getAsInt() + "\"\n")
                            + "[trust]\n" + trust.getOrDefault(peer, "") + "\n");
        });
        files.put("mappings/written.map", String.join("\n", mappings));
        // A copy names every column, so the schemas have to be read first.
        Network withoutCopies = NetworkReader.read(files);
        files.put(
                "mappings/copies.map",
                copies.stream().map(copy -> rule(copy, withoutCopies)).collect(joining()));
        return files;
    }

    /** Reads routes such as "north -> hub <-> south, hub -> east". */
    private void addCopies(String table, String routes) {
        for (String route : routes.split("[,\n]+", -1)) {
            String[] words = route.strip().split(" +", -1);
            for (int i = 0; i + 2 < words.length; i += 2) {
                copies.add(new Copy(table, words[i], words[i + 2]));
                if (words[i + 1].equals("<->")) {
                    copies.add(new Copy(table, words[i + 2], words[i]));
                }
            }
        }
    }

    private static String rule(Copy copy, Network network) {
        Table table = Objects.requireNonNull(
                network.peer(copy.from()).tables().get(copy.table()), () -> copy.from() + " has no " + copy.table());
        String atom = table.columns().stream()
                .map(column -> column.name() + ": the_" + column.name())
                .collect(joining(", ", table.name() + "(", ")"));
        return "mapping %1$s_%2$s_to_%3$s: %2$s.%4$s -> %3$s.%4$s.\n"
                .formatted(table.name(), copy.from(), copy.to(), atom);
    }
}
