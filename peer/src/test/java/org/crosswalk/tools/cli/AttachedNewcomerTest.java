package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** North accepts south's deletes. While it is offline, south deletes Ann and then gives her number to Bob. */
class AttachedNewcomerTest extends WithTwoDatabases {
    private static final String GUESTS = "SELECT id, name, remark, amount FROM guest LEFT JOIN invoice ON guest = id";

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/attached-accepting");
    }

    @BeforeEach
    void enterAnn() throws Exception {
        sql("north", "CREATE TABLE invoice (guest integer REFERENCES guest ON DELETE CASCADE, amount integer)");
        attach("north");
        registry.commit("south", "INSERT INTO guest VALUES (1, 'S1', 'Ann')");
        awaitRows("north", GUESTS, "1|Ann||");
        sql("north", "UPDATE guest SET remark = 'of Ann'");
        registry.ok("wait");
    }

    @Test
    void heGetsNeitherHerIdNorHerUnsharedColumns() throws Exception {
        passHerNumberOn();

        awaitRows("north", GUESTS, "2|Bob||");
    }

    @Test
    void heWaitsWhileSheHasAnUnsharedChild() throws Exception {
        sql("north", "INSERT INTO invoice VALUES (1, 100)");
        passHerNumberOn();

        awaitRows("north", "SELECT count(*) > 0 FROM crosswalk.held", "t");
        assertThat(sql("north", GUESTS)).isEqualTo("1|Ann|of Ann|100");
        sql("north", "DELETE FROM invoice");
        awaitRows("north", GUESTS, "2|Bob||");
    }

    private void passHerNumberOn() {
        registry.ok("offline", "north");
        registry.commit("south", "DELETE FROM guest");
        registry.commit("south", "INSERT INTO guest VALUES (2, 'S1', 'Bob')");
        registry.ok("online", "north");
    }
}
