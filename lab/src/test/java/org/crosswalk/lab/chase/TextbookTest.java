package org.crosswalk.lab.chase;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TextbookTest {
    private static final long X = -1;
    private static final long Y = -2;
    private static final long Z = -3;

    private final Relation room = new Relation("target1", "room", 2, 1, false);

    @Test
    void aRecursionReachesItsClosure() {
        Tgd transitive = Tgd.of(path(X, Y), path(Y, Z), path(X, Z));
        assertThat(Textbook.chase(List.of(path(1, 2), path(2, 3), path(3, 4)), List.of(transitive))
                        .orElseThrow()
                        .all())
                .containsExactlyInAnyOrder(path(1, 2), path(2, 3), path(3, 4), path(1, 3), path(2, 4), path(1, 4));
    }

    @Test
    void aKeyGivesAnInventedValueItsConstant() {
        List<Tgd> tgds = List.of(Tgd.of(path(X, Y), room(X, Z)), Tgd.of(path(X, Y), room(X, Y)));
        assertThat(Textbook.chase(List.of(path(1, 2)), tgds).orElseThrow().of(room))
                .containsExactly(room(1, 2));
        assertThat(Textbook.chase(List.of(path(1, 2), path(1, 3)), tgds)).isEmpty();
    }

    @Test
    void rulesThatInventFromTheirInventionsAreNotWeaklyAcyclic() {
        assertThat(Tgd.isWeaklyAcyclic(List.of(Tgd.of(path(X, Y), path(X, Z))))).isTrue();
        assertThat(Tgd.isWeaklyAcyclic(List.of(Tgd.of(path(X, Y), path(Y, Z))))).isFalse();
    }

    @Test
    void nullsMayHaveOtherNamesButNotOtherTies() {
        Facts expected = new Facts(List.of(path(1, X), path(X, 2)));
        assertThat(kind(expected, path(1, Y), path(Y, 2), path(1, Z))).isEqualTo("equal");
        assertThat(kind(expected, path(1, Y), path(Z, 2))).isEqualTo("too little");
        assertThat(kind(expected, path(1, 5), path(5, 2))).isEqualTo("too much");
    }

    private static String kind(Facts expected, Atom... shown) {
        return Finding.comparing(expected, new Facts(List.of(shown)), List.of()).kind();
    }

    private static Atom path(long from, long to) {
        return Atom.of("target1", "path", from, to);
    }

    private Atom room(long exam, long number) {
        return new Atom(room, List.of(exam, number));
    }
}
