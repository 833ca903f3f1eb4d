package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;

/** North takes an edition. The network's folder is put back from an older copy, and makes another, which south takes. */
class TwoLinesTest {
    private static final String OUT = copy("north", "south");
    private static final String HOME = copy("south", "north");
    private static final String VISITS = "mapping %1$s_visits: %1$s.exam(id: e) -> %1$s.visit(id: e).";

    @Test
    void theyExchangeNothingUntilSouthHasRecoveredOnNorthsLine() {
        Story story = new Story(OUT, HOME).put("south", "exam", "e1", "A");
        Network copy = story.network();
        Network norths = story.without("south")
                .without("west")
                .without("east")
                .without("laptop")
                .apply(OUT, HOME, VISITS.formatted("north"))
                .network();

        story.without("north")
                .inOldFolder(copy)
                .apply(OUT, HOME, VISITS.formatted("south"))
                .catchUp("south")
                .put("north", "exam", "e2", "B");

        assertThat(story.exams("south")).isEqualTo("e1 A");
        assertThat(story.status("north").ahead()).containsExactly("south");
        assertThat(story.status("south").ahead()).containsExactly("north");

        story.host("south").wipe();
        story.inOldFolder(norths)
                .apply(OUT, HOME, VISITS.formatted("north"), VISITS.formatted("south"))
                .catchUp("north")
                .catchUp("south");

        assertThat(story.exams("south")).isEqualTo("e1 A, e2 B");
        assertThat(story.status("north").ahead()).isEmpty();
    }

    @Test
    void twoLaptopsWithOneNumberAreNoticedAcrossACampusOnNeitherLine() {
        String chain = String.join(
                "\n", copy("north", "west"), copy("west", "north"), copy("west", "south"), copy("south", "west"));
        Story story = new Story(chain).without("west").without("east").without("laptop");
        Network copy = story.network();
        story.without("south")
                .addLaptop("ada")
                .apply(chain, copy("ada", "north"))
                .put("ada", "exam", "e1", "A")
                .offline("south")
                .put("ada", "exam", "e2", "B");

        story.retire("ada")
                .without("north")
                .inOldFolder(copy)
                .addLaptop("bob")
                .apply(chain, copy("bob", "south"))
                .catchUp("south")
                .online("south");

        assertThat(story.exams("west")).isEqualTo("e1 A, e2 B");
        assertThat(story.exams("south")).isEqualTo("e1 A");
        assertThat(story.status("south").ahead()).containsExactly("west");
    }
}
