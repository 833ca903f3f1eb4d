package org.crosswalk.lab.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.plan.Rule;
import org.junit.jupiter.api.Test;

/** The reference is the simulator's judge, so it is held here to the promises, on cases small enough to work out by eye. */
class ReferenceTest {
    private static final String T = "CREATE TABLE t (k INT PRIMARY KEY, v INT);";
    private static final String U = "CREATE TABLE u (k INT PRIMARY KEY, v INT);";
    private static final String SMALL = "CREATE TABLE t (k INT PRIMARY KEY, v INT CHECK (v < 10));";
    private static final String CHILD = "CREATE TABLE u (k INT PRIMARY KEY, v INT REFERENCES t);";

    @Test
    void aDeleteGoesRoundACycle() {
        Logs logs = new Logs(T, copies("ab", "bc", "cb", "ca"));
        assertEquals("(1, 5)", logs.at("a").insert("t", 1, 5).rows("c", "t"));
        logs.at("a").delete("t", 1, 1);
        assertEquals("", logs.rows("a", "t") + logs.rows("b", "t") + logs.rows("c", "t"));
    }

    @Test
    void aRoundedEchoDoesNotReplaceItsOriginal() {
        Logs logs = new Logs(
                T,
                "mapping m: a.t(k: k, v: v) -> b.t(k: k, v: v / 10). mapping n: b.t(k: k, v: v) -> a.t(k: k, v: v * 10).");
        assertEquals("(1, 87)", logs.at("a").insert("t", 1, 87).rows("a", "t"));
        assertEquals("(1, 8)", logs.rows("b", "t"));
        assertEquals("(1, 90)", logs.at("b").update("t", 1, 9, 1).rows("a", "t"));
    }

    @Test
    void rankBeatsTimeAndTheLoserShowsWhenTheWinnerGoes() {
        Logs logs = new Logs(T, copies("ba", "ca"), "rank.b = 1");
        assertEquals(
                "(1, 5)",
                logs.at("b").insert("t", 1, 5).at("c").insert("t", 1, 6).rows("a", "t"));
        assertEquals("(1, 6)", logs.at("b").delete("t", 1, 1).clear("t", 1, 1).rows("a", "t"));
    }

    @Test
    void anOriginDropsItsRowOnlyForAPeerThatItLists() {
        Logs logs = new Logs(T, copies("ab", "ba", "ac", "ca"), "accept_deletes = ['c']");
        assertEquals(
                "(1, 5)",
                logs.at("a").insert("t", 1, 5).at("b").delete("t", 1, 1).rows("a", "t"));
        assertEquals("", logs.rows("b", "t"));
        assertEquals("", logs.at("c").delete("t", 1, 1).rows("a", "t"));
    }

    @Test
    void aValueThatLosesOnlyToADistrustedOneStillTravels() {
        Logs logs = new Logs(T, copies("cb", "ba"), "distrust = ['c']");
        logs.at("b").insert("t", 1, 5).at("c").insert("t", 1, 6);
        assertEquals("(1, 6)", logs.rows("b", "t"));
        assertEquals("(1, 5)", logs.rows("a", "t"));
    }

    @Test
    void aJoinedRowLastsWhileOneMatchDoes() {
        Logs logs = new Logs(T + U, "mapping m: a.t(k: k, v: v), a.u(v: k) -> b.t(k: k, v: v).");
        assertEquals("", logs.at("a").insert("t", 1, 5).rows("b", "t"));
        logs.at("a").insert("u", 1, 1).at("a").insert("u", 2, 1);
        assertEquals("(1, 5)", logs.at("a").delete("u", 1, 2).rows("b", "t"));
        assertEquals("", logs.at("a").delete("u", 2, 3).rows("b", "t"));
    }

    @Test
    void aCycleThatCountsIsStopped() {
        Logs logs =
                new Logs(T, "mapping m: a.t(k: k), k < 50 -> a.t(k: k + 1). mapping n: b.t(k: k) -> b.t(k: k + 1).");
        assertEquals(50, logs.at("a").insert("t", 1).rows("a", "t").split("\\) ").length);
        assertEquals(
                1 + Rule.MAX_DEPTH, logs.at("b").insert("t", 1).rows("b", "t").split("\\) ").length);
    }

