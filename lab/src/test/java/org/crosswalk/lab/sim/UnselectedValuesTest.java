package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Wiretap.FACULTY;
import static org.crosswalk.lab.sim.Wiretap.LAPTOP;
import static org.crosswalk.lab.sim.Wiretap.LAW;
import static org.crosswalk.lab.sim.Wiretap.NOTE;
import static org.crosswalk.lab.sim.Wiretap.VISITORS;

import java.util.List;
import java.util.Set;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A target is sent only what its mapping selects. */
class UnselectedValuesTest {
    private static final String WEST_IN_A_MESH =
            VISITORS + "mapping on: west.student(id: s, note: n) -> south.student(id: s, note: n).\n";

    @ParameterizedTest
    @ValueSource(strings = {"north", "office"})
    void aNewMappingSendsNothingOfThePast(String origin) {
        Wiretap net = withAPast(origin, "", LAW + LAPTOP);
        net.define(LAW + LAPTOP);
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
        assertThat(net.sentTo("laptop")).containsExactly("<<present>>");
    }

    @Test
    void norAfterEitherEndHasLostItsDisk() {
        Wiretap net = withAPast("office", "", LAW);
        net.define(LAW);
        List.of("south", "north", "south", "office").forEach(net::loseDisk);
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
        assertThat(notesAt("south", net)).containsExactly("<<present>>");
    }

