package org.crosswalk.core.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

class RowCacheTest implements Rows.Hiding {
    private static final int ROOM = 256;
    private static final Rel EXAM = new Plan(
                    NetworkReader.read(Map.of(
                            "peers/a/schema.sql", "CREATE TABLE exam (id INTEGER PRIMARY KEY);",
                            "peers/a/peer.toml", "api = \"127.0.0.1:20000\"")),
                    "a",
                    new byte[32],
                    new byte[32])
            .rel("exam");

    private final RowCache cache = new RowCache(ROOM);
    private final Set<Long> pending = new HashSet<>();

    @Test
    void rowsThatAreUsedOnceLeaveSoonAndAPopularOneStays() {
        for (int id = 1; id <= 10 * ROOM; id++) {
            use(id % 40 == 0 && id < 5 * ROOM ? 0 : id);
            cache.trim(this);
        }
        assertThat(cache.rows()).hasSizeLessThan(ROOM / 4);
        assertThat(cache.get(keyOf(0))).isNotNull();
    }

    @Test
    void aRowStaysUntilItShowsAndKeepsNoOther() {
        for (int id = 1; id <= ROOM / 2; id++) {
            change(id);
        }
        cache.trim(this);
        assertThat(cache.rows()).hasSize(ROOM / 2);

        pending.retainAll(Set.of(2L));
        cache.trim(this);
        cache.trim(this);
        assertThat(cache.rows()).hasSizeLessThan(ROOM / 4);
        assertThat(cache.get(keyOf(2))).isNotNull();
    }

    @Test
    void pendingAndPopularRowsKeepToTheRoom() {
        for (int id = 1; id <= 10 * ROOM; id++) {
            change(id);
            for (int uses = 0; uses < 10; uses++) {
                cache.resize(use(-id), 4_096);
                cache.trim(this);
            }
            assertThat(cache.rows().stream().mapToInt(Row::weight).sum()).isLessThanOrEqualTo(ROOM);
        }
    }

    private void change(int id) {
        pending.add((long) id);
        Event event = new Event(Tau.NONE, Tau.NONE, 0, State.END, Claim.NOTHING, false);
        event.born = id;
        use(id).events.add(event);
    }

    private Row use(int id) {
        if (cache.get(keyOf(id)) instanceof Row known) {
            return known;
        }
        Row row = new Row(keyOf(id), EXAM, List.of(new Value.Int(id)));
        cache.add(row);
        return row;
    }

    private static Key keyOf(int id) {
        return new Key(Ints.toByteArray(id));
    }

    @Override
    public boolean isPending(long serial) {
        return pending.contains(serial);
    }

    @Override
    public boolean shows(Event event) {
        return !isPending(event.born);
    }
}
