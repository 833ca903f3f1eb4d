package org.crosswalk.lab.editions;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.Laptop;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.model.network.Network;

/** Edits the files of a drawn network at random. It begins with only a part of that network, so that there is something to add. */
final class RandomEdits {
    private static final Pattern PEER = Pattern.compile("(?<!')\\b[pa][0-9]+\\b");
    private static final String MAPPINGS = "mappings/all.map";
    private static final String FILTER = ", g < 6";
    private static final List<String> TRUSTS = List.of(
            "",
            "rank = { %s = 5 }",
            "rank = { %s = -1 }",
            "distrust = [\"%s\"]",
            "accept_deletes = [\"%s\"]",
            "strict_order = [\"%s\"]");

    private final Random random;
    private final Map<String, String> files;
    private final List<String> mappings;
    /** Positions among the mappings. */
    private final Set<Integer> unused = new TreeSet<>();

    private final Set<String> present = new TreeSet<>();
    private final Set<String> toCome = new TreeSet<>();
    /** For new names. */
    private int made;

    RandomEdits(Map<String, String> drawn, Random random) {
        this.random = random;
        files = new TreeMap<>(drawn);
        present.addAll(NetworkReader.read(drawn).peers().keySet());
        mappings =
                new ArrayList<>(requireNonNull(files.remove(MAPPINGS)).lines().toList());
        if (random.nextBoolean()) {
            toCome.add("p" + (1 + random.nextInt(present.size() - 1)));
            present.removeAll(toCome);
        }
        IntStream.range(0, mappings.size() - 1)
                .filter(_ -> random.nextInt(4) == 0)
                .forEach(unused::add);
    }

    /** Without the lines that name a peer which is not there. */
    NavigableMap<String, String> sources() {
        NavigableMap<String, String> sources = new TreeMap<>();
        files.forEach((name, text) -> {
            if (namesOnly(present, name)) {
                sources.put(
                        name,
                        text.lines()
                                .filter(line -> namesOnly(present, line))
                                .collect(Collectors.joining("\n", "", "\n")));
            }
        });
        sources.put(MAPPINGS, used().stream().map(mappings::get).collect(Collectors.joining("\n")));
        return sources;
    }

    String newestLaptop() {
        return "a" + made;
    }

    /** Returns whether this kind of change could be made to the network that is in force. */
    boolean make(Editions.Kind kind, Network network) {
        Optional<Integer> mapping = anyOf(used());
        return switch (kind) {
            case ADD -> anyOf(unused).filter(unused::remove).isPresent();
            case DROP, KEEP -> mapping.filter(unused::add).isPresent();
            case ALTER ->
                rewrite(
                        anyOf(used().stream()
                                .filter(m -> mappings.get(m).matches("mapping [gc].*"))
                                .toList()),
                        text -> text.contains(FILTER)
                                ? text.replace(FILTER, "")
                                : text.replace(" -> ", FILTER + " -> "));
            case RENAME -> rewrite(mapping, text -> text.replaceAll("(mapping \\w+)", "$1_" + ++made));
            case PEER -> present.addAll(toCome) && toCome.removeAll(present);
            case LAPTOP -> addLaptop(network);
            case COLUMN -> addColumn();
            case TRUST -> changeTrust();
            case RETIRE_DROP, RETIRE_KEEP -> retire(network);
        };
    }

    private boolean rewrite(Optional<Integer> mapping, UnaryOperator<String> edit) {
        mapping.ifPresent(m -> mappings.set(m, edit.apply(mappings.get(m))));
        return mapping.isPresent();
    }

    private boolean addLaptop(Network network) {
        made++;
        String name = newestLaptop();
        Map<String, String> filters = random.nextBoolean() ? Map.of() : Map.of("student", "name < 6");
        Laptop laptop = new Laptop(
                name,
                network.peer(any(campuses(network))),
                "127.0.0.1:" + (20_500 + made),
                filters,
                random.nextBoolean());
        files.putAll(laptop.files(new Sources(sources())));
        mappings.add(requireNonNull(files.remove("mappings/laptops/" + name + ".map")));
        return present.add(name);
    }

    /** To the students of some peers, and to the mappings between those. */
    private boolean addColumn() {
        String column = "x" + ++made;
        Set<String> peers = new TreeSet<>(List.of(any(present), any(present), any(present)));
        for (String peer : peers) {
            String declared = ", " + column + " INTEGER" + (random.nextBoolean() ? "" : " NOT NULL DEFAULT 3");
            files.computeIfPresent(
                    "peers/" + peer + "/schema.sql",
                    (_, text) -> text.replace(");CREATE TABLE enrolment", declared + ");CREATE TABLE enrolment"));
        }
        mappings.replaceAll(text -> text.startsWith("mapping s") && namesOnly(peers, text)
                ? text.replace("email: e", column + ": " + column + ", email: e")
                : text);
        return true;
    }

    private boolean changeTrust() {
        String peer = any(present);
        String other = any(present.stream().filter(name -> !name.equals(peer)).toList());
        String line = any(TRUSTS).replace("%s", other);
        files.computeIfPresent(
                "peers/" + peer + "/peer.toml",
                (_, text) -> text.substring(0, text.indexOf("[trust]")) + "[trust]\n" + line);
        return true;
    }

    private boolean retire(Network network) {
        List<String> campuses = campuses(network);
        return anyOf(present.stream()
                        .filter(name -> !name.equals("p0")
                                && !splits(network, name)
                                && campuses.containsAll(network.neighbours(name)))
                        .toList())
                .filter(peer -> present.size() > 2 && present.remove(peer))
                .isPresent();
    }

    /** {@code apply} refuses that. */
    private static boolean splits(Network network, String retired) {
        Set<String> reached =
                new TreeSet<>(network.neighbours(retired).stream().limit(1).toList());
        int known;
        do {
            known = reached.size();
            List.copyOf(reached).forEach(name -> reached.addAll(network.neighbours(name)));
            reached.remove(retired);
        } while (known < reached.size());
        return !reached.containsAll(network.neighbours(retired));
    }

    private List<String> campuses(Network network) {
        return present.stream()
                .filter(name -> network.peer(name).link() != null)
                .toList();
    }

    private List<Integer> used() {
        return IntStream.range(0, mappings.size())
                .filter(m -> !unused.contains(m) && namesOnly(present, mappings.get(m)))
                .boxed()
                .toList();
    }

    private static boolean namesOnly(Set<String> peers, String text) {
        return PEER.matcher(text).results().map(MatchResult::group).allMatch(peers::contains);
    }

    private <T> Optional<T> anyOf(Collection<T> some) {
        return some.isEmpty() ? Optional.empty() : Optional.of(any(some));
    }

    private <T> T any(Collection<T> some) {
        return List.copyOf(some).get(random.nextInt(some.size()));
    }
}