    @Test
    void aRealIdTakesAPlaceholdersPlaceAndGivesItBack() {
        String courses = "CREATE TABLE t (k INT PRIMARY KEY, v INT UNIQUE);" + CHILD;
        Logs logs = new Logs(List.of(T + U, courses, T + U), """
                mapping m: a.u(k: k, v: code) -> b.t(k: id, v: code), b.u(k: k, v: id).
                mapping n: b.u(k: k, v: v) -> c.u(k: k, v: v).""");
        assertEquals("(?, 70)", logs.at("a").insert("u", 1, 70).rows("b", "t"));
        assertEquals("(7, 70)", logs.at("b").insert("t", 7, 70).rows("b", "t"));
        assertEquals("(1, 7)", logs.rows("c", "u"));
        assertEquals("(1, ?)", logs.at("b").delete("t", 7, 2).rows("c", "u"));
    }

    @Test
    void aHoldTakesAllOfATransactionAndLiftsWithTheCorrection() {
        Logs logs = new Logs(List.of(T, SMALL, T), copies("ab", "bc"));
        logs.at("a").insert("t", 1, 5).at("a").update("t", 1, 6, 1).insert("t", 2, 50);
        assertEquals("(1, 5)", logs.rows("b", "t"));
        assertEquals(Set.of("a:2"), logs.held("b"));
        assertEquals("(1, 6) (2, 50)", logs.rows("c", "t"));
        assertEquals("(1, 6) (2, 9)", logs.at("a").update("t", 2, 9, 2).rows("b", "t"));
        assertEquals(Set.of(), logs.held("b"));
    }

    @Test
    void anEditOfAHeldRowWaitsAndOthersDoNotUnlessTheOrderIsStrict() {
        Logs logs = new Logs(List.of(T, SMALL, SMALL), copies("ab", "ac"), "", "", "strict_order = ['a']");
        logs.at("a")
                .insert("t", 1, 50)
                .insert("t", 2, 1)
                .at("a")
                .update("t", 2, 2, 1)
                .at("a")
                .insert("t", 3, 3);
        assertEquals(Set.of("a:1", "a:2"), logs.held("b"));
        assertEquals("(3, 3)", logs.rows("b", "t"));
        assertEquals(Set.of("a:1", "a:2", "a:3"), logs.held("c"));
    }

    @Test
    void aRemoteDeleteOfAParentIsHeld() {
        Logs logs = new Logs(T + CHILD, copies("ab"));
        logs.at("a").insert("t", 1, 5).at("a").delete("t", 1, 1).at("b").insert("u", 1, 1);
        assertEquals(Set.of("a:2"), logs.held("b"));
        assertEquals("(1, 5)", logs.rows("b", "t"));
    }

    @Test
    void trustDecidesWhoKeepsAUniqueValue() {
        Logs logs = new Logs("CREATE TABLE t (k INT PRIMARY KEY, v INT UNIQUE);", copies("ba", "ca"), "rank.c = 1");
        assertEquals(
                "(2, 5)",
                logs.at("b").insert("t", 1, 5).at("c").insert("t", 2, 5).rows("a", "t"));
        assertEquals(Set.of("b:1"), logs.held("a"));
    }

    @Test
    void whatCannotBeComputedIsHeld() {
        Logs logs = new Logs(
                T, "mapping m: a.t(k: k, v: v) -> b.t(k: k, v: 6 / v). mapping n: a.t(k: k, v: v) -> c.t(k: v).");
        logs.at("a").insert("t", 1, 0).at("a").insert("t", 2).at("a").insert("t", 3, 3);
        assertEquals(Set.of("a:1"), logs.held("b"));
        assertEquals("(2, NULL) (3, 2)", logs.rows("b", "t"));
        assertEquals(Set.of("a:2"), logs.held("c"));
    }

