package org.crosswalk.host.definition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;

/** The cycles and warnings of valid networks. */
class FindingsTest {
    @Test
    void aCycleThatOnlyCopiesAlwaysEnds() {
        assertThat(cycles("""
                mapping there: north.student(id: s, name: n) -> south.student(id: s, name: upper(n)).
                mapping back: south.student(id: s) -> north.student(id: s, name: unknown).
                """)).isEmpty();
    }

    @Test
    void namesEachCycleOnceAndTheRiskiestFirst() {
        assertThat(cycles("""
                mapping a_scale: north.exam(student: s, grade: g) -> south.exam(student: s, course: 1, mark: g * 10).
                mapping b_scale: south.exam(student: s, mark: m) -> north.exam(student: s, course: 'x', grade: m / 10).
                mapping invent: north.student(id: s) -> south.course(id: c, code: 'x'), south.student(id: s).
                mapping return: south.course(id: c) -> north.student(id: c).
                mapping step: north.enrolment(student: s, campus: c) -> north.enrolment(student: s + 1, campus: c).
                """))
                .containsExactly(
                        "computes the key column north.enrolment.student: step",
                        "invents south.course.id: invent -> return",
                        "computes south.exam.mark: a_scale -> b_scale");
    }

    @Test
    void warnsOfALikelySlipAndOfTwoLaptops() {
        Network network = Sample.withWest("CREATE TABLE t (id INT PRIMARY KEY, title TEXT)")
                .with(Sample.MAP, "mapping m: south.course(id: c, code: title) -> west.t(id: c, title: titel).")
                .read();

        assertThat(Warnings.of(network))
                .satisfiesExactly(
                        first -> assertThat(first).contains("neither south nor west has a link address"),
                        second -> assertThat(second).endsWith("did you mean title?"));
        assertThat(Warnings.of(new Sample().read())).isEmpty();
    }

    private static List<String> cycles(String mappings) {
        return Cycles.of(new Sample().with(Sample.MAP, mappings).read()).stream()
                .map(Cycle::toString)
                .toList();
    }
}
