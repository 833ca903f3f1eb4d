package org.crosswalk.lab.register;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** One peer's tables as a client reads them. It spells acts as edits of those tables, and keeps up with what it has spelled. */
final class Desk {
    private final Peer peer;
    private final Shape shape;
    private final Map<Name, Map<String, Value>> rows = new LinkedHashMap<>();

    Desk(Tables tables, Shape shape) {
        peer = tables.peer();
        this.shape = shape;
        for (Kind kind : Kind.values()) {
            for (List<Value> values : tables.rows(kind.toString()).values()) {
                Map<String, Value> row = new HashMap<>();
                table(kind.toString()).columns().forEach(column -> row.put(column.name(), values.get(row.size())));
                rows.put(
                        new Name(
                                kind,
                                kind.naming.stream()
                                        .map(column -> code(column, Objects.requireNonNull(row.get(column))))
                                        .toList()),
                        row);
            }
        }
    }

    private String code(String column, Value value) {
        return value instanceof Value.Text(String text)
                ? text
                : rows.keySet().stream()
                        .filter(name -> name.kind().toString().equals(column) && id(name).equals(value))
                        .map(Name::key)
                        .findAny()
                        .orElse("?");
    }

    /** Without their ids and references. */
    Map<Name, Map<String, Value>> cells() {
        Map<Name, Map<String, Value>> cells = new LinkedHashMap<>();
        rows.forEach((name, row) -> cells.put(name, Maps.filterKeys(row, name.kind().cells::contains)));
        return cells;
    }

    Value id(Name name) {
        return cell(name, Kind.ID);
    }

    Value cell(Name name, String column) {
        return rows.getOrDefault(name, Map.of()).getOrDefault(column, Value.NULL);
    }

    /** As {@link #spell}, at a campus of any shape. One that is flat writes a student's name on each of her exams. */
    List<Edit> spellAll(Act act, Register before, Value newId) {
        return shape == Shape.FLAT && act.verb() == Act.Verb.SET && act.cells().containsKey(Kind.NAME)
                ? before.rows().keySet().stream()
                        .filter(exam -> exam.parents().contains(act.row()))
                        .map(exam -> spell(new Act(Act.Verb.SET, exam, act.cells()), before, newId))
                        .toList()
                : List.of(spell(act, before, newId));
    }

    /** {@code before} is what the peer shows, and {@code newId} one that nobody has used. */
    Edit spell(Act act, Register before, Value newId) {
        Name name = act.row();
        Table table = table(name.kind().toString());
        Map<String, Value> cells = new HashMap<>(act.cells());
        List<Value> key = shape.hasId(name.kind())
                ? List.of(id(name))
                : List.copyOf(naming(name).values());
        switch (act.verb()) {
            case DELETE -> {
                return new Edit.Delete(table, key);
            }
            case ENROL -> {
                return before.row(name).isEnrolled()
                        ? new Edit.Delete(table("enrolment"), List.of(reference(name)))
                        : new Edit.Insert(table("enrolment"), Map.of(0, reference(name)));
            }
            case ENTER -> {
                rows.put(name, shape.hasId(name.kind()) ? Map.of("id", newId) : Map.of());
                cells.putAll(rows.get(name));
                cells.putAll(naming(name));
                return new Edit.Insert(table, byPosition(table, cells));
            }
            case ID -> {
                rows.put(name, Map.of("id", newId));
                cells.put("id", newId);
            }
            case RENAME -> {
                Map.copyOf(rows).forEach((other, row) -> {
                    if (other.isOrIsUnder(name) && before.rows().containsKey(other)) {
                        rows.put(other.after(name, act.to()), row);
                    }
                });
                cells.putAll(naming(act.to()));
                cells.entrySet().removeAll(naming(name).entrySet());
            }
            case SET -> {}
        }
        return new Edit.Update(table, key, byPosition(table, cells));
    }

    private Map<String, Value> naming(Name name) {
        if (name.kind() != Kind.EXAM) {
            return Map.of(name.kind().code(), new Value.Text(name.key()));
        }
        Map<String, Value> references = new LinkedHashMap<>();
        name.parents().forEach(parent -> references.put(parent.kind().toString(), reference(parent)));
        return references;
    }

    private Value reference(Name parent) {
        return shape.refersById ? id(parent) : new Value.Text(parent.key());
    }

    private Table table(String name) {
        return Objects.requireNonNull(peer.tables().get(name));
    }

    private static Map<Integer, Value> byPosition(Table table, Map<String, Value> cells) {
        List<String> columns = table.columns().stream().map(Table.Column::name).toList();
        Map<Integer, Value> positioned = new TreeMap<>();
        cells.forEach((column, value) -> positioned.put(columns.indexOf(column), value));
        return positioned;
    }
}
