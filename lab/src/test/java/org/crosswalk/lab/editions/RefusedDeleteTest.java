package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A delete that the campus accepts cannot be undone, so a refused transaction that has one needs another way out. */
class RefusedDeleteTest {
    private final LimitedLaptop net = new LimitedLaptop(1, true, Map.of("student", "faculty = 'Law'"));
    private final List<String> atNorth = net.all("north");
    private final List<String> onThePad = net.all("pad");

    @Test
    @ExpectedToFail("the edit that mends it is refused as well")
    void aKeyThatWasTakenIsTypedBack() {
        String refused = net.edit("pad", "set exam 1 id 2");
        assertThat(net.refused()).containsExactly(refused);
        net.edit("pad", "set exam 2 id 1");
        assertThatAllIsAsBefore();
    }

    @Test
    @ExpectedToFail("the edit that mends it is refused as well")
    void aRowThatWasDeletedBesideARefusedOneIsEnteredAgain() {
        String refused = net.edit("pad", "delete exam 1", "put exam 2 ada L1 A");
        assertThat(net.refused()).containsExactly(refused);
        net.edit("pad", "delete exam 2", "put exam 1 ada L1 B");
        assertThatAllIsAsBefore();
    }

    private void assertThatAllIsAsBefore() {
        assertThat(net.all("north")).isEqualTo(atNorth);
        assertThat(net.all("pad")).isEqualTo(onThePad);
        net.edit("pad", "set exam 1 grade A");
        assertThat(net.rows("north", "exam")).startsWith("1 ada L1 A");
        assertThat(net.refused()).isEmpty();
    }
}
