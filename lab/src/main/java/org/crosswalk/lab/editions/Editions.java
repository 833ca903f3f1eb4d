package org.crosswalk.lab.editions;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.crosswalk.definition.Laptop;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.definition.Sources;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.network.Network;
import org.crosswalk.value.Tau;

/** Random changes of a definition, which reach its peers at random times. It begins with only a part of a drawn network. */
public final class Editions {
    public enum Kind {
        ADD,
        DROP,
        KEEP,
        ALTER,
        RENAME,
        PEER,
        LAPTOP,
        COLUMN,
        TRUST,
        RETIRE_DROP,
        RETIRE_KEEP
    }

    /** The others can change what a peer has been told before their stamp. */
    private static final Set<Kind> LEAVE_THE_PAST =
            Set.of(Kind.KEEP, Kind.RETIRE_KEEP, Kind.LAPTOP, Kind.COLUMN, Kind.RENAME);

    private static final Pattern PEER = Pattern.compile("(?<!')\\b[pa][0-9]+\\b");

    public Network network;
    public final Map<Tau, Kind> kindAt = new TreeMap<>();

    private final Random random;
    private final Map<String, String> files;
    private final List<String> mappings;
    private final Set<Integer> unused = new TreeSet<>();
    private final Set<String> present = new TreeSet<>();
    private final Set<String> toCome = new TreeSet<>();
    private int made;
    /** The sequential runner would let such a peer hear of a later change of the past. */
    private boolean hasKeptPeer;

    public Editions(Map<String, String> drawn, Random random) {
        this.random = random;
        files = new TreeMap<>(drawn);
        present.addAll(NetworkReader.read(drawn).peers().keySet());
        mappings = new ArrayList<>(files.remove("mappings/all.map").lines().toList());
        if (random.nextBoolean()) {
            toCome.add("p" + (1 + random.nextInt(present.size() - 1)));
            present.removeAll(toCome);
        }
        for (int m = 0; m < mappings.size() - 1; m++) {
            unused.addAll(random.nextInt(4) == 0 ? Set.of(m) : Set.of());
        }
        network = NetworkReader.read(sources());
    }

    private boolean isAmongPresent(String text) {
        return PEER.matcher(text).results().map(MatchResult::group).allMatch(present::contains);
    }

    private List<Integer> used() {
        return java.util.stream.IntStream.range(0, mappings.size())
                .filter(m -> !unused.contains(m) && isAmongPresent(mappings.get(m)))
                .boxed()
                .toList();
    }

    private TreeMap<String, String> sources() {
        TreeMap<String, String> sources = new TreeMap<>();
        files.forEach((name, text) -> sources.compute(
                name,
                (_, _) -> !isAmongPresent(name)
                        ? null
                        : text.lines().filter(this::isAmongPresent).collect(Collectors.joining("\n", "", "\n"))));
        sources.put("mappings/all.map", used().stream().map(mappings::get).collect(Collectors.joining("\n")));
        return sources;
    }

    private <T> T any(Collection<T> some) {
        return some.isEmpty() ? null : List.copyOf(some).get(random.nextInt(some.size()));
    }

    /** Seals could no longer cross, so {@code apply} must refuse that. */
    private boolean splits(String retired) {
        Set<String> reached =
                new TreeSet<>(network.neighbours(retired).stream().limit(1).toList());
        while (reached.addAll(reached.stream()
                .flatMap(name -> network.neighbours(name).stream())
                .filter(name -> !name.equals(retired))
                .toList())) {}
        return !reached.containsAll(network.neighbours(retired));
    }

    /** The same editions, all before the first transaction. */
    public static Network fromTheStart(Network last) {
        return last.edition() == null
                ? last
                : last.after(
                        fromTheStart(last.edition().earlier()),
                        Tau.stamp(16L * Log.editionsOf(last).size(), Tau.EDITIONS),
                        last.edition().keepsRows());
    }

