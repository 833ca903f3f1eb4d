package org.crosswalk.lab.shapes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.lab.shapes.Entity.Kind;
import org.crosswalk.lab.shapes.Entity.Reference;
import org.crosswalk.lab.shapes.Register.Row;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Spells the rows and moves of a register in one site's tables. All that it learns from the engine is its placeholders for ids. */
final class Spelling {
    /** Stands for an id that should be a placeholder, where the site shows none. */
    static final Value SOME_PLACEHOLDER = new Value.Text("?");

    private final Consortium consortium;
    private final String site;
    private final Schema schema;
    private final Tables tables;
    private final Map<Integer, Value> placeholders = new HashMap<>();

    /** The tables should be those of this register. */
    Spelling(Register register, String site, Tables tables) {
        this.consortium = register.consortium;
        this.site = site;
        this.tables = tables;
        schema = new Schema(consortium, site);
        for (Entity entity : consortium.entities) {
            if (schema.form(entity) == Form.ID) {
                register.shownAt(site).stream()
                        .filter(row -> row.entity().equals(entity))
                        .forEach(row -> learnId(register, row));
            }
        }
    }

    Table table(Entity entity) {
        return requireNonNull(tables.peer().tables().get(consortium.table(site, entity)));
    }

    /** The rows that a table should have. */
    List<List<Value>> rows(Register register, Table table) {
        return register.shownAt(site).stream()
                .filter(row -> schema.form(row.entity()).hasTable()
                        && table(row.entity()).equals(table))
                .map(row -> {
                    Map<String, Value> cells = cells(register, row);
                    return table.columns().stream()
                            .map(column -> requireNonNull(cells.get(column.name())))
                            .toList();
                })
                .toList();
    }

    Edit edit(Move move, Register before, Register after) {
        return switch (move) {
            case Move.Insert insert -> {
                Row row = after.row(insert.row());
                yield schema.form(row.entity()) == Form.COLUMN
                        ? update(row, before, after)
                        : new Edit.Insert(
                                table(row.entity()),
                                byPosition(
                                        row, Maps.filterValues(cells(after, row), value -> !value.equals(Value.NULL))));
            }
            case Move.Delete(int number) -> {
                Row row = before.row(number);
                yield schema.form(row.entity()) == Form.COLUMN
                        ? update(row, before, after)
                        : new Edit.Delete(table(row.entity()), key(before, row));
            }
            case Move.Set set -> update(before.row(set.row()), before, after);
            case Move.Rename rename -> update(before.row(rename.row()), before, after);
            case Move.Reparent change -> update(before.row(change.row()), before, after);
            case Move.Undo undo -> throw new IllegalArgumentException("an undo has no shape: " + undo);
        };
    }

    private Edit update(Row edited, Register before, Register after) {
        Row row = schema.form(edited.entity()) == Form.COLUMN
                ? before.parent(edited, edited.entity().parents().getFirst())
                : edited;
        Map<String, Value> old = cells(before, row);
        Map<String, Value> changed = Maps.filterEntries(
                cells(after, after.row(row.number())), cell -> !cell.getValue().equals(old.get(cell.getKey())));
        return new Edit.Update(table(row.entity()), key(before, row), byPosition(row, changed));
    }

    private Map<Integer, Value> byPosition(Row row, Map<String, Value> cells) {
        Map<Integer, Value> byPosition = new LinkedHashMap<>();
        cells.forEach((column, value) -> byPosition.put(table(row.entity()).position(column), value));
        return byPosition;
    }

    private List<Value> key(Register register, Row row) {
        return schema.key(row.entity()).stream().map(cells(register, row)::get).toList();
    }

    private Map<String, Value> cells(Register register, Row row) {
        Entity entity = row.entity();
        Map<String, Value> cells = unlinkedCells(register, row);
        for (Reference link : entity.references(Kind.OPTIONAL)) {
            schema.columns(link).forEach(column -> cells.put(column, Value.NULL));
            if (register.value(site, row, link.role()) instanceof Integer parent) {
                refer(register, link, register.row(parent), cells);
            }
        }
        schema.inColumns(entity).forEach(child -> cells.put(child.name(), Value.NULL));
        for (Row child : register.shownAt(site)) {
            if (schema.form(child.entity()) == Form.COLUMN && child.parents().containsValue(row.number())) {
                cells.put(child.entity().name(), number(register.value(site, child, Entity.VALUE), 1));
            }
        }
        cells.put(Entity.NOTE, number(register.value(site, row, Entity.NOTE), 1));
        return cells;
    }

    /** What a child may have of it: its key, or all of this if it is flat. */
    private Map<String, Value> unlinkedCells(Register register, Row row) {
        Entity entity = row.entity();
        Map<String, Value> cells = new LinkedHashMap<>();
        if (schema.form(entity) == Form.ID) {
            cells.put(
                    Entity.ID,
                    register.value(site, row, Entity.ID) instanceof Integer id
                            ? new Value.Int(id)
                            : placeholders.getOrDefault(row.number(), SOME_PLACEHOLDER));
        }
        entity.parents().forEach(reference -> refer(register, reference, register.parent(row, reference), cells));
        if (entity.hasCode()) {
            cells.put(Entity.CODE, new Value.Text(row.code()));
        }
        if (consortium.sharesATable(site, entity)) {
            cells.put(Schema.TRY, new Value.Int(Entity.SITTINGS.indexOf(entity.name()) + 1));
        }
        if (schema.hasHome(entity)) {
            cells.put(Schema.HOME, new Value.Text(row.origin()));
        }
        for (String column : entity.columns()) {
            cells.put(column, number(register.value(site, row, column), consortium.scale(site, entity, column)));
        }
        return cells;
    }

    private void refer(Register register, Reference reference, Row parent, Map<String, Value> ofChild) {
        unlinkedCells(register, parent).forEach((column, value) -> {
            if (schema.form(parent.entity()) == Form.FLAT
                    || schema.key(parent.entity()).contains(column)) {
                ofChild.put(Schema.within(reference, column), value);
            }
        });
    }

    private void learnId(Register register, Row row) {
        Table table = table(row.entity());
        Map<String, Value> cells = unlinkedCells(register, row);
        tables.rows(table.name()).values().stream()
                .filter(shown -> schema.name(row.entity()).stream()
                        .allMatch(column -> shown.get(table.position(column)).equals(cells.get(column))))
                .map(shown -> shown.get(table.position(Entity.ID)))
                .filter(id -> id instanceof Value.Placeholder)
                .forEach(id -> placeholders.put(row.number(), id));
    }

    private static Value number(@Nullable Integer value, int scale) {
        return value == null ? Value.NULL : new Value.Int((long) value * scale);
    }
}
