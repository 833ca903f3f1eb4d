package org.crosswalk.lab.week;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stands in an edit for a placeholder, which only the peer knows. The client asks for it just before it commits. */
final class Lookup {
    final String sql;
    private volatile @Nullable JsonNode found;

    private Lookup(Joins joins, String condition) {
        sql = "SELECT t.id" + joins.from() + " WHERE " + condition;
    }

    static Lookup student(Family family, Student student) {
        Family.Words words = family.words();
        return new Lookup(Joins.none(words.student()), is(words.number(), Rows.number(student)));
    }

    static Lookup course(Family family, int courseId) {
        return new Lookup(Joins.none(family.words().course()), is(family.words().code(), Rows.code(courseId)));
    }

    static Lookup section(Family family, int sectionId) {
        return new Lookup(Joins.ofSection(family), isSection(family, sectionId));
    }

    static Lookup exam(Family family, Student student, Grade grade) {
        return new Lookup(
                Joins.ofExam(family),
                is(Joins.number(family), Rows.number(student)) + " AND "
                        + isSection(family, Registers.sectionId(student, grade)));
    }

    private static String isSection(Family family, int sectionId) {
        return is(family.words().code(), Rows.code(sectionId / Registers.TERMS)) + " AND "
                + is("term", Rows.term(sectionId));
    }

    private static String is(String column, String text) {
        return column + " = '" + text + "'";
    }

    /** Takes the query's result, which must be one placeholder. */
    void take(JsonNode result) {
        JsonNode rows = result.path("rows");
        if (rows.size() != 1 || !rows.at("/0/0").has("placeholder")) {
            throw new IllegalStateException(sql + " gives " + rows + ", and not one placeholder");
        }
        found = rows.at("/0/0");
    }

    @JsonValue
    JsonNode placeholder() {
        return Objects.requireNonNull(found, sql);
    }
}
