package org.crosswalk.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.exchange.Timeline.Life;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.value.Value;
import org.junit.jupiter.api.Test;

/** The rules of "Winners and verdicts" in docs/semantics.md, on one cell. */
class TimelineTest {
    private final Catalogue catalogue = new Catalogue(NetworkReader.read(Map.of(
            "peers/home/schema.sql", "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER);",
            "peers/home/peer.toml", "api = 'home:7001'")));
    private final RowId row = RowId.of(catalogue.relation("home", "exam"), List.of(new Value.Int(1)));
    private BiPredicate<Value, Value> areAlike = (_, _) -> false;

    @Test
    void aLoserStopsAPhaseAfterTheWinnerComesAndPassesAPhaseAfterItGoes() {
        Life loser = life(5, 1, 0, at(1, 0), Time.NEVER);
        Life winner = life(7, 2, 0, at(2, 0), at(3, 0));

        assertThat(turns(loser, List.of(loser, winner))).containsExactly(at(1, 0), at(2, 1), at(3, 1));
        assertThat(turns(winner, List.of(loser, winner))).containsExactly(at(2, 0));
    }

    @Test
    void aLoserThatAgreesOrIsAlikeGoesOnPassing() {
        Life loser = life(5, 1, 0, at(1, 0), Time.NEVER);
        assertThat(turns(loser, List.of(loser, life(5, 2, 0, at(2, 0), Time.NEVER))))
                .containsExactly(at(1, 0));

        areAlike = (_, _) -> true;
        assertThat(turns(loser, List.of(loser, life(7, 2, 0, at(2, 0), Time.NEVER))))
                .containsExactly(at(1, 0));
    }

    @Test
    void aConvertedValueWaitsAPhaseSoAWorseCopyNeverPasses() {
        Life better = life(7, 1, 1, at(1, 0), Time.NEVER);
        Life worse = life(6, 1, 3, at(1, 0), Time.NEVER);

        assertThat(turns(better, List.of(better, worse))).containsExactly(at(1, 1));
        assertThat(turns(worse, List.of(better, worse))).isEmpty();
    }

    @Test
    void anObstacleThatComesBackStopsAValueOnlyOnceInATransaction() {
        Life own = life(5, 1, 0, at(1, 0), Time.NEVER);
        List<Life> lives = List.of(own, life(7, 2, 0, at(2, 0), at(2, 2)), life(7, 2, 0, at(2, 4), at(2, 6)));

        assertThat(turns(own, lives)).containsExactly(at(1, 0), at(2, 1), at(2, 3));
    }

    @Test
    void aValueIsStoppedThreeTimesAtMostInATransactionAndAgainInTheNext() {
        Life own = life(5, 1, 0, at(1, 0), Time.NEVER);
        List<Life> lives = new ArrayList<>(List.of(own, life(8, 3, 0, at(3, 0), Time.NEVER)));
        for (int phase = 0; phase < 40; phase += 4) {
            lives.add(life(10 + phase, 2, 0, at(2, phase), at(2, phase + 2)));
        }

        assertThat(turns(own, lives))
                .containsExactly(at(1, 0), at(2, 1), at(2, 3), at(2, 5), at(2, 7), at(2, 9), at(2, 11), at(3, 1));
    }

    @Test
    void whatWasDecidedUpToTheFloorStandsUntilTheObstacleChanges() {
        Life own = life(5, 1, 0, at(1, 0), Time.NEVER);
        List<Life> lives = List.of(own, life(7, 2, 0, at(2, 0), Time.NEVER), life(8, 5, 0, at(5, 0), Time.NEVER));

        assertThat(turns(timeline(own).play(lives, stamp(3), true, List.of(), Set.of())))
                .containsExactly(at(3, Integer.MAX_VALUE), at(5, 1));
        assertThat(turns(timeline(own).play(lives, stamp(3), false, List.of(), Set.of())))
                .isEmpty();
    }

    @Test
    void aConvertedValueThatWouldReturnByItsOwnPassIsRefusedWhetherOrNotItIsThere() {
        Life gone = life(5, 1, 1, at(1, 0), at(2, 0));
        Life echo = life(5, 1, 1, at(3, 0), at(4, 0));
        Timeline.Moment refusal = new Timeline.Moment(at(3, 0), false);
        assertThat(timeline(gone).play(List.of(gone, echo), Stamp.FIRST, false, List.of(), Set.of()))
                .contains(refusal);
        assertThat(timeline(gone).play(List.of(gone), Stamp.FIRST, false, List.of(), Set.of(at(3, 0))))
                .contains(refusal);
    }

    private List<Time> turns(Life own, List<Life> lives) {
        return turns(timeline(own).play(lives, Stamp.FIRST, false, List.of(), Set.of()));
    }

    /** When it begins to pass, when it stops, and so on. */
    private static List<Time> turns(List<Timeline.Moment> moments) {
        List<Time> turns = new ArrayList<>();
        for (Timeline.Moment moment : moments) {
            if (moment.passes() == (turns.size() % 2 == 0)) {
                turns.add(moment.time());
            }
        }
        return turns;
    }

    private Timeline timeline(Life own) {
        return new Timeline(own, new Policy(catalogue, "home"), areAlike, _ -> false);
    }

    private Life life(int grade, int source, int conversions, Time born, Time died) {
        Fact fact = new Fact(1, new Value.Int(grade), stamp(source), stamp(source), 0, conversions, 0);
        return new Life(
                new Derivation(fact, 0, born, Tokens.NONE, Tokens.NONE, Marks.NO_NEEDS),
                row,
                row,
                born,
                died,
                Ends.NONE);
    }

    private static Time at(int transaction, int phase) {
        return new Time(stamp(transaction), phase);
    }

    private static Stamp stamp(int transaction) {
        return new Stamp(1_000L * transaction, Ids.of("home"));
    }
}