    /** Returns whether this kind of change could be made. */
    private boolean edit(Kind kind) {
        List<String> campuses = present.stream()
                .filter(name -> network.peer(name).link() != null)
                .toList();
        Integer used = any(used());
        switch (kind) {
            case ADD -> {
                return !unused.isEmpty() && unused.remove(any(unused));
            }
            case DROP, KEEP -> {
                return used != null && unused.add(used);
            }
            case ALTER -> {
                Integer m = any(used().stream()
                        .filter(one -> mappings.get(one).matches("mapping [gc].*"))
                        .toList());
                String text = m == null ? "" : mappings.get(m);
                return m != null
                        && mappings.set(
                                        m,
                                        text.contains(", g < 6")
                                                ? text.replace(", g < 6", "")
                                                : text.replace(" -> ", ", g < 6 -> "))
                                != null;
            }
            case RENAME -> {
                return used != null
                        && mappings.set(used, mappings.get(used).replaceAll("(mapping \\w+)", "$1_" + ++made)) != null;
            }
            case PEER -> {
                return present.addAll(toCome) && toCome.removeAll(present);
            }
            case LAPTOP -> {
                String name = "a" + ++made;
                Map<String, String> filters = random.nextBoolean() ? Map.of() : Map.of("student", "name < 6");
                files.putAll(new Laptop(
                                name,
                                network.peer(any(campuses)),
                                "127.0.0.1:" + (20_500 + made),
                                filters,
                                random.nextBoolean())
                        .files(new Sources(sources())));
                return mappings.add(files.remove("mappings/laptops/" + name + ".map")) && present.add(name);
            }
            case COLUMN -> {
                String column = "x" + ++made;
                Set<String> peers = new TreeSet<>(List.of(any(present), any(present), any(present)));
                for (String peer : peers) {
                    String declared = ", " + column + " INTEGER" + (random.nextBoolean() ? "" : " NOT NULL DEFAULT 3");
                    files.compute(
                            "peers/" + peer + "/schema.sql",
                            (_, text) ->
                                    text.replace(");CREATE TABLE enrolment", declared + ");CREATE TABLE enrolment"));
                }
                mappings.replaceAll(text -> text.startsWith("mapping s")
                                && PEER.matcher(text)
                                        .results()
                                        .map(MatchResult::group)
                                        .allMatch(peers::contains)
                        ? text.replace("email: e", column + ": " + column + ", email: e")
                        : text);
                return true;
            }
            case TRUST -> {
                String peer = any(present);
                String other =
                        any(present.stream().filter(name -> !name.equals(peer)).toList());
                String line = any(List.of(
                        "",
                        "rank = { %s = 5 }",
                        "rank = { %s = -1 }",
                        "distrust = [\"%s\"]",
                        "accept_deletes = [\"%s\"]",
                        "strict_order = [\"%s\"]"));
                files.compute(
                        "peers/" + peer + "/peer.toml",
                        (_, text) -> text.substring(0, text.indexOf("[trust]")) + "[trust]\n" + line.formatted(other));
                return true;
            }
            default -> {
                String peer = any(present.stream()
                        .filter(name -> !name.equals("p0")
                                && !splits(name)
                                && network.neighbours(name).stream().allMatch(campuses::contains))
                        .toList());
                return peer != null && present.size() > 2 && present.remove(peer);
            }
        }
    }

    /** Makes one change. Of a new laptop only its campus is told, until a later change comes. */
    public void change(List<Kind> kinds, Cluster cluster, Consumer<String> counter) {
        Kind kind = any(kinds);
        if ((hasKeptPeer && !LEAVE_THE_PAST.contains(kind)) || !edit(kind)) {
            return;
        }
        counter.accept("changes: " + kind);
        if (kind == Kind.RETIRE_KEEP) {
            // What stays is what had arrived. The sequential runner can know that only if all has.
            cluster.runFor(30_000);
            cluster.hosts().forEach(host -> host.skewClock(0));
            cluster.runUntilQuiet();
            cluster.runFor(15_000);
        }
        long clock = Tau.clockAt(1_893_456_000_000L
                        + cluster.nowMs()
                        + (kind == Kind.RETIRE_KEEP ? -1 : random.nextInt(4_000) - 2_000))
                + 500;
        Network earlier = network;
        clock = Math.max(
                clock, earlier.edition() == null ? 0 : earlier.edition().stamp().clock() + 1000);
        Network next = network = NetworkReader.read(sources())
                .after(earlier, Tau.stamp(clock, Tau.EDITIONS), kind == Kind.KEEP || kind == Kind.RETIRE_KEEP);
        if (Boolean.getBoolean("trace")) {
            System.out.println(kind + " at " + next.edition().stamp() + "\n" + sources());
        }
        kindAt.put(next.edition().stamp(), kind);
        cluster.extend(next);
        for (String name :
                kind == Kind.LAPTOP ? next.neighbours("a" + made) : next.peers().keySet()) {
            cluster.after(
                    random.nextInt(3) == 0 ? random.nextInt(15_000) : random.nextInt(500),
                    () -> give(cluster, cluster.host(name), next));
        }
        if (kind == Kind.RETIRE_KEEP) {
            hasKeptPeer = true;
            cluster.runFor(30_000);
        }
    }

    static void give(Cluster cluster, Host host, Network next) {
        if (host.isPaused()) {
            cluster.after(500, () -> give(cluster, host, next));
        } else if (host.network().edition() == null
                || host.network().edition().stamp().isBefore(next.edition().stamp())) {
            boolean wasUp = host.isUp();
            host.redefine(next);
            if (wasUp) {
                host.start();
            }
        }
    }
}
