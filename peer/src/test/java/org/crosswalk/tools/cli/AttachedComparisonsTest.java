package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.tools.postgres.Consent;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A refusal holds a whole transaction, also one that only a comparison finds. North's database refuses nine seats. */
class AttachedComparisonsTest extends WithLikeCampuses {
    private static final String SEATS = "SELECT seats FROM sitting WHERE id < 9 ORDER BY id";

    @BeforeEach
    void attachWithFourSittings() throws Exception {
        consents.clear();
        north("ALTER TABLE sitting ADD CONSTRAINT few CHECK (seats < 9)");
        south("INSERT INTO sitting (id, seats) VALUES (1, 1), (2, 1), (3, 1), (4, 1)");
        attach("north");
    }

    @Test
    void whatALostSlotHadIsHeldWhole() throws Exception {
        vouchesForChangedRows = true;
        stopAttach("north");
        north("SELECT pg_drop_replication_slot(slot) FROM crosswalk.state");
        north("UPDATE sitting SET seats = 2; INSERT INTO guest (number, weight) VALUES ('S1', 'NaN')");
        attach("north");

        awaitHeld(1);
        assertThat(registry.rows("north", SEATS)).containsExactly("1", "1", "1", "1");
        north("UPDATE guest SET weight = 1");
        awaitAtBoth(SEATS, "2", "2", "2", "2");
    }

    @Test
    void afterALongStopOnlyTheTransactionsOfARefusedRowAreHeld() throws Exception {
        stopForLong();
        south("UPDATE sitting SET seats = 2 WHERE id IN (1, 2); INSERT INTO guest (number) VALUES ('S1')");
        south("UPDATE sitting SET seats = 7 + id WHERE id = 2; UPDATE sitting SET seats = 3 WHERE id = 3");
        south("UPDATE sitting SET seats = 4 WHERE id = 4");
        attach("north");

        assertThat(north(SEATS + "; TABLE guest")).isEqualTo("1\n1\n1\n4");
        awaitHeld(1);
        south("UPDATE sitting SET seats = 8 WHERE id = 2");
        awaitRows("north", SEATS + "; SELECT number FROM guest", "2", "8", "3", "4", "S1");
    }

    @Test
    void aRefusalAmongTooManyArrivalsStopsAttachUntilItIsCorrected() throws Exception {
        stopAtTooManyArrivals();

        south("UPDATE sitting SET seats = 8 WHERE id = 1");
        attach("north");

        assertThat(north(SEATS)).isEqualTo("8\n2\n2\n2");
    }

    @Test
    void orUntilTheyMayShowApart() throws Exception {
        stopAtTooManyArrivals();

        consents.add(Consent.IN_PARTS);
        attach("north");

        assertThat(north(SEATS)).isEqualTo("1\n2\n2\n2");
        awaitHeld(1);
    }

    @Test
    void anEarlierHoldStopsNothing() throws Exception {
        south("UPDATE sitting SET seats = 9 WHERE id = 1");
        awaitHeld(1);
        stopForLong();
        south(manySittings() + "; UPDATE sitting SET seats = 2 WHERE id > 1");
        attach("north");

        assertThat(north(SEATS)).isEqualTo("1\n2\n2\n2");
        awaitHeld(1);
    }

    private void stopAtTooManyArrivals() throws Exception {
        stopForLong();
        south(manySittings() + "; UPDATE sitting SET seats = 2; UPDATE sitting SET seats = 9 WHERE id = 1");
        attach("north");

        awaitEnd("PostgreSQL refuses sitting(id = 1)");
        assertThat(north("SELECT sum(seats), count(*) FROM sitting")).isEqualTo("4|4");
        stopAttach("north");
    }

    private static String manySittings() {
        return IntStream.rangeClosed(10, 10 + MOST_ROWS)
                .mapToObj("(%d)"::formatted)
                .collect(Collectors.joining(", ", "INSERT INTO sitting (id) VALUES ", ""));
    }
}
