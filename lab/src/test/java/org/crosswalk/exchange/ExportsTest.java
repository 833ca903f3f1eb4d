package org.crosswalk.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Value;
import org.junit.jupiter.api.Test;

/** Feeds a relay's exchange by hand, with two exams that each give the same course. The first is its witness. */
class ExportsTest {
    private static final String EXAM =
            "CREATE TABLE exam (student INTEGER, course INTEGER, PRIMARY KEY (student, course));";

    private final Catalogue catalogue = new Catalogue(NetworkReader.read(Map.of(
            "peers/home/schema.sql", EXAM,
            "peers/home/peer.toml", "api = \"127.0.0.1:1\"\nlink = \"127.0.0.1:2\"",
            "peers/relay/schema.sql", EXAM,
            "peers/relay/peer.toml", "api = \"127.0.0.1:3\"\nlink = \"127.0.0.1:4\"",
            "peers/far/schema.sql", "CREATE TABLE course (id INTEGER PRIMARY KEY);",
            "peers/far/peer.toml", "api = \"127.0.0.1:5\"\nlink = \"127.0.0.1:6\"",
            "mappings/all.map", """
                    mapping in: home.exam(student: s, course: c) -> relay.exam(student: s, course: c).
                    mapping out: relay.exam(course: c) -> far.course(id: c).
                    """)));
    private final Batch batch = new Batch(new MemoryStore());
    private final Seals seals = new Seals();
    private final Exchange exchange = new Exchange(
            "relay",
            new Exchange.Parts(
                    catalogue, batch, new Rows(batch, seals, Ids.of("relay")), new Policy(catalogue, "relay"), seals),
            Plan.of(catalogue, "relay"),
            new Names(new byte[32]),
            1);

    @Test
    void aDeleteReplacesTheWitnessAlthoughAnotherTransactionHasBroughtItsNewsFirst() {
        insertExam(1);
        insertExam(2);
        Stamp delete = new Stamp(3_000, Ids.of("home"));
        Stamp other = new Stamp(4_000, Ids.of("far"));
        Gate alone = Gate.of(delete, List.of());
        Gate both = Gate.of(other, List.of()).and(alone, seals);

        assertThat(needsOfWhatReplacesTheFirstExam(delete, both)).containsExactly(both.needs());
        assertThat(needsOfWhatReplacesTheFirstExam(delete, alone)).containsExactly(alone.needs());
    }

    private void insertExam(int student) {
        Stamp stamp = new Stamp(1_000L * student, Ids.of("home"));
        Advert advert = new Advert(
                Entry.own(Relation.EXISTS, Entry.Kind.VALUE, Entry.TRUE, stamp, false),
                new Time(stamp, 0),
                new long[] {student},
                List.of(Ids.of(catalogue.network().mappings().getFirst())),
                Gate.of(stamp, List.of()));
        exchange.receive(stamp, List.of(new Delivery(exam(student), List.of(advert), List.of())));
        seals.advance(stamp);
    }

    private List<List<Stamp>> needsOfWhatReplacesTheFirstExam(Stamp delete, Gate gate) {
        Delivery news = new Delivery(exam(1), List.of(), List.of(new News(1, new Time(delete, 0), gate)));
        return exchange.receive(gate.carrier(), List.of(news)).outgoing().getOrDefault("far", List.of()).stream()
                .flatMap(delivery -> delivery.adverts().stream())
                .map(advert -> advert.gate().needs())
                .toList();
    }

    private RowId exam(int student) {
        return RowId.of(catalogue.relation("relay", "exam"), List.of(new Value.Int(student), new Value.Int(1)));
    }
}
