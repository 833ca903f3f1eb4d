package org.crosswalk.lab.shapes;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.lab.scenario.Scenario;
import org.crosswalk.lab.shapes.Finding.Kind;
import org.crosswalk.lab.shapes.Move.Commit;
import org.crosswalk.lab.shapes.Move.Turn;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Plays turns on engines in virtual time, and compares all tables with the register after each. */
final class Play {
    final Transcript transcript;

    private final Consortium consortium;
    private final Cluster cluster;
    private final Map<Integer, String> transactions = new HashMap<>();
    private final List<Turn> played = new ArrayList<>();
    private Past past;

    /** @param opening the consortium's, unless the judge itself is tested */
    Play(Consortium consortium, List<String> opening) throws IOException {
        this.consortium = consortium;
        transcript = new Transcript(opening);
        cluster = new Cluster(Scenario.networkOf(opening), consortium.seed, Timing.USUAL, new Observer() {});
        past = Past.empty(consortium);
    }

    /** With the one that has failed. */
    List<Turn> played() {
        return played;
    }

    /** Skips the turns that the contract leaves out, as it may after shrinking. Throws a {@link Finding}. */
    void play(List<Turn> turns) {
        cluster.startAll();
        cluster.runUntilQuiet();
        boolean wasStopped = false;
        for (Turn turn : turns) {
            Optional<Past> next = past.after(turn);
            if (next.isPresent()) {
                played.add(turn);
                if (make(turn)) {
                    past = next.get();
                }
                judge();
                wasStopped = wasStopped || noteStopped();
            }
        }
        if (wasStopped) {
            throw new Finding(Kind.STOPPED, "status named a stopped mapping");
        }
    }

    /** Returns whether it was taken. */
    private boolean make(Turn turn) {
        List<List<Edit>> edits = turn.commits().stream().map(this::edits).toList();
        Host first = host(turn.commits().getFirst().site());
        boolean isRace = turn.commits().size() > 1;
        if (isRace) {
            setOffline(first, true);
        }
        // Which of the two has the earlier stamp varies.
        int shift = turn.commits().getFirst().number() / 10;
        boolean isTaken = true;
        for (int i = 0; i < edits.size(); i++) {
            int next = (i + shift) % edits.size();
            isTaken &= commit(turn.commits().get(next), edits.get(next));
            settle();
        }
        if (isRace) {
            setOffline(first, false);
        }
        return isTaken;
    }

    private List<Edit> edits(Commit commit) {
        if (commit.moves().getFirst() instanceof Move.Undo(int number)) {
            return List.of(new Edit.Undo(requireNonNull(transactions.get(number)), null, List.of()));
        }
        Tables tables = host(commit.site()).tables();
        Spelling spelling = new Spelling(past.register(), commit.site(), tables);
        List<Register> steps = Contract.steps(past.register(), commit).orElseThrow();
        List<Edit> edits = IntStream.range(0, steps.size())
                .mapToObj(i ->
                        spelling.edit(commit.moves().get(i), i == 0 ? past.register() : steps.get(i - 1), steps.get(i)))
                .toList();
        transcript.introduce(tables, edits);
        return edits;
    }

    private boolean commit(Commit commit, List<Edit> edits) {
        String peer = consortium.peer(commit.site());
        Outcome outcome = cluster.commit(peer, null, edits);
        if (!(commit.moves().getFirst() instanceof Move.Undo(int number))) {
            transcript.commit(peer, commit.number(), edits);
        } else if (outcome instanceof Outcome.Refused && past.mayRefuseToUndo(number)) {
            return false;
        } else {
            transcript.add(peer + " undoes t" + number);
        }
        if (!(outcome instanceof Outcome.Committed done)) {
            throw new Finding(Kind.REFUSED, outcome.toString());
        }
        transactions.put(commit.number(), done.transaction());
        return true;
    }

    private void setOffline(Host host, boolean isOffline) {
        host.setOffline(isOffline);
        transcript.add(host.name() + (isOffline ? " goes offline" : " goes online"));
        settle();
    }

    private void settle() {
        transcript.add("things settle");
        cluster.runUntilQuiet();
    }

    private void judge() {
        for (Host host : cluster.hosts()) {
            for (Hold hold : host.engine().held(null, 1)) {
                transcript.add(host.name() + " holds nothing");
                throw new Finding(Kind.HELD, host.name() + ": " + hold.reason() + ": " + hold.message());
            }
        }
        List<Kind> kinds = new ArrayList<>();
        for (String site : consortium.sites) {
            Tables tables = host(site).tables();
            Spelling spelling = new Spelling(past.register(), site, tables);
            consortium.entities.stream()
                    .filter(entity -> consortium.form(site, entity).hasTable())
                    .map(spelling::table)
                    .distinct()
                    .forEach(table -> {
                        List<List<Value>> expected = spelling.rows(past.register(), table);
                        Collection<List<Value>> actual =
                                tables.rows(table.name()).values();
                        if (!Set.copyOf(expected).equals(Set.copyOf(actual))) {
                            kinds.add(kindOf(table, expected, actual));
                            transcript.add(transcript.shows(consortium.peer(site), table, expected));
                            transcript.add("# But " + transcript.shows(consortium.peer(site), table, actual));
                        }
                    });
        }
        kinds.stream().sorted().findFirst().ifPresent(worst -> {
            throw new Finding(worst, kinds.size() + " tables differ");
        });
    }

    private static Kind kindOf(Table table, List<List<Value>> expected, Collection<List<Value>> actual) {
        if (expected.size() != actual.size()) {
            return Kind.WRONG_ROWS;
        }
        return mapped(table, expected).equals(mapped(table, actual)) ? Kind.WRONG_OWN_COLUMN : Kind.WRONG_VALUE;
    }

    private static Set<List<Value>> mapped(Table table, Collection<List<Value>> rows) {
        return rows.stream()
                .map(row -> IntStream.range(0, row.size())
                        .filter(column -> !table.columns().get(column).name().matches("(.*_)?id|note"))
                        .mapToObj(row::get)
                        .toList())
                .collect(Collectors.toCollection(HashSet::new));
    }

    private boolean noteStopped() {
        for (Host host : cluster.hosts()) {
            List<String> stopped = host.engine().status().stopped();
            if (!stopped.isEmpty()) {
                transcript.add("# The status of " + host.name() + " now names " + stopped + " as stopped.");
                return true;
            }
        }
        return false;
    }

    private Host host(String site) {
        return cluster.host(consortium.peer(site));
    }
}
