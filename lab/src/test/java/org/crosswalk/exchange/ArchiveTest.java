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

/** Feeds a relay's exchange by hand, with a row that home enters and deletes again and again. */
class ArchiveTest {
    private static final String SCHEMA = "CREATE TABLE grade (id INTEGER PRIMARY KEY);";
    private static final int TIMES = 40;

    private final Catalogue catalogue = new Catalogue(NetworkReader.read(Map.of(
            "peers/home/schema.sql", SCHEMA,
            "peers/home/peer.toml", "api = \"127.0.0.1:1\"\nlink = \"127.0.0.1:2\"",
            "peers/relay/schema.sql", SCHEMA,
            "peers/relay/peer.toml", "api = \"127.0.0.1:3\"\nlink = \"127.0.0.1:4\"",
            "peers/far/schema.sql", SCHEMA,
            "peers/far/peer.toml", "api = \"127.0.0.1:5\"\nlink = \"127.0.0.1:6\"",
            "mappings/all.map", """
                    mapping in: home.grade(id: i) -> relay.grade(id: i).
                    mapping out: relay.grade(id: i) -> far.grade(id: i).
                    """)));
    private final Batch batch = new Batch(new MemoryStore());
    private final Seals seals = new Seals();
    private final Rows rows = new Rows(batch, seals, Ids.of("relay"));
    private final Exchange exchange = new Exchange(
            "relay",
            new Exchange.Parts(catalogue, batch, rows, new Policy(catalogue, "relay"), seals),
            Plan.of(catalogue, "relay"),
            new Names(new byte[32]),
            1);
    private final RowId row = RowId.of(catalogue.relation("relay", "grade"), List.of(new Value.Int(1)));

    @Test
    void anAdvertThatArchivedNewsHasEndedIsNotPassedOn() {
        for (int time = 1; time <= TIMES; time++) {
            assertThat(receive(time, time)).containsKey("far");
        }
        assertThat(rows.get(row).parts).isPositive();
        assertThat(rows.get(row).news).noneMatch(news -> news.token() == 1);

        assertThat(receive(TIMES + 1, 1).get("far")).flatMap(Delivery::adverts).isEmpty();
    }

    @Test
    void closingGatesAgainAfterAThawLosesNoNews() {
        for (int time = 1; time <= TIMES; time++) {
            receive(time, time);
        }
        Stamp late = new Stamp(1_000L * (TIMES + 1), Ids.of("home"));
        News end = new News(TIMES, new Time(late, 0), Gate.of(late, List.of()));
        exchange.receive(late, List.of(new Delivery(row, List.of(), List.of(end))));

        Rows.Opened opened = rows.open(row, _ -> true);
        assertThat(rows.thaw(row)).isTrue();
        opened.closing().forEach(Runnable::run);

        List<News> news = rows.get(row).news;
        assertThat(news).map(News::token).doesNotHaveDuplicates().hasSize(TIMES + 1);
        assertThat(news).filteredOn(item -> !item.gate().visible()).containsExactly(news.getLast());
    }

    /** Ends the last insert, and brings another that rests on the token. */
    private Map<String, List<Delivery>> receive(int time, long token) {
        Stamp stamp = new Stamp(1_000L * time, Ids.of("home"));
        Gate gate = Gate.of(stamp, List.of());
        Time now = new Time(stamp, 0);
        Entry insert = Entry.own(Relation.EXISTS, Entry.Kind.VALUE, Entry.TRUE, stamp, false);
        Advert advert = new Advert(
                insert,
                now,
                new long[] {token},
                List.of(Ids.of(catalogue.network().mappings().getFirst())),
                gate);
        Delivery delivery = new Delivery(row, List.of(advert), List.of(new News(time - 1, now, gate)));
        Exchange.Result result = exchange.receive(stamp, List.of(delivery));
        seals.advance(stamp);
        rows.open(row, _ -> true);
        rows.save();
        return result.outgoing();
    }
}
