package org.crosswalk.lab.twins;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.twins.Deed.key;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.crosswalk.lab.simulation.script.Change;
import org.crosswalk.lab.simulation.script.Change.Op;
import org.crosswalk.lab.twins.Retelling.Fault;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plays short stories twice: with all connected, and then with a part of the network away. */
class TwinsTest {
    private static final int RETELLINGS = 30;
    private static final Change ADA = student(Op.INSERT, 1, "name", "Ada");
    private static final Change BO = student(Op.INSERT, 9, "name", "Bo");
    private static final Change DELETE = new Change(Op.DELETE, "student", key(1), Map.of());

    static LongStream seeds() {
        long first = Long.getLong("crosswalk.seed", 0);
        return LongStream.range(first, first + Integer.getInteger("crosswalk.seeds", 60));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anOutageChangesOnlyWhenThingsShow(long seed) {
        Story story = Story.drawn(
                seed, List.of(System.getProperty("crosswalk.authors", "north").split(",", -1)));

        assertThat(play(story, seed)).as(story::toString).isEmpty();
    }

    @Test
    void aClearedNoteStaysAway() {
        retell(
                School.ONE_WAY,
                north(0),
                north(1),
                north(2),
                north(3, ADA),
                north(4, student(Op.UPDATE, 1, "note", "late")),
                north(5, clear(1)));
    }

    @Test
    void soDoesAnOldNumber() {
        retell(
                School.ONE_WAY,
                north(0),
                north(1),
                north(2),
                north(3, ADA),
                north(4, renumber(1, 2)),
                north(5, renumber(2, 3)));
    }

    @Test
    void soDoesAnUndoneCorrection() {
        retell(
                School.BOTH_WAYS,
                north(0),
                north(1),
                north(2, ADA),
                new Deed(3, "south", List.of(student(Op.UPDATE, 1, "name", "Ida")), -1),
                new Deed(4, "south", List.of(BO), -1),
                new Deed(5, "south", List.of(), 3));
    }

    @Test
    void soDoesAStudentWhoWasEnteredAgainAndDeleted() {
        retell(
                School.ACCEPTING_DELETES,
                north(0),
                north(1),
                new Deed(2, "south", List.of(ADA), -1),
                north(3, DELETE, student(Op.INSERT, 1, "name", "Ida")),
                north(4, BO),
                north(5, DELETE));
    }

    @Test
    void aClearedNoteStaysAwayWhileAPeerOnACycleRecovers() {
        Story story = Story.of(
                School.BOTH_WAYS,
                List.of(
                        north(0, ADA),
                        north(1, renumber(1, 2)),
                        north(2, student(Op.INSERT, 3, "name", "Cy")),
                        north(3, student(Op.UPDATE, 3, "note", "late")),
                        north(4, new Change(Op.DELETE, "student", key(2), Map.of())),
                        north(5, renumber(3, 2)),
                        north(6, clear(2))));
        for (int seed = 0; seed < RETELLINGS; seed++) {
            assertThat(new Retelling(story, Fault.WIPED, seed).play()).isEmpty();
        }
    }

    private static List<String> play(Story story, long seed) {
        return new Retelling(story, Fault.values()[Math.floorMod(seed, Fault.values().length)], seed).play();
    }

    private static Change clear(int id) {
        return new Change(Op.UPDATE, "student", key(id), Map.of("note", Value.NULL));
    }

    private static void retell(School school, Deed... deeds) {
        Story story = Story.of(school, List.of(deeds));
        for (int seed = 0; seed < RETELLINGS; seed++) {
            assertThat(play(story, seed)).as("seed %d", seed).isEmpty();
        }
    }

    private static Deed north(int number, Change... changes) {
        return new Deed(number, "north", List.of(changes), -1);
    }

    private static Change student(Op op, int id, String column, String text) {
        return new Change(op, "student", key(id), Map.of(column, new Value.Text(text)));
    }

    private static Change renumber(int from, int to) {
        return new Change(Op.UPDATE, "student", key(from), Map.of("id", new Value.Int(to)));
    }
}
