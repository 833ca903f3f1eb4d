package org.crosswalk.lab.regrades;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.crosswalk.lab.scenario.Scenario;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** A story on real engines. The network comes to rest after each deed, and in the end all are online. */
final class Play {
    static final Value FIRST = new Value.Int(1);

    final Story story;
    /** The deeds that were done. An edit of an exam that its author lacks is left out. */
    final List<Deed> done = new ArrayList<>();

    final List<Deed> refused = new ArrayList<>();

    final Set<String> visited = new TreeSet<>();

    private final Network network;
    private final Cluster cluster;
    private final List<String> sentences;
    private final Map<Integer, String> transactions = new HashMap<>();
    private final Set<String> away = new TreeSet<>();

    Play(Story story, long seed) {
        this.story = story;
        sentences = story.setting();
        try {
            network = Scenario.networkOf(sentences);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        cluster = new Cluster(network, seed, Timing.USUAL, new Observer() {});
        cluster.startAll();
        cluster.runUntilQuiet();
        Map<Integer, Value> ones = Maps.toMap(
                ContiguousSet.closedOpen(0, table(Story.HOME).columns().size()), _ -> FIRST);
        cluster.commit(Story.HOME, null, List.of(new Edit.Insert(table(Story.HOME), ones)));
        rest(Story.HOME + " commits: insert exam (1" + ", 1".repeat(ones.size() - 1) + ")");
        story.hosts().forEach(this::beginOrEndVisit);
        story.deeds().forEach(this::make);
        List.copyOf(away).forEach(peer -> make(new Deed(peer, Deed.Kind.RETURN, 0)));
    }

    private void make(Deed deed) {
        Value number = new Value.Int(deed.number());
        switch (deed.kind()) {
            case LEAVE, RETURN -> travel(deed);
            case VISIT -> {
                beginOrEndVisit(deed.peer());
                done.add(deed);
            }
            case REGRADE -> update(deed, 1, number);
            case CLEAR -> update(deed, 1, Value.NULL);
            case RENUMBER -> update(deed, 0, number);
            case DELETE ->
                key(deed)
                        .ifPresent(key -> commit(
                                deed,
                                new Edit.Delete(table(deed.peer()), key),
                                "commits t%d: delete exam (%s)".formatted(deed.number(), spell(deed, key))));

            case UNDO -> {
                if (transactions.get(deed.number()) instanceof String id) {
                    commit(deed, new Edit.Undo(id, null, List.of()), "undoes t" + deed.number());
                }
            }
        }
    }

    private void beginOrEndVisit(String host) {
        Table visit = requireNonNull(network.peer(Story.HOME).tables().get("visit"));
        Value campus = new Value.Text(host);
        boolean begins = !visited.remove(host) && visited.add(host);
        cluster.commit(
                Story.HOME,
                null,
                List.of(
                        begins
                                ? new Edit.Insert(visit, Map.of(0, FIRST, 1, campus))
                                : new Edit.Delete(visit, List.of(FIRST, campus))));
        rest("%s commits: %s visit (1, '%s')".formatted(Story.HOME, begins ? "insert" : "delete", host));
    }

    private void travel(Deed deed) {
        boolean leaves = deed.kind() == Deed.Kind.LEAVE;
        if (leaves ? away.add(deed.peer()) : away.remove(deed.peer())) {
            cluster.host(deed.peer()).setOffline(leaves);
            done.add(deed);
            rest(deed.peer() + (leaves ? " goes offline" : " goes online"));
        }
    }

    private void update(Deed deed, int column, Value value) {
        Table table = table(deed.peer());
        key(deed)
                .filter(_ -> !rows(deed.peer()).getFirst().get(column).equals(value))
                .ifPresent(key -> commit(
                        deed,
                        new Edit.Update(table, key, Map.of(column, value)),
                        "commits t%d: update exam (%s) set (%s: %s)"
                                .formatted(
                                        deed.number(),
                                        spell(deed, key),
                                        table.columns().get(column).name(),
                                        Values.text(value))));
    }

    private Optional<List<Value>> key(Deed deed) {
        return cluster.host(deed.peer()).tables().rows("exam").keySet().stream().findFirst();
    }

    /** A scenario must read a placeholder before it can use it. */
    private String spell(Deed deed, List<Value> key) {
        if (key.getFirst().isReal()) {
            return Values.text(key.getFirst());
        }
        String name = "?id" + deed.number();
        sentences.add("%s shows exam (id): (%s)".formatted(deed.peer(), name));
        return name;
    }

    private void commit(Deed deed, Edit edit, String words) {
        Outcome outcome = cluster.commit(deed.peer(), null, List.of(edit));
        if (outcome instanceof Outcome.Committed answer) {
            transactions.putIfAbsent(deed.number(), answer.transaction());
            done.add(deed);
            rest(deed.peer() + " " + words);
        } else {
            refused.add(deed);
            sentences.add("# " + deed.peer() + " " + words + ": " + outcome);
        }
    }

    private void rest(String sentence) {
        cluster.runUntilQuiet();
        sentences.addAll(List.of(sentence, "things settle"));
    }

    private Table table(String peer) {
        return requireNonNull(network.peer(peer).tables().get("exam"));
    }

    /** The key and the grade of each. */
    List<List<Value>> rows(String peer) {
        return cluster.host(peer).tables().rows("exam").values().stream()
                .map(row -> row.subList(0, 2))
                .toList();
    }

    boolean listsAnything(String peer) {
        return !cluster.host(peer).engine().held(null, 1).isEmpty()
                || cluster.host(peer).engine().status().orphans().count() > 0;
    }

    /** What each peer shows. */
    Map<String, String> ending() {
        Map<String, String> ending = new TreeMap<>();
        story.peers()
                .forEach(peer -> ending.put(
                        peer,
                        rows(peer).stream()
                                .map(row -> row.stream().map(Values::text).collect(Collectors.joining(", ", "(", ")")))
                                .collect(Collectors.joining(" "))));
        return ending;
    }

    /** As a scenario. */
    @Override
    public String toString() {
        return String.join("\n", sentences) + "\n# " + story.links() + " ends as " + ending();
    }
}
