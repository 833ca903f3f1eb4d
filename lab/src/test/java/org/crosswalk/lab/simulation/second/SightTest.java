package org.crosswalk.lab.simulation.second;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.crosswalk.completion.Gap;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.lab.simulation.check.Scene;
import org.crosswalk.lab.simulation.check.Violation;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Step;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Gives the checkers sights of west, right and wrong. North's rows above 0 go there, and those from 10 on break a CHECK. */
class SightTest {
    private final Network network = NetworkReader.read(Map.of(
            "peers/north/peer.toml", "api = 'north:7001'\nlink = 'north:8001'",
            "peers/west/peer.toml", "api = 'west:7001'\nlink = 'west:8001'",
            "peers/north/schema.sql", "CREATE TABLE t (k INT PRIMARY KEY);",
            "peers/west/schema.sql", "CREATE TABLE t (k INT PRIMARY KEY CHECK (k < 10));",
            "mappings/all.map", "mapping m: north.t(k: k), k > 0 -> west.t(k: k)."));
    private final Table table = network.peer("west").tables().get("t");
    private final ReferenceScene scene =
            new ReferenceScene(new Scene(network, new Cluster(network, 1, Timing.USUAL, new Observer() {})));
    private final Tables tables = new Tables(network.peer("west"));
    private final List<Hold> holds = new ArrayList<>();
    private final List<Transaction> shown = new ArrayList<>();
    private final List<Transaction> doubtful = new ArrayList<>();
    private final List<Transaction> pending = new ArrayList<>();
    private final Set<Stamp> shownBefore = new HashSet<>();
    private final List<Gap> gaps = new ArrayList<>();
    private @Nullable Sight previous;

    @Test
    void halfATransactionIsWrongUnlessItsOwnPartsAreOnTheirWay() {
        shown.add(insert(1, 1, 2));
        shown.add(insert(2, 3));
        show(1);
        assertThat(objections()).containsExactly("ReadsAreExact");
        gaps.add(gap(2, "north"));
        assertThat(objections()).containsExactly("ReadsKeepToTheLimit");
        show(3);
        gaps.set(0, gap(1, "east"));
        assertThat(objections()).containsExactly("ReadsKeepToTheLimit");
        gaps.add(gap(1, "north"));
        assertThat(objections()).isEmpty();
        gaps.clear();
        show(2);
        assertThat(objections()).isEmpty();
    }

    @Test
    void aGapExplainsNoRowThatItWillNotBring() {
        shown.add(insert(1, 1));
        gaps.add(gap(1, "north"));
        show(2);
        assertThat(objections()).containsExactly("ReadsKeepToTheLimit");
    }

    @Test
    void whatHasComeOfAGapStays() {
        shown.add(insert(1, 1));
        gaps.add(gap(1, "north"));
        assertThat(objections()).isEmpty();
        Tables withRow = tables.copy();
        withRow.apply(List.of(row(1)));
        previous = new Sight(withRow, holds, shown, doubtful, pending, shownBefore, gaps, false, null);
        assertThat(objections()).containsExactly("ReadsKeepToTheLimit");
    }

    @Test
    void aRowOfATransactionThatHasNotHadItsTurnIsWrong() {
        pending.add(insert(1, 1));
        assertThat(objections()).isEmpty();
        show(1);
        assertThat(objections()).containsExactly("ReadsAreExact");
    }

    @Test
    void aBrokenConstraintMustBeListedAsSuch() {
        shown.add(insert(1, 1, 10));
        hold(1, "waiting_for_peer");
        assertThat(objections()).containsExactly("ReadsAreExact");
        holds.clear();
        hold(1, "check");
        assertThat(objections()).isEmpty();
    }

    @Test
    void anEarlierTransactionIsPassedOnlyIfItIsListedOrChangesNothing() {
        pending.add(insert(1, 0));
        shown.add(insert(3, 3));
        show(3);
        assertThat(objections()).isEmpty();
        pending.add(insert(2, 2));
        assertThat(objections()).containsExactly("NothingIsOvertaken");
        hold(2, "waiting_for_peer");
        assertThat(objections()).isEmpty();
    }

    @Test
    void aShownTransactionDoesNotWaitAgain() {
        pending.add(insert(1, 1));
        shownBefore.add(pending.getFirst().stamp());
        hold(1, "waiting_for_peer");
        assertThat(objections()).containsExactly("ShownTransactionsStay");
    }

    @Test
    void aLostDiskTakesOnlyTheEndOfItsLog() {
        doubtful.addAll(List.of(insert(1, 1), insert(2, 2)));
        assertThat(objections()).isEmpty();
        show(2);
        assertThat(objections()).containsExactly("ReadsAreExact");
        show(1);
        assertThat(objections()).isEmpty();
    }

    private List<String> objections() {
        List<String> found = new ArrayList<>();
        for (SightChecker checker : SightChecker.all(scene)) {
            try {
                checker.sighted(new Sight(tables, holds, shown, doubtful, pending, shownBefore, gaps, false, previous));
            } catch (Violation violation) {
                found.add(violation.checker());
            }
        }
        return found;
    }

    private Transaction insert(int clock, int... keys) {
        Stamp stamp = new Stamp(clock, Ids.of("north"));
        Relation relation = new Catalogue(network).relation("north", "t");
        List<Entry> existence = List.of(Entry.of(Relation.EXISTS, Entry.Kind.VALUE, Entry.TRUE, stamp));
        return new Transaction(
                stamp,
                Arrays.stream(keys)
                        .mapToObj(key ->
                                new Transaction.Write(RowId.of(relation, List.of(new Value.Int(key))), existence))
                        .toList());
    }

    private void show(int key) {
        tables.apply(List.of(row(key)));
    }

    private Step.Change row(int key) {
        List<Value> row = List.of(new Value.Int(key));
        return new Step.Change(table, row, row);
    }

    private static Gap gap(int clock, String sender) {
        return new Gap(new Stamp(clock, Ids.of("north")), Optional.of(sender), "west");
    }

    private void hold(int clock, String reason) {
        holds.add(new Hold("north:" + clock, reason, "", table, List.of(), ""));
    }
}
