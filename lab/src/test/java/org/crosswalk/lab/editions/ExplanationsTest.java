package org.crosswalk.lab.editions;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Loss;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Receipt;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** How complete the answers of {@code why} and of receipts are. */
class ExplanationsTest {
    @Test
    void aReceiptNamesANeighbourThatHasNotBeenSentAnythingYet() {
        Story story = new Story(copy("north", "south"), copy("north", "laptop"), copy("north", "west", "g = 'B'"))
                .offline("north")
                .put("north", "exam", "e1", "A");

        assertThat(receipt(
                                story,
                                "north",
                                grades(story, "north", "e1").getFirst().transaction())
                        .recipients())
                .containsOnlyKeys("south", "laptop");
    }

    @Test
    void aReceiptSaysThatANullHasLostToACorrection() {
        Story story = new Story(copy("north", "south"), copy("north", "west"))
                .put("north", "exam", "e1", "B")
                .grade("south", "e1", "A");
        Edit clearing = new Edit.Update(exams(story, "north"), List.of(new Value.Text("e1")), Map.of(1, Value.NULL));

        String cleared = ((Outcome.Committed) story.cluster().commit("north", null, List.of(clearing))).transaction();

        assertThat(story.settle().exams("south")).isEqualTo("e1 A");
        assertThat(receipt(story, "south", cleared).loss())
                .extracting(Loss::message)
                .asString()
                .contains("grade = NULL of " + cleared, "south:");
        assertThat(receipt(story, "west", cleared).loss()).isNull();
    }

    @Test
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

        for (String exam : List.of("e1", "e2")) {
            assertThat(grades(story, "laptop", exam).getFirst().route()).containsExactly("west_laptop");
        }
        assertThat(grades(story, "west", "e1").getFirst().route())
                .containsExactly("north_south", "south_east", "east_west");
        assertThat(grades(story, "west", "e2").getFirst().route())
                .containsExactly("north_east", "east_south", "south_west");
    }

    private static Receipt receipt(Story story, String peer, String transaction) {
        TransactionId id = TransactionId.parse(transaction).orElseThrow();
        var search = story.host(peer).engine().receipt(id, List.of(id));
        while (search.advance()) {}
        return search.result().orElseThrow();
    }

    private static Table exams(Story story, String peer) {
        return requireNonNull(story.network().peer(peer).tables().get("exam"));
    }

    private static List<Explanation.Source> grades(Story story, String peer, String exam) {
        return story.host(peer)
                .engine()
                .why(exams(story, peer), List.of(new Value.Text(exam)))
                .cells()
                .getFirst()
                .sources();
    }
}
