package org.crosswalk.lab.week;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** A ring of three to six campuses of grading week's families, all of which one student visits. The first is her home. */
final class RingOfFamilies {
    final List<Campus> campuses;

    private final Network network;
    private final Bench bench;
    private int lastId;

    RingOfFamilies(Random random) {
        boolean hasSurrogates = random.nextInt(4) == 0;
        campuses = IntStream.range(0, random.nextInt(3, 7))
                .mapToObj(index -> {
                    Family family = Family.ALL.get(random.nextInt(Family.ALL.size()));
                    return new Campus(index, "c" + index, hasSurrogates ? family.withSurrogates() : family);
                })
                .toList();
        Map<String, String> files = new TreeMap<>();
        for (Campus campus : campuses) {
            String name = campus.name();
            files.put("peers/" + name + "/schema.sql", Schema.of(campus.family(), true));
            files.put("peers/" + name + "/peer.toml", "api = \"%s:7001\"\nlink = \"%1$s:8001\"".formatted(name));
            files.put(
                    "mappings/" + name + ".map",
                    Rules.ofPartnership(campus, campuses.get((campus.index() + 1) % campuses.size())).stream()
                            .map(Rule::text)
                            .collect(Collectors.joining()));
        }
        network = NetworkReader.read(files);
        bench = new Bench(network, new byte[32]);
        campuses.stream()
                .filter(campus -> campus.family().has(Family.Trait.SCALE_TABLE))
                .forEach(this::enterScale);
    }

    private void enterScale(Campus campus) {
        for (int band = 0; band < Scale.BANDS; band++) {
            int points = Scale.middle(band);
            insert(campus, Schema.SCALE, Map.of("letter", Scale.LETTER.show(points), "points", points));
        }
    }

    void register(String number) {
        Campus home = campuses.getFirst();
        Family.Words words = home.family().words();
        Value her = insert(home, words.student(), Map.of(words.number(), number));
        campuses.forEach(host -> insert(home, words.enrolment(), Map.of("student", her, "campus", host.name())));
    }

    /** In a new course of that campus. */
    void examine(Campus campus, String code) {
        Family.Words words = campus.family().words();
        Value course = insert(campus, words.course(), Map.of(words.code(), code));
        Value section = campus.family().has(Family.Trait.SECTIONS)
                ? insert(campus, Schema.SECTION, Map.of("course", course))
                : course;
        Value her = rows(campus, words.student()).getFirst().key().getFirst();
        Object grade = campus.family().scale().show(75);
        insert(
                campus,
                words.exam(),
                Map.of("student", her, "course", course, "section", section, words.grade(), grade));
    }

    void regrade(Campus campus) {
        Family.Words words = campus.family().words();
        updateFirst(campus, words.exam(), words.grade(), campus.family().scale().show(95));
    }

    void renumber(Campus campus, String number) {
        Family.Words words = campus.family().words();
        updateFirst(campus, words.student(), words.number(), number);
    }

    /** Every row and every hold of every campus, as sorted lines. All placeholders count as equal. */
    List<String> shown() {
        List<String> lines = new ArrayList<>();
        for (Campus campus : campuses) {
            for (String table : network.peer(campus.name()).tables().keySet()) {
                rows(campus, table).forEach(change -> lines.add(campus.name() + "." + table + text(change)));
            }
            bench.engine(campus.name()).held(null, 10).forEach(hold -> lines.add(campus.name() + " holds " + hold));
        }
        return lines.stream().sorted().toList();
    }

    /** The campuses whose status names a stopped mapping. */
    List<String> stopped() {
        return campuses.stream()
                .map(Campus::name)
                .filter(name -> !bench.engine(name).status().stopped().isEmpty())
                .toList();
    }

    private static List<String> text(Step.Change change) {
        return requireNonNull(change.row()).stream()
                .map(value -> value instanceof Value.Placeholder ? "?" : Values.text(value))
                .toList();
    }

    /** Makes up the values that are not given, and returns the first part of the key. */
    private Value insert(Campus campus, String name, Map<String, Object> given) {
        Table table = table(campus, name);
        Map<Integer, Value> cells = new HashMap<>();
        for (Table.Column column : table.columns()) {
            Object madeUp = switch (column.name()) {
                case "id", "credits" -> ++lastId;
                case "taken_on" -> LocalDate.of(2026, 6, 12);
                default -> column.name();
            };
            cells.put(cells.size(), value(given.getOrDefault(column.name(), madeUp)));
        }
        commit(campus, new Edit.Insert(table, cells));
        return requireNonNull(cells.get(table.key().getFirst()));
    }

    private void updateFirst(Campus campus, String name, String column, Object value) {
        Table table = table(campus, name);
        List<Value> key = rows(campus, name).getFirst().key();
        commit(campus, new Edit.Update(table, key, Map.of(table.position(column), value(value))));
    }

    private static Value value(Object plain) {
        return switch (plain) {
            case Value value -> value;
            case Integer number -> new Value.Int(number);
            case BigDecimal number -> new Value.Decimal(number);
            case LocalDate date -> new Value.Date(date);
            default -> new Value.Text(plain.toString());
        };
    }

    private void commit(Campus campus, Edit edit) {
        bench.submit(campus.name(), null, List.of(edit), outcome -> {
            if (!(outcome instanceof Outcome.Committed)) {
                throw new AssertionError(campus.name() + " has answered " + outcome);
            }
        });
        bench.settle();
    }

    private Table table(Campus campus, String name) {
        return requireNonNull(network.peer(campus.name()).tables().get(name));
    }

    private List<Step.Change> rows(Campus campus, String table) {
        return bench.engine(campus.name()).rows(table(campus, table), null, Integer.MAX_VALUE);
    }
}
