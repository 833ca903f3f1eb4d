package org.crosswalk.tools.cli;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host's database commits a swap of numbers that its peer refuses, since three campuses have the table. */
class AttachedSwapsTest extends WithLikeCampuses {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/attached-swaps");
    }

    @ParameterizedTest
    @ValueSource(strings = {"student", "guest"})
    void theHoldLiftsWhenTheSwapIsTakenBackAndThreeCommitsMakeIt(String table) throws Exception {
        String numbers = "SELECT number, name FROM " + table + " ORDER BY 1";
        String renumber = "UPDATE " + table + " SET number = '%s' WHERE number = '%s';";
        String[] swap = {renumber.formatted("X", "S1"), renumber.formatted("S1", "S2"), renumber.formatted("S2", "X")};
        north("CREATE SEQUENCE ids; ALTER TABLE student ALTER id SET DEFAULT nextval('ids')");
        attach("north");
        south("INSERT INTO student VALUES (1, 'S1', 'Ada'), (2, 'S2', 'Bob');"
                + " INSERT INTO guest VALUES ('S1', 'Ada'), ('S2', 'Bob')");
        awaitAtBoth(numbers, "S1|Ada", "S2|Bob");

        north(String.join("", swap));
        awaitHeld(1);
        north(String.join("", swap));
        awaitHeld(0);
        awaitAtBoth(numbers, "S1|Ada", "S2|Bob");

        for (String update : swap) {
            north(update);
        }
        awaitAtBoth(numbers, "S1|Bob", "S2|Ada");
        awaitHeld(0);
    }
}
