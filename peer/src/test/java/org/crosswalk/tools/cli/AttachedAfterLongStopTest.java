package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The peer no longer has the steps that would tell which row is which. */
class AttachedAfterLongStopTest extends WithLikeCampuses {
    private static final String EDITS =
            "UPDATE guest SET by_north = 'late'; COMMIT; INSERT INTO visit (guest, term) VALUES ('S1', 1)";
    private static final String ALL =
            "SELECT g.name, g.by_north, remark, term FROM guest g LEFT JOIN visit ON guest = number";

    @BeforeEach
    void stopWithAnn() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");
        attach("north");
        north("UPDATE guest SET remark = 'of the first'");
        stopForLong();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT", EDITS, "DELETE FROM guest"})
    void aLaterRowWithTheSameValuesGetsNothingOfTheFirst(String waiting) throws Exception {
        south("DELETE FROM guest");
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");
        north(waiting);
        attach("north");

        assertThat(north(ALL)).isEqualTo("Ann|||");
        assertThat(north("SELECT count(*) FROM crosswalk.orphaned")).isEqualTo(waiting.equals(EDITS) ? "2" : "0");
        assertThat(north("SELECT cells ->> 'remark' FROM crosswalk.set_aside"))
                .isEqualTo(waiting.startsWith("DELETE") ? "" : "of the first");
    }

    @Test
    @ExpectedToFail("the key was never empty, so values decide")
    void aRowThatOneTransactionRetypesGetsNothingOfTheFirst() throws Exception {
        south("DELETE FROM guest; INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");
        attach("north");

        assertThat(north(ALL)).isEqualTo("Ann|||");
    }

    @Test
    void aRowWhoseDeleteIsUndoneIsTheSame() throws Exception {
        registry.ok("undo", registry.commit("south", "DELETE FROM guest"));
        south("UPDATE guest SET by_south = 'back'");

        assertThatAnnHasAll();
    }

    @Test
    void aRowThatGetsItsKeyBackIsTheSame() throws Exception {
        south("UPDATE guest SET number = 'S2'");
        south("UPDATE guest SET number = 'S1'");

        assertThatAnnHasAll();
    }

    private void assertThatAnnHasAll() throws Exception {
        north(EDITS);
        attach("north");
        assertThat(north(ALL)).isEqualTo("Ann|late|of the first|1");
    }
}