    @Test
    void aCorrectionReplacesTheOldValueInAFilterUntilItIsUndone() {
        Logs logs = new Logs(T, copies("ab", "ba") + "mapping f: a.t(k: k, v: v), v > 4 -> c.t(k: k, v: v).");
        assertEquals("(1, 5)", logs.at("a").insert("t", 1, 5).rows("c", "t"));
        assertEquals("", logs.at("b").update("t", 1, 3, 1).rows("c", "t"));
        assertEquals("(1, 5)", logs.at("b").undo(2).rows("c", "t"));
        assertEquals("(1, 5)", logs.rows("b", "t"));
    }

    @Test
    void aPatchNeitherKeepsItsRowAliveNorShowsInALaterOne() {
        Logs logs = new Logs(T, copies("ab", "bc"), "", "rank.b = 1", "rank.b = 1");
        assertEquals(
                "(1, 6)",
                logs.at("a").insert("t", 1, 5).at("b").update("t", 1, 6, 1).rows("c", "t"));
        assertEquals("", logs.at("a").delete("t", 1, 1).clear("t", 1, 1).rows("b", "t"));
        assertEquals("(1, 7)", logs.at("a").insert("t", 1, 7).rows("b", "t"));
        assertEquals("(1, 7)", logs.rows("c", "t"));
    }

    @Test
    void aValueThatTakesAwayItsOwnSupportEndsUpShowing() {
        Logs logs = new Logs(T + U, "mapping m: a.t(k: k, v: 1), a.u(k: k, v: v) -> a.t(k: k, v: v).");
        logs.at("a").insert("t", 1, 1).at("a").insert("u", 1, 2);
        assertEquals("(1, 2)", logs.rows("a", "t"));
        assertEquals("(1, 1)", logs.at("a").delete("u", 1, 2).rows("a", "t"));
    }

    @Test
    void anAcceptedDeleteTakesTheRowsEarlierValuesForGood() {
        Logs logs = new Logs(T, copies("ab", "ba", "ac"), "accept_deletes = ['b']");
        logs.at("a").insert("t", 1, 5).at("a").update("t", 1, 6, 1);
        assertEquals("", logs.at("b").delete("t", 1, 1).rows("c", "t"));
        assertEquals("", logs.rows("a", "t"));
        assertEquals("(1, NULL)", logs.at("a").insert("t", 1).rows("c", "t"));
    }

    /** A peer logs such an undo only while the grant is withdrawn. */
    @Test
    void aDeleteThatWasUndoneErasesNothingUnderAGrant() {
        Logs logs = new Logs(T, copies("ab", "ba", "ac"), "accept_deletes = ['b']");
        logs.at("a").insert("t", 1, 5).at("a").update("t", 1, 6, 1).at("b").delete("t", 1, 1);
        assertEquals("(1, 6)", logs.at("b").undo(3).rows("a", "t"));
    }

    @Test
    void aRestatedValueKeepsTheSourceOfItsRun() {
        Logs logs = new Logs(
                List.of(T + "CREATE TABLE u (k INT PRIMARY KEY, t INT, v INT);", T, T),
                "mapping m: a.u(t: t, v: v) -> b.t(k: t, v: v)." + copies("cb"));
        logs.at("a").insert("u", 1, 7, 5).at("c").insert("t", 7, 6);
        assertEquals("(7, 6)", logs.at("a").insertSince(1, "u", 2, 7, 5).rows("b", "t"));
        assertEquals("(7, 5)", logs.at("a").insert("u", 3, 7, 5).rows("b", "t"));
    }

    @Test
    void aValueInOneCellOfALinkedPlaceholderFillsTheOthers() {
        Logs logs = new Logs(
                T + U,
                "mapping m: a.t(k: k) -> b.t(k: k, v: x), b.u(k: k, v: x). mapping n: b.u(k: k, v: v) -> c.u(k: k, v: v).");
        assertEquals("(1, ?)", logs.at("a").insert("t", 1).rows("c", "u"));
        assertEquals("(1, 4)", logs.at("b").fill("t", 1, 4, 1).rows("c", "u"));
        assertEquals("(1, ?)", logs.at("b").undo(2).rows("c", "u"));
    }

