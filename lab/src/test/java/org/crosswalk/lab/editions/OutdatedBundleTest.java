package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import java.util.List;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** North feeds south, gains a neighbour, loses its disk, and starts from a bundle that is older than that neighbour. */
class OutdatedBundleTest {
    private static final String OUT = copy("north", "south");

    private final Story story = new Story(OUT).put("north", "exam", "e0", "A");
    private final Network spare = story.network();

    @Test
    void itWaitsForTheEditionIfANeighbourHasHeardOfThat() {
        gain("ada").offline("south").put("north", "exam", "e1", "B");

        startFromTheSpare();

        assertThat(story.status("north").state()).isEqualTo("recovering");
        assertThat(story.status("north").ahead()).containsExactly("south");
        assertThat(story.status("south").behind()).containsExactly("north");
        story.catchUp("north");
        assertAllShow("ada", "e0 A, e1 B");
        assertThat(story.status("north").ahead()).isEmpty();
        assertThat(story.status("south").behind()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"ada, north", "ada, ada", "east, north", "east, east"})
    void elseItRecoversAgainWhenItMeetsTheNeighbourThatItHadMissed(String gained, String author) {
        story.offline("south");
        gain(gained).put(author, "exam", "e1", "B");

        startFromTheSpare().put("north", "exam", "e2", "C").catchUp("north").catchUp("south");

        assertAllShow(gained, "e0 A, e1 B, e2 C");
        story.delete(author, "exam", "e1").grade("north", "e0", "D");
        assertAllShow(gained, "e0 D, e2 C");
    }

    @Test
    void itGoesOnWhileThatNeighbourIsAway() {
        story.offline("south");
        gain("ada").put("north", "exam", "e1", "B").offline("ada");

        startFromTheSpare().catchUp("north").put("north", "exam", "e2", "C");
        assertThat(story.exams("south")).contains("e2 C");
        story.host("north").kill();
        story.start("north").online("ada");

        assertAllShow("ada", "e0 A, e1 B, e2 C");
    }

    @Test
    void itNeedsNoEditionThatOnlyGaveAnotherCampusALaptop() {
        story.addLaptop("ada").apply(OUT, copy("south", "ada"));

        startFromTheSpare().put("north", "exam", "e1", "B");

        assertAllShow("ada", "e0 A, e1 B");
    }

    private Story gain(String neighbour) {
        if (neighbour.equals("ada")) {
            story.addLaptop(neighbour);
        }
        return story.without("south").apply(OUT, copy("north", neighbour), copy(neighbour, "north"));
    }

    private Story startFromTheSpare() {
        story.host("north").wipe();
        story.host("north").redefine(spare);
        return story.start("north").online("south");
    }

    private void assertAllShow(String gained, String exams) {
        for (String peer : List.of("north", "south", gained)) {
            assertThat(story.exams(peer)).as(peer).isEqualTo(exams);
        }
    }
}