    @Test
    void norWhenItIsRenamedOrItsColumnsChange() {
        Wiretap net = withAPast("office", "", LAW);
        net.define(LAW);
        net.define(LAW.replace("law:", "jurists:"));
        net.define(LAW.replace("law:", "jurists:").replace("note: n).", "note: n, faculty: 'Law')."));
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @Test
    void norWhenAMappingFurtherUpIsReplaced() {
        String first =
                "mapping up: west.student(id: s, note: n, faculty: f) -> north.student(id: s, note: n, faculty: f).\n";
        Wiretap net = withAPast("west", first, first + LAW);
        net.define(first + LAW);
        net.define(first.replace("up:", "again:") + LAW);
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @Test
    void norWhenAFilterIsWidened() {
        Wiretap net = withAPast("north", LAW.replace("'Law'", "'Arts'"), LAW);
        net.define(LAW);
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @Test
    void norOfTheTimeInWhichAMappingWasRemoved() {
        Wiretap net = new Wiretap(LAW);
        net.define("");
        makeAPast("north", net);

        net.define(LAW);

        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @Test
    void norWhenAFilterTakesThePlaceOfAJoin() {
        Wiretap net = withAPast("north", VISITORS.replace("west", "south"), LAW);

        net.define(LAW);

        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @Test
    void norFormerValuesOfAColumnThatComesWithANarrowerFilter() {
        Wiretap net = withAPast("north", "mapping law: north.student(id: s) -> south.student(id: s).", LAW);

        net.define(LAW);

        assertThat(net.sentTo("south")).containsExactly("<<corrected>>", "<<deleted>>", "<<moved>>", "<<present>>");
    }

    @Test
    void norWhenOneMappingTakesThePlaceOfTwo() {
        Wiretap net = withAPast("north", LAW.replace("'Law'", "'Arts'") + VISITORS.replace("west", "south"), LAW);

        net.define(LAW);

        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @Test
    void editsOutlastAFilterThatIsChangedByMistake() {
        Wiretap net = new Wiretap(LAW);
        net.insert("north", "student", "ada", "first", "Law");
        net.insert("north", "student", "bo", "hidden", "Law");
        net.commit("south", net.update("south", "ada", NOTE, "corrected"), net.delete("south", "student", "bo"));

        net.define(LAW.replace("'Law'", "'Arts'"));
        net.define(LAW);

        assertThat(notesAt("south", net)).containsExactly("corrected");
    }

    @Test
    void norWhatWasDeletedWhileACampusIsAway() {
        Wiretap net = new Wiretap("", LAW, 1);
        net.insert("north", "student", "ada", "<<deleted>>", "Law");
        net.insert("north", "student", "bo", "<<present>>", "Law");
        net.setOffline("office", true);
        net.commit("north", net.delete("north", "student", "ada"));
        net.define(LAW);
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @Test
    void anAbsentLaptopDoesNotHaveThatEffect() {
        Wiretap net = new Wiretap(LAPTOP, LAPTOP + LAW, 1);
        net.insert("north", "student", "ada", "<<deleted>>", "Law");
        net.insert("north", "student", "bo", "<<present>>", "Law");
        net.setOffline("laptop", true);
        net.commit("north", net.delete("north", "student", "ada"));
        net.define(LAPTOP + LAW);
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @Test
    void aDeleteFromBeforeTheMappingIsHeldForAnOwnRow() {
        Wiretap net = new Wiretap("", LAW, 1);
        net.insert("office", "student", "ada", "gone", "Law");
        net.setOffline("office", true);
        net.commit("office", net.delete("office", "student", "ada"));
        net.define(LAW);
        net.insert("south", "card", "ada");

        net.setOffline("office", false);
        assertThat(notesAt("south", net)).hasSize(1);
        assertThat(net.host("south").engine().held(null, 10)).map(Hold::reason).containsExactly("foreign_key");
        assertThat(net.host("south").tables().rows("card")).hasSize(1);

        net.loseDisk("south");
        assertThat(notesAt("south", net)).hasSize(1);
        assertThat(net.host("south").tables().rows("card")).hasSize(1);

        net.commit("south", net.delete("south", "card", "ada"));
        assertThat(notesAt("south", net)).isEmpty();
        assertThat(net.host("south").engine().held(null, 10)).isEmpty();
    }

    @Test
    void aRowWhoseDeleteIsHeldOutlastsChangesAndLostDisks() {
        Wiretap net = new Wiretap("", LAW, 1);
        net.insert("office", "student", "ada", "<<kept>>", "Law");
        net.define(LAW);
        net.insert("south", "card", "ada");
        net.commit("office", net.delete("office", "student", "ada"));

        for (Runnable event : List.<Runnable>of(
                () -> net.loseDisk("north"),
                () -> net.define(LAW.replace("law:", "jurists:")),
                () -> net.loseDisk("south"))) {
            event.run();
            assertThat(notesAt("south", net)).containsExactly("<<kept>>");
            assertThat(net.host("south").tables().rows("card")).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "office"})
    void aValueThatIsEnteredAsItsRowLeavesTheFilterStays(String editor) {
        Wiretap net = new Wiretap(LAW);
        net.insert("north", "student", "ada", "<<public>>", "Law");
        net.commit(
                editor, net.update(editor, "ada", FACULTY, "Medicine"), net.update(editor, "ada", NOTE, "<<private>>"));
        net.loseDisk("south");
        net.loseDisk("north");
        assertThat(net.sentTo("south")).containsExactly("<<public>>");
    }

    @Test
    void soDoesTheKeyOfARowThatOnlyPassesThroughALaptopsFilter() {
        Wiretap net = new Wiretap(LAPTOP.replace("f = 'Law'", "f = 'Law', n = 'open'"));
        net.insert("north", "student", "<<key>>", "closed", "Law");
        net.commit(
                "office",
                net.update("office", "<<key>>", FACULTY, "Medicine"),
                net.update("office", "<<key>>", NOTE, "open"));
        assertThat(net.sentTo("laptop")).isEmpty();
    }

    @Test
    void itComesIfALateTransactionShowsThatTheRowNeverLeft() {
        Wiretap net = new Wiretap(LAW + LAPTOP);
        net.insert("north", "student", "ada", "first", "Law");
        net.setOffline("laptop", true);
        net.commit(
                "office",
                net.update("office", "ada", FACULTY, "Medicine"),
                net.update("office", "ada", NOTE, "second"));
        net.commit("laptop", net.update("laptop", "ada", FACULTY, "Law"));
        net.setOffline("laptop", false);
        assertThat(notesAt("south", net)).containsExactly("second");
    }

    @ParameterizedTest
    @CsvSource({"north, north", "north, office", "office, north", "office, office"})
    void aDeletedRowStaysWhenAJoinOpens(String origin, String editor) {
        assertThat(joinOpensOnADeletedRow(VISITORS, origin, editor)).containsExactly("<<public>>");
    }

    @Test
    void alsoAtItsOriginIfTheTargetPassesRowsOn() {
        assertThat(joinOpensOnADeletedRow(WEST_IN_A_MESH, "north", "office")).containsExactly("<<public>>");
    }

    @Test
    void alsoAtARelayThen() {
        assertThat(joinOpensOnADeletedRow(WEST_IN_A_MESH, "office", "north")).containsExactly("<<public>>");
    }

    @Test
    void aRowThatIsHiddenHereStaysWhenAJoinOpens() {
        Wiretap net = new Wiretap(VISITORS);
        net.insert("office", "student", "<<key>>", "<<private>>", "Law");
        net.commit("north", net.delete("north", "student", "<<key>>"));
        net.insert("north", "visit", "<<key>>");
        assertThat(net.sentTo("west")).isEmpty();
    }

    @Test
    void aLateCorrectionStaysIfItsRowWasDeletedOutsideTheFilter() {
        Wiretap net = new Wiretap(LAPTOP);
        net.insert("north", "student", "<<key>>", "first", "Medicine");
        net.setOffline("office", true);
        net.commit("north", net.delete("north", "student", "<<key>>"));
        net.commit("office", net.update("office", "<<key>>", FACULTY, "Law"));
        net.commit("office", net.update("office", "<<key>>", NOTE, "<<private>>"));
        net.setOffline("office", false);
        assertThat(net.sentTo("laptop")).isEmpty();
    }

    @Test
    void aReplacedValueStaysWhenAFilterOpens() {
        assertThat(filterOpensOnAValueReplacedAt("north")).containsExactly("<<public>>");
    }

    @Test
    void alsoIfAnotherPeerHadReplacedIt() {
        assertThat(filterOpensOnAValueReplacedAt("office")).containsExactly("<<public>>");
    }

    private static Wiretap withAPast(String origin, String mappings, String later) {
        return makeAPast(origin, new Wiretap(mappings, later, 1));
    }

    private static Wiretap makeAPast(String origin, Wiretap net) {
        net.insert(origin, "student", "<<deleted>>", "<<a>>", "Law");
        net.insert(origin, "student", "<<corrected>>", "<<b>>", "Law");
        net.insert(origin, "student", "<<moved>>", "<<c>>", "Law");
        net.insert(origin, "student", "ada", "<<former>>", "Law");
        net.commit("north", net.update("north", "<<corrected>>", NOTE, "<<d>>"));
        net.commit("north", net.update("north", "<<moved>>", FACULTY, "Medicine"));
        net.commit(
                origin,
                net.delete(origin, "student", "<<deleted>>"),
                net.delete(origin, "student", "<<corrected>>"),
                net.update(origin, "ada", NOTE, "<<present>>"));
        return net;
    }

    private static Set<String> joinOpensOnADeletedRow(String mappings, String origin, String editor) {
        Wiretap net = new Wiretap(mappings);
        net.insert(origin, "student", "<<key>>", "<<first>>", "Law");
        net.insert(origin, "student", "bo", "<<public>>", "Law");
        net.commit(editor, net.update(editor, "<<key>>", NOTE, "<<private>>"));
        net.commit(origin, net.delete(origin, "student", "<<key>>"));
        net.insert("north", "visit", "<<key>>");
        net.insert("north", "visit", "bo");
        return net.sentTo("west");
    }

    private static Set<String> filterOpensOnAValueReplacedAt(String editor) {
        Wiretap net = new Wiretap(LAW);
        net.insert("north", "student", "ada", "<<private>>", "Medicine");
        net.commit(editor, net.update(editor, "ada", NOTE, "<<public>>"));
        net.commit("north", net.update("north", "ada", FACULTY, "Law"));
        return net.sentTo("south");
    }

    private static List<String> notesAt(String peer, Wiretap net) {
        return net.host(peer).tables().rows("student").values().stream()
                .map(row -> ((Value.Text) row.get(NOTE)).value())
                .toList();
    }
}
