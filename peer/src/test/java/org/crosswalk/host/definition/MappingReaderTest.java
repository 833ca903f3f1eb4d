package org.crosswalk.host.definition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MappingReaderTest {
    @Test
    void readsJoinsConditionsAndInventedValues() {
        Mapping mapping = new Sample().read().mappings().getFirst();

        assertThat(List.of(mapping.name(), mapping.source(), mapping.target()))
                .containsExactly("north_exams_to_south", "north", "south");
        assertThat(mapping.variables()).containsExactly("s", "n", "f", "code", "g", "c");
        assertThat(mapping.body().getLast().terms())
                .containsExactly(variable(0, 0), new Mapping.Term(1, new Expression.Literal(new Value.Text("south"))));
        assertThat(mapping.conditions()).map(Expression::slots).containsExactly(List.of(4));
        assertThat(mapping.head().get(1).terms()).containsExactly(variable(0, 5), variable(1, 3));
    }

    @Test
    void eachUnderscoreIsAnotherVariable() {
        Mapping mapping = read("north.student(id: _, name: n, faculty: n) -> south.course(id: _, code: _)");

        assertThat(mapping.body().getFirst().terms()).containsExactly(variable(1, 0), variable(2, 0));
        assertThat(mapping.head().getFirst().terms()).containsExactly(variable(0, 1), variable(1, 2));
    }

    @Test
    void fitsConstantsToTheirColumns() {
        Mapping mapping = read("NORTH.Exam(Student: mapping, grade: 8) -> south.student(id: mapping)");

        assertThat(mapping.body().getFirst().terms().getLast().value())
                .isEqualTo(new Expression.Literal(Values.number("8.0")));
    }

    @Test
    void aComputedBodyTermBecomesACondition() {
        Mapping mapping = read("north.student(id: s + 1), north.exam(student: s) -> south.student(id: s)");

        assertThat(mapping.body().getFirst().terms()).containsExactly(variable(0, 1));
        assertThat(mapping.conditions().getFirst().evaluate(new Value[] {new Value.Int(4), new Value.Int(5)}))
                .isEqualTo(new Value.Bool(true));
    }

    @Test
    void aJoinOfTwoNumericKindsComputesTheSameFromEitherSide() {
        Mapping mapping = read("north.student(id: g), north.exam(grade: g) -> south.student(id: g / 2)");

        Expression half = mapping.head().getFirst().terms().getFirst().value();
        assertThat(half.evaluate(new Value[] {new Value.Int(7)}))
                .isEqualTo(half.evaluate(new Value[] {Values.number("7.0")}))
                .isEqualTo(new Value.Int(3));
    }

    @Test
    void aDefaultMayFillAKey() {
        Sample sample = Sample.withWest("CREATE TABLE t (id INT, year INT DEFAULT 2025, PRIMARY KEY (id, year))")
                .with(Sample.MAP, "mapping m: north.student(id: s) -> west.t(id: s).");
        assertThat(sample.problems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            nroth.student(id: s) -> south.student(id: s + 1). => unknown peer nroth; did you mean north?
            north.students(id: s) -> south.student(id: s). => unknown table students at peer north; did you mean student?
            north.student(id: s) -> south.student(di: s). => unknown column di in south.student; did you mean id?
            north.student(id: s, ID: t) -> south.student(id: s). => column id is named twice
            north.student(id: s, name: s) -> south.student(id: s). => stands in north.student.id, which is INTEGER, and in
            north.student(name: n) -> south.student(id: n). => n is TEXT, but column south.student.id is INTEGER
            north.student(id: s) -> south.student(id: x, name: x). => type mismatch: variable x
            north.student(id: 'a') -> south.student(id: 1). => 'a' is TEXT
            north.student(id: s) -> south.student(id: 1.5). => not a whole number
            north.student(name: n) -> south.student(id: n * 2). => a number is needed
            north.student(id: s), s -> south.student(id: s). => a condition is needed
            north.exam(grade: 8.55) -> south.student(id: 1). => 8.55 matches no row
            north.exam(grade: NULL) -> south.student(id: 1). => NULL matches no row
            north.exam(course: "L101") -> south.student(id: 1). => single quotes
            north.exam(course: ‘L101’) -> south.student(id: 1). => U+2018
            north.exam(grade: grade), graed > 0 -> south.student(id: 1). => did you mean grade?
            north.student(id: s) -> south.student(id: x, name: 'a' || x). => unbound variable x
            north.student(id: s) -> south.student(id: S). => differ only in letter case
            north.student(id: s), south.student(id: s) -> south.student(id: s). => the body of a mapping is on one peer
            north.student(id: s) -> south.student(id: s), north.student(id: s). => the head of a mapping is on one peer
            north.student(name: n) -> south.student(name: n). => column id is left out. Give it a value, or a fresh variable
            north.student(id: s) -> south.student(id: (NULL)). => never fill the key of south.student: column id is NULL
            1 = 1 -> south.student(id: 1). => each need 1 to 64 atoms
            north.student(id: s) -> south.student(id: s) => expected '.'
            north.student(id = s) -> south.student(id: s). => expected ':'
            north.student(id: s) -> south.student(id: s). mapping M: north.student() -> south.student(id: 1). => duplicate mapping M
            """)
    void reportsOneMistakeOnce(String rule, String cause) {
        assertThat(new Sample()
                        .with("mappings/more/m.map", "-- A rule.\nmapping m: " + rule)
                        .problems())
                .singleElement()
                .asString()
                .startsWith("mappings/more/m.map:2: ")
                .contains(cause);
    }

    private static Mapping read(String rule) {
        return new Sample()
                .with(Sample.MAP, "mapping m: " + rule + ".")
                .read()
                .mappings()
                .getFirst();
    }

    private static Mapping.Term variable(int column, int slot) {
        return new Mapping.Term(column, new Expression.Variable(slot));
    }
}
