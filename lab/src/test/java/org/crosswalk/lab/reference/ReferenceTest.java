package org.crosswalk.lab.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;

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

    /** A mapping that copies table t for each pair of letters. */
    private static String copies(String... routes) {
        return Arrays.stream(routes)
                .map(route -> "mapping %s: %c.t(k: k, v: v) -> %c.t(k: k, v: v).\n"
                        .formatted(route, route.charAt(0), route.charAt(1)))
                .collect(Collectors.joining());
    }
}