    @Test
    void anIdThatIsNamedByAnotherFollowsIt() {
        String ids = """
                CREATE TABLE t (k INT PRIMARY KEY, v INT NOT NULL UNIQUE);
                CREATE TABLE u (k INT PRIMARY KEY, v INT NOT NULL UNIQUE REFERENCES t);
                CREATE TABLE w (k INT PRIMARY KEY, v INT REFERENCES u);""";
        Logs logs = new Logs(
                List.of(T, ids, T), "mapping m: a.t(k: k, v: v) -> b.t(k: x, v: v), b.u(k: y, v: x), b.w(k: k, v: y).");
        logs.at("a").insert("t", 1, 70).at("b").insert("t", 7, 70);
        assertEquals("(?, 7)", logs.rows("b", "u"));
        assertEquals("(1, 8)", logs.at("b").insert("u", 8, 7).rows("b", "w"));
        assertEquals("(8, 7)", logs.rows("b", "u"));
        assertEquals("(1, ?)", logs.at("b").delete("u", 8, 3).rows("b", "w"));
        assertEquals(Set.of(), logs.held("b"));
    }

    @Test
    void anOldValueThatLingersMovesWithItsRow() {
        String ids = "CREATE TABLE t (k INT PRIMARY KEY, v INT NOT NULL UNIQUE);"
                + "CREATE TABLE u (k INT PRIMARY KEY REFERENCES t, v INT CHECK (v < 10));";
        Logs logs = new Logs(List.of(T, ids, T), "mapping m: a.t(k: k, v: v) -> b.t(k: x, v: k), b.u(k: x, v: v).");
        logs.at("a").insert("t", 1, 5).at("a").update("t", 1, 50, 1);
        assertEquals("(7, 5)", logs.at("b").insert("t", 7, 1).rows("b", "u"));
        assertEquals(Set.of("a:2"), logs.held("b"));
    }

    @Test
    void whatWouldMoveAHeldUpdateAndLoseTheOldValueIsHeldWithIt() {
        Logs logs =
                new Logs(List.of(T + U, SMALL, T), "mapping m: a.t(k: k, v: v), a.u(k: k, v: to) -> b.t(k: to, v: v).");
        logs.at("a").insert("t", 1, 5).insert("u", 1, 7).at("a").update("t", 1, 50, 1);
        assertEquals("(7, 5)", logs.at("a").update("u", 1, 8, 1).rows("b", "t"));
        assertEquals(Set.of("a:2", "a:3"), logs.held("b"));
    }

    @Test
    void aSharedParentIsLentWhileTheTransactionThatBroughtItIsHeld() {
        String exams = "CREATE TABLE u (k INT PRIMARY KEY CHECK (k < 10), v INT REFERENCES t);";
        Logs logs = new Logs(List.of(U, T + exams, T), "mapping m: a.u(k: k, v: v) -> b.t(k: v), b.u(k: k, v: v).");
        logs.at("a").insert("u", 50, 7).at("a").insertSince(1, "u", 1, 7);
        assertEquals(Set.of("a:1"), logs.held("b"));
        assertEquals("(1, 7)", logs.rows("b", "u"));
        assertEquals("(7, NULL)", logs.rows("b", "t"));
    }

    @Test
    void aChaseThatIsTooLargeIsGivenUp() {
        Logs logs = new Logs(T, "mapping m: a.t(k: k), a.t(k: j), a.t(k: i) -> b.t(k: k, v: i + j).");
        logs.at("a");
        for (int key = 0; key < 100; key++) {
            logs.insert("t", key);
        }
        assertThrows(TooLargeException.class, () -> logs.rows("b", "t"));
    }

    /** A mapping that copies table t for each pair of letters. */
    private static String copies(String... routes) {
        return Arrays.stream(routes)
                .map(route -> "mapping %s: %c.t(k: k, v: v) -> %c.t(k: k, v: v).\n"
                        .formatted(route, route.charAt(0), route.charAt(1)))
                .collect(Collectors.joining());
    }
}
