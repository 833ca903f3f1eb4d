package org.crosswalk.lab.shapes;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.lab.shapes.Entity.Kind;
import org.crosswalk.lab.shapes.Entity.Reference;

/** A site's tables. A child has its parent's key, and a flat parent's values, in columns that begin with the reference's role. */
record Schema(Consortium consortium, String site) {
    /** Tells the two sittings apart where they share a table. */
    static final String TRY = "try";

    /** The site that has entered a student, if there are visits. */
    static final String HOME = "home";

    List<String> sentence() {
        Set<String> tables = new LinkedHashSet<>();
        consortium.entities.stream()
                .filter(entity -> form(entity).hasTable())
                .forEach(entity -> tables.add("  " + table(entity)));
        return Stream.concat(Stream.of("peer " + consortium.peer(site) + ":"), tables.stream())
                .toList();
    }

    static String within(Reference reference, String column) {
        return reference.role() + "_" + column;
    }

    Form form(Entity entity) {
        return consortium.form(site, entity);
    }

    Entity parent(Reference reference) {
        return consortium.entity(reference.parent());
    }

    /** What its children refer to it by. */
    List<String> key(Entity entity) {
        return form(entity) == Form.ID ? List.of(Entity.ID) : name(entity);
    }

    List<String> name(Entity entity) {
        List<String> columns = new ArrayList<>();
        entity.references(Kind.NAMING).forEach(reference -> columns.addAll(columns(reference)));
        if (entity.hasCode()) {
            columns.add(Entity.CODE);
        }
        if (consortium.sharesATable(site, entity)) {
            columns.add(TRY);
        }
        return columns;
    }

    List<String> columns(Reference reference) {
        return key(parent(reference)).stream()
                .map(column -> within(reference, column))
                .toList();
    }

    boolean hasHome(Entity entity) {
        return entity.is(Entity.STUDENT) && consortium.has(Feature.VISITS);
    }

    /** The entities that are one column of this one. */
    List<Entity> inColumns(Entity entity) {
        return consortium.entities.stream()
                .filter(child -> entity.is(Entity.EXAM) && form(child) == Form.COLUMN)
                .toList();
    }

    /** Its values, and those that it repeats of flat parents. */
    private List<String> values(Entity entity) {
        List<String> columns = new ArrayList<>(entity.columns());
        if (hasHome(entity)) {
            columns.add(HOME);
        }
        for (Reference reference : entity.parents()) {
            if (form(parent(reference)) == Form.FLAT) {
                values(parent(reference)).forEach(column -> columns.add(within(reference, column)));
            }
        }
        return columns;
    }

    private String table(Entity entity) {
        List<String> parts = new ArrayList<>();
        if (form(entity) == Form.ID) {
            parts.add(column(Entity.ID, false));
        }
        name(entity).forEach(column -> parts.add(column(column, false)));
        for (Reference reference : entity.references()) {
            if (reference.kind() != Kind.NAMING) {
                columns(reference).forEach(column -> parts.add(column(column, reference.kind() == Kind.OPTIONAL)));
            }
        }
        values(entity).forEach(column -> parts.add(column(column, entity.allowsNull(column))));
        inColumns(entity).forEach(child -> parts.add(column(child.name(), true)));
        parts.add(column(Entity.NOTE, true));
        parts.add("PRIMARY KEY " + list(key(entity)));
        if (form(entity) == Form.ID) {
            parts.add("UNIQUE " + list(name(entity)));
        }
        for (Reference reference : entity.references()) {
            if (form(parent(reference)).hasTable()) {
                parts.add("FOREIGN KEY %s REFERENCES %s ON UPDATE CASCADE ON DELETE %s"
                        .formatted(
                                list(columns(reference)),
                                consortium.table(site, parent(reference)),
                                reference.kind() == Kind.OPTIONAL ? "SET NULL" : "CASCADE"));
            }
        }
        return "CREATE TABLE " + consortium.table(site, entity) + " " + list(parts) + ";";
    }

    private static String column(String name, boolean allowsNull) {
        boolean isText = name.endsWith(Entity.CODE) || name.endsWith(HOME);
        return name + (isText ? " TEXT" : " INTEGER") + (allowsNull ? "" : " NOT NULL");
    }

    private static String list(List<String> parts) {
        return "(" + String.join(", ", parts) + ")";
    }
}
