package org.crosswalk.lab.register;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerTest {
    private static final int RANDOM_HISTORIES = 25;
    private static final String TRIANGLE = """
            peers: a natural, b natural, c natural
            links: a<->b, b<->c, c<->a
            policy: plain
            a: enter course LAW
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "OUTAGES TWO_AWAY REUSE IDS DELETES NULLS UNDOS VISITS FLAT ONE_WAY HIDING",
                "OUTAGES TWO_AWAY NAMES REUSE SWAPS MOVES IDS DELETES NULLS UNDOS VISITS ONE_WAY",
                "OUTAGES TWO_AWAY NAMES OTHERS_NAMES REUSE SWAPS IDS UNDOS VISITS ONE_WAY",
                "OUTAGES NAMES IDS DELETES NULLS FLAT"
            })
    void peersShowWhatTheLedgerGives(String names) {
        Set<Feature> features =
                Arrays.stream(names.split(" ")).map(Feature::valueOf).collect(Collectors.toSet());

        assertThat(LongStream.range(0, RANDOM_HISTORIES)
                        .mapToObj(seed -> Judge.LEDGER.play(LedgerHistory.of(features, Set.of(), seed), seed))
                        .flatMap(Optional::stream))
                .isEmpty();
    }

    @Test
    void anExamFollowsTheStudentThatItsAuthorSawAndNotHerNumber() {
        assertThat(rowsAfter("""
                a: enter student R1 name=Ada
                b: offline
                a: rename student R1 R2; enter student R1 name=Bo
                b: enter exam R1/LAW grade=7
                b: online
                """))
                .containsExactlyInAnyOrder(
                        "course LAW", "student R2 name=Ada", "student R1 name=Bo", "exam R2/LAW grade=7");
    }

    @Test
    void mergedStudentsPartAndAThirdPeersExamStaysUnderTheOldNumber() {
        assertThat(rowsAfter("""
                b: offline
                b: enter student R1 name=Ada
                a: enter student R1 name=Bo
                b: online
                c: enter exam R1/LAW grade=7
                a: rename student R1 R2
                """))
                .containsExactlyInAnyOrder(
                        "course LAW", "student R1 name=Ada", "student R2 name=Bo", "exam R1/LAW grade=7");
    }

    @Test
    void anExamForADeletedStudentIsLeftOut() {
        assertThat(rowsAfter("""
                a: enter student R1 name=Ada
                b: offline
                a: delete student R1
                b: enter exam R1/LAW grade=7
                b: online
                """)).containsExactly("course LAW");
    }

    private static List<String> rowsAfter(String turns) {
        History history = History.parse(TRIANGLE + turns);
        Ledger ledger = new Ledger(history.consortium());
        for (Turn turn : history.turns()) {
            ledger = turn.deed() == Turn.Deed.COMMIT
                    ? ledger.begin(turn.peer())
                    : ledger.withOffline(turn.peer(), turn.deed() == Turn.Deed.OFFLINE);
            for (Act act : turn.acts()) {
                ledger = ledger.with(act) instanceof Ledger next ? next : ledger;
            }
        }
        return ledger.standingAt("c").shownAt("c").rows().entrySet().stream()
                .map(row -> row.getKey() + Act.text(row.getValue().cells()).replaceAll(" \\w+=null", ""))
                .toList();
    }
}
