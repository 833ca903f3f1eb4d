package org.crosswalk.lab.scenario;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/**
 * Goes on with a scenario at random, and writes that down as further sentences. After each edit they expect all that this release has shown, so
 * a playing with an upgrade in it passes only if it ends as its twin without one.
 */
final class Sequel {
    private static final int TRIES = 12;
    private static final int MOST_ROWS = 60;
    private static final int MOST_PEERS = 6;

    private final List<String> lines = new ArrayList<>();
    private final EngineBackend backend;
    private final SplittableRandom random;
    /** By peer, what the last sentences have called its placeholders. */
    private final Map<Host, Map<Value, String>> names = new HashMap<>();
    /** By peer, the name and the id of its last transaction. */
    private final Map<Host, Map.Entry<String, String>> undoable = new HashMap<>();

    private Sequel(EngineBackend backend, long seed) {
        this.backend = backend;
        random = new SplittableRandom(seed);
    }

    /** None if the scenario fails, is large, or leaves a peer that is not ready. If an engine fails, this does, with the edits so far. */
    static List<String> of(Scenario scenario, long seed) throws IOException {
        Network network = scenario.virtualNetwork();
        if (network.peers().size() > MOST_PEERS) {
            return List.of();
        }
        History history = new History();
        EngineBackend backend = new EngineBackend(network, UpgradePoint.SEED, history);
        try {
            scenario.play(new Story(network), backend, history, "before its sequel", _ -> true);
        } catch (AssertionError _) {
            return List.of();
        }
        Sequel sequel = new Sequel(backend, seed);
        backend.cluster().runUntilQuiet();
        try {
            return sequel.canGoOn() ? sequel.write() : List.of();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                    sequel.lines.stream()
                            .filter(line -> !line.matches("\\w+ (shows|holds) .*"))
                            .collect(joining("\n", "", "\n" + e)),
                    e);
        }
    }

    private boolean canGoOn() {
        return Contents.of(backend).lines().size() <= MOST_ROWS
                && hosts().stream()
                        .allMatch(host -> host.isUp()
                                && !host.isPaused()
                                && host.engine().status().state().equals("ready"));
    }

    private List<String> write() {
        expectAll();
        for (int i = 0; i < TRIES && canGoOn(); i++) {
            Host host = any(hosts());
            int dice = random.nextInt(10);
            if (dice == 0) {
                setOffline(host, !host.engine().status().offline());
            } else if (dice == 1 && undoable.remove(host) instanceof Map.Entry<String, String> last) {
                commit(host, new Edit.Undo(last.getValue(), null, List.of()), "undoes " + last.getKey());
            } else if (!tables(host).isEmpty()) {
                edit(host, any(tables(host)));
            }
        }
        hosts().stream().filter(host -> host.engine().status().offline()).forEach(host -> setOffline(host, false));
        return lines;
    }

    private void setOffline(Host host, boolean isOffline) {
        lines.add(host.name() + (isOffline ? " goes offline" : " goes online"));
        host.setOffline(isOffline);
        expectAll();
    }

    private void edit(Host host, Table table) {
        List<List<Value>> keys = List.copyOf(host.tables().rows(table.name()).keySet());
        Map<Integer, Value> cells = new TreeMap<>();
        int dice = keys.isEmpty() ? 0 : random.nextInt(6);
        Edit edit;
        String text;
        if (dice < 2) {
            Notation.allColumns(table).forEach(column -> cells.put(column, value(host, table, column)));
            edit = new Edit.Insert(table, cells);
            text = "insert %s %s".formatted(table.name(), cells(host, table, cells));
        } else if (dice == 2) {
            List<Value> key = any(keys);
            edit = new Edit.Delete(table, key);
            text = "delete %s %s".formatted(table.name(), tuple(host, key));
        } else {
            List<Value> key = any(keys);
            int column = random.nextInt(table.columns().size());
            cells.put(column, value(host, table, column));
            edit = new Edit.Update(table, key, cells);
            text = "update %s %s set %s".formatted(table.name(), tuple(host, key), cells(host, table, cells));
        }
        if (text.matches(".*\\?[,)].*")) {
            return;
        }
        String name = "sequel" + lines.size();
        commit(host, edit, "commits %s: %s".formatted(name, text))
                .ifPresent(id -> undoable.put(host, Map.entry(name, id)));
    }

    /** One that is refused is left out. */
    private Optional<String> commit(Host host, Edit edit, String sentence) {
        if (!(backend.commit(host.name(), null, List.of(edit)) instanceof Outcome.Committed answer)) {
            return Optional.empty();
        }
        lines.add(host.name() + " " + sentence);
        expectAll();
        return Optional.of(answer.transaction());
    }

    /** A reference gets a parent's. Any other column gets what some peer has in one of that name, or else a new value or NULL. */
    private Value value(Host host, Table table, int position) {
        for (Table.ForeignKey reference : table.foreignKeys()) {
            List<List<Value>> parents = rows(host, reference.parent());
            if (reference.columns().contains(position) && !parents.isEmpty()) {
                return any(parents)
                        .get(reference.parentColumns().get(reference.columns().indexOf(position)));
            }
        }
        Table.Column column = table.columns().get(position);
        List<Value> used =
                hosts().stream().flatMap(other -> valuesLike(column, other)).toList();
        if (!used.isEmpty() && random.nextBoolean()) {
            return any(used);
        } else if (!column.notNull() && !table.key().contains(position) && random.nextInt(5) == 0) {
            return Value.NULL;
        }
        int number = 1 + random.nextInt(9);
        return switch (column.type().kind()) {
            case TEXT -> new Value.Text("N" + number % 4);
            case BOOLEAN -> new Value.Bool(number % 2 == 0);
            case DATE -> new Value.Date(LocalDate.of(2030, 1, number));
            case TIMESTAMP -> new Value.Timestamp(LocalDate.of(2030, 1, number).atTime(9, 30));
            case INTEGER, REAL, DECIMAL -> column.type().fitOrKeep(new Value.Int(number));
        };
    }

    private static Stream<Value> valuesLike(Table.Column column, Host host) {
        return tables(host).stream()
                .flatMap(table -> IntStream.range(0, table.columns().size())
                        .filter(c -> table.columns().get(c).name().equals(column.name())
                                && table.columns().get(c).type().equals(column.type()))
                        .boxed()
                        .flatMap(c -> rows(host, table.name()).stream().map(row -> row.get(c))))
                .filter(Value::isReal);
    }

    private void expectAll() {
        backend.cluster().runUntilQuiet();
        names.clear();
        for (Host host : hosts()) {
            for (Table table : tables(host)) {
                List<List<Value>> rows = rows(host, table.name());
                nameIfDistinct(host, rows);
                lines.add("%s shows %s: %s"
                        .formatted(
                                host.name(),
                                table.name(),
                                rows.isEmpty()
                                        ? "nothing"
                                        : rows.stream()
                                                .map(row -> tuple(host, row))
                                                .collect(joining(" "))));
            }
            if (backend.held(host.name()).isEmpty()) {
                lines.add(host.name() + " holds nothing");
            }
        }
    }

    private String cells(Host host, Table table, Map<Integer, Value> cells) {
        return cells.entrySet().stream()
                .map(cell -> table.columns().get(cell.getKey()).name() + ": " + text(host, cell.getValue()))
                .collect(joining(", ", "(", ")"));
    }

    private String tuple(Host host, List<Value> values) {
        return values.stream().map(value -> text(host, value)).collect(joining(", ", "(", ")"));
    }

    private String text(Host host, Value value) {
        return value instanceof Value.Placeholder
                ? names.getOrDefault(host, Map.of()).getOrDefault(value, "?")
                : Values.text(value);
    }

    /** Rows that differ only in new placeholders could pair with those names either way. */
    private void nameIfDistinct(Host host, List<List<Value>> rows) {
        if (rows.stream().map(row -> tuple(host, row)).distinct().count() == rows.size()) {
            Map<Value, String> known = names.computeIfAbsent(host, _ -> new HashMap<>());
            rows.stream()
                    .flatMap(List::stream)
                    .filter(Value.Placeholder.class::isInstance)
                    .forEach(value -> known.putIfAbsent(value, "?s" + lines.size() + "_" + known.size()));
        }
    }

    private List<Host> hosts() {
        return List.copyOf(backend.cluster().hosts());
    }

    /** Parents first, whose rows tell their placeholders apart. */
    private static List<Table> tables(Host host) {
        return host.tables().peer().tables().values().stream()
                .sorted(Comparator.comparing(table -> table.foreignKeys().size()))
                .toList();
    }

    private static List<List<Value>> rows(Host host, String table) {
        return List.copyOf(host.tables().rows(table).values());
    }

    private <T> T any(List<T> some) {
        return some.get(random.nextInt(some.size()));
    }
}
