package org.crosswalk.core.meaning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.program.Taint;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

class ClaimTest {
    private static final Tau INSERT = Tau.stamp(1_000, 3);
    private static final Tau UPDATE = Tau.stamp(2_000, 70);

    private static Cell cell(long value, Tau age, Taint taint) {
        return new Cell(
                new Value.Int(value),
                Cell.Kind.ENTERED,
                Cell.Verb.CORRECTION,
                age,
                age,
                Stamps.of(age),
                Stamps.of(age).with(Stamps.of(INSERT)),
                taint,
                Route.of(Route.place(4, 1)).plus(Route.place(9, 2)),
                Tau.NONE,
                null);
    }

    private static Claim support(Cell... cells) {
        List<Home> homes = List.of(
                new Home(4, INSERT, List.of(new Value.Int(7), new Value.Text("L1")), true, true),
                new Home(5000, UPDATE, List.of(), false));
        return new Claim(
                INSERT,
                Cell.bare(Value.NULL, Tau.NONE, Route.of(Route.place(4, -1))),
                homes,
                INSERT,
                2,
                Claim.MOVED,
                Tau.NONE,
                cells);
    }

    @Test
    void isReadAsItWasWritten() {
        Claim claim =
                support(null, cell(5, UPDATE, Taint.of(IntStream.range(0, 200))).before(cell(4, INSERT, Taint.NONE)));
        assertThat(Claim.read(new Decoder(claim.write(new Encoder(), UPDATE).toBytes()), UPDATE))
                .isEqualTo(claim);
    }

    @Test
    void aChangeHasOnlyWhatDiffersAndLeadsToTheNextClaim() {
        Cell same = cell(1, INSERT, Taint.NONE);
        Claim before = support(same, cell(5, INSERT, Taint.NONE), same);
        Claim after = support(same, cell(6, UPDATE, Taint.NONE), null);
        Claim change = before.changeTo(after);
        assertThat(change.exists()).isFalse();
        assertThat(change.cell(0)).isNull();
        assertThat(before.with(change)).isEqualTo(after);
    }

    @Test
    void needsTheOtherTransactionsThatItsValuesWereMadeFrom() {
        assertThat(support(cell(6, UPDATE, Taint.NONE)).needs(UPDATE)).isEqualTo(Stamps.of(INSERT));
    }
}
