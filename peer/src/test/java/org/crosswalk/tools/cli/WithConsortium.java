package org.crosswalk.tools.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test the demo's cycle of campuses, with its scales, and with Ada as a visitor at south. */
abstract class WithConsortium extends WithRegistry {
    String enrolment;

    @Override
    Path network() {
        return Path.of("../examples/consortium");
    }

    @BeforeEach
    void prepare() {
        registry.ok("sql", "south", "INSERT INTO scale VALUES ('A', 85, 100), ('B', 65, 84), ('C', 0, 64)");
        registry.ok("sql", "west", "INSERT INTO worth VALUES ('A', 10), ('B', 8), ('C', 5)");
        registry.ok("sql", "west", "INSERT INTO recognised VALUES ('LAW1')");
        registry.ok("sql", "north", "INSERT INTO student VALUES (1, 'Ada', 'Law'), (2, 'Bo', 'Law')");
        enrolment = registry.commit("north", "INSERT INTO enrolment VALUES (1, 'south')");
    }

    /** Without the padding of its columns. */
    static String squeezed(String output) {
        return output.replaceAll(" +", " ");
    }
}
