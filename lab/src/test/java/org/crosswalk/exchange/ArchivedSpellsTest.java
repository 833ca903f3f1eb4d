package org.crosswalk.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Rule;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Value;
import org.junit.jupiter.api.Test;

/** Each test gives one cell a past that still bears on it. The row is then archived, for the sake of another cell's long history. */
class ArchivedSpellsTest {
    private static final String SCHEMA = "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER, remark INTEGER);";
    private static final int GRADE = 1;
    private static final int REMARK = 2;

    private record Fate(boolean carries, boolean joins) {}

    private final Catalogue catalogue = new Catalogue(NetworkReader.read(Map.of(
            "peers/home/schema.sql", SCHEMA,
            "peers/home/peer.toml", "api = \"127.0.0.1:1\"\nlink = \"127.0.0.1:2\"",
            "peers/relay/schema.sql", SCHEMA,
            "peers/relay/peer.toml", "api = \"127.0.0.1:3\"\nlink = \"127.0.0.1:4\"",
            "mappings/all.map", "mapping in: home.exam(id: i, grade: g) -> relay.exam(id: i, grade: g).")));
    private final Policy policy = new Policy(catalogue, "relay");
    private final Row row = new Row(RowId.of(catalogue.relation("relay", "exam"), List.of(new Value.Int(1))));
    private long lastToken;

    @Test
    void anEchoThatCameBeforeItsBetterTwinGoesOnPassing() {
        Entry echo = grade(Entry.Kind.VALUE, 7, home(1), Stamp.FIRST, 1);
        addEchoAndTwin(echo, grade(Entry.Kind.VALUE, 7, home(1), Stamp.FIRST, 0));

        assertThat(fatesAfterArchiving()).containsEntry(echo, new Fate(true, true));
    }

    @Test
    void soDoesTheEchoOfAnErasure() {
        Stamp erased = new Stamp(1, Ids.of("home"));
        Entry echo = grade(Entry.Kind.ERASE, 7, home(1), erased, 1);
        addEchoAndTwin(echo, grade(Entry.Kind.ERASE, 7, home(1), erased, 0));

        assertThat(fatesAfterArchiving()).containsEntry(echo, new Fate(true, false));
    }

    @Test
    void aSpellThatBeganInTimeStaysForceful() {
        Entry loser = grade(Entry.Kind.VALUE, 5, home(1), Stamp.FIRST, 0);
        Entry winner = grade(Entry.Kind.VALUE, 7, home(2), Stamp.FIRST, 0);
        add(loser, at(1), Time.NEVER);
        add(winner, at(2), at(4));
        add(winner, lateIn(3), Time.NEVER);

        assertThat(fatesAfterArchiving())
                .containsEntry(winner, new Fate(true, true))
                .containsEntry(loser, new Fate(false, false));
    }

    @Test
    void aLateEntryYieldsWhileWorseOnesFollowEachOther() {
        Entry late = grade(Entry.Kind.VALUE, 7, home(3), Stamp.FIRST, 0);
        add(grade(Entry.Kind.VALUE, 5, home(1), Stamp.FIRST, 0), at(1), at(5));
        add(late, lateIn(3), Time.NEVER);
        add(grade(Entry.Kind.VALUE, 6, home(2), Stamp.FIRST, 0), at(4), Time.NEVER);

        assertThat(fatesAfterArchiving()).containsEntry(late, new Fate(false, false));
    }

    @Test
    void anUndoThatHasEndedStillActs() {
        Entry grade = grade(Entry.Kind.VALUE, 7, home(1), Stamp.FIRST, 0);
        Entry marker = grade.endedBy(new Stamp(home(2).clock(), policy.self()), false);
        add(grade, at(1), Time.NEVER);
        add(marker, at(2), Time.NEVER);
        add(marker.undoneBy(new Stamp(home(3).clock(), policy.self())), at(3), at(4));

        assertThat(fatesAfterArchiving()).containsEntry(grade, new Fate(true, true));
    }

    /** The advert by which the echo began ends, and the one that takes over is born after the twin. */
    private void addEchoAndTwin(Entry echo, Entry twin) {
        add(echo, at(1), at(4));
        add(twin, at(2), Time.NEVER);
        add(echo, at(3), Time.NEVER);
    }

    private Map<Entry, Fate> fatesAfterArchiving() {
        for (int time = 10; time < 50; time++) {
            add(Entry.own(REMARK, Entry.Kind.VALUE, new Value.Int(time), home(time), true), at(time), at(time + 1));
        }
        Map<Entry, Fate> before = fates();

        new Archive(new Batch(new MemoryStore()), new Seals(), policy.self()).freeze(row);

        assertThat(row.horizon).isGreaterThan(home(10));
        assertThat(fates()).isEqualTo(before);
        return fates();
    }

    /** How each entry passes that is live once all transactions have run. */
    private Map<Entry, Fate> fates() {
        List<Candidate> candidates = Candidates.of(row, policy, _ -> true);
        Passing.decide(row.id, candidates, policy, Plan.of(catalogue, "relay").distinctions());
        Map<Entry, Fate> fates = new HashMap<>();
        for (Candidate each : candidates) {
            if (lasts(each.live)) {
                fates.put(each.entry, new Fate(lasts(each.carries), lasts(each.joins)));
            }
        }
        return fates;
    }

    private void add(Entry entry, Time born, Time end) {
        row.adverts.add(new Advert(entry, born, new long[] {++lastToken}, List.of(), Gate.OPEN));
        if (end.isBefore(Time.NEVER)) {
            row.news.add(new News(lastToken, end, Gate.OPEN));
            row.endRound();
        }
    }

    private static boolean lasts(Lifetime life) {
        return !life.isEmpty() && life.end(life.spells() - 1).equals(Time.NEVER);
    }

    private static Entry grade(Entry.Kind kind, int grade, Stamp source, Stamp target, int conversions) {
        return new Entry(GRADE, kind, new Value.Int(grade), source, target, conversions, 0, true, Rule.Sharing.NONE);
    }

    private static Time lateIn(int transaction) {
        Time time = at(transaction);
        while (time.round() < Passing.TIMELY_ROUNDS) {
            time = time.nextRound();
        }
        return time;
    }

    private static Time at(int transaction) {
        return new Time(home(transaction), 0);
    }

    private static Stamp home(int transaction) {
        return new Stamp(1_000L * transaction, Ids.of("home"));
    }
}
