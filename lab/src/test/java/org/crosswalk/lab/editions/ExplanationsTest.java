package org.crosswalk.lab.editions;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import java.util.List;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Receipt;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How complete the answers of {@code why} and of receipts are. */
class ExplanationsTest {
    @Test
    void aReceiptNamesANeighbourThatHasNotBeenSentAnythingYet() {
        Story story = new Story(copy("north", "south"), copy("north", "laptop"), copy("north", "west", "g = 'B'"))
                .offline("north")
                .put("north", "exam", "e1", "A");
        TransactionId id = TransactionId.parse(
                        grades(story, "north", "e1").getFirst().transaction())
                .orElseThrow();

        var search = story.host("north").engine().receipt(id, List.of(id));
        while (search.advance()) {}

        assertThat(search.result().map(Receipt::recipients).orElseThrow()).containsOnlyKeys("south", "laptop");
    }

    @Test
    @ExpectedToFail(value = "a route is a set of places, which has no order", withExceptions = AssertionError.class)
    void eachMappingOfARouteIsOneThatItsValueHasTaken() {
        String first = "e = 'e1'";
        String second = "e = 'e2'";
        Story story = new Story(
                        copy("north", "south", first),
                        copy("south", "east", first),
                        copy("east", "west", first),
                        copy("north", "east", second),
                        copy("east", "south", second),
                        copy("south", "west", second),
                        copy("west", "laptop"))
                .put("north", "exam", "e1", "A")
                .put("north", "exam", "e2", "A");

        assertThat(grades(story, "laptop", "e1").getFirst().route()).startsWith("north_south");
        assertThat(grades(story, "laptop", "e2").getFirst().route()).startsWith("north_east");
    }

    private static List<Explanation.Source> grades(Story story, String peer, String exam) {
        return story.host(peer)
                .engine()
                .why(requireNonNull(story.network().peer(peer).tables().get("exam")), List.of(new Value.Text(exam)))
                .cells()
                .getFirst()
                .sources();
    }
}
