package org.crosswalk.core.request;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

class IntakeTest {
    private static final Table TABLE = requireNonNull(NetworkReader.read(Map.of(
                    "peers/a/schema.sql", "CREATE TABLE t (id SERIAL PRIMARY KEY, name TEXT);",
                    "peers/a/peer.toml", "api = \"127.0.0.1:1\""))
            .peer("a")
            .tables()
            .get("t"));
    private static final VisibleRows NO_ROWS = (_, _) -> null;
    private static final List<Edit> EDITS = List.of(
            new Edit.Insert(TABLE, Map.of(1, new Value.Text("Ada"))),
            new Edit.Expect(TABLE, List.of(new Value.Int(7)), null));

    /** All draw the same lots, so only their ranges keep them apart. */
    @Test
    void peersMakeOtherIdsEvenIfTheirNamesGiveOnePrefix() {
        List<String> peers = IntStream.range(0, 400).mapToObj(i -> "peer_" + i).toList();
        List<Long> ids = new ArrayList<>();
        for (String peer : peers) {
            ids.addAll(make(maker(peer, peers), 2001, new Batch(new MemoryStore())));
        }
        assertThat(ids.stream().map(id -> id / 100_000_000_000L).distinct().count())
                .isLessThan(peers.size());
        assertThat(ids.stream().distinct().count()).isEqualTo(ids.size());
        assertThat(ids).allMatch(id -> Long.toString(id).length() == 15);
    }

    @Test
    void aStartThatDrawsAUsedBlockGoesElsewhere() {
        Batch batch = new Batch(new MemoryStore());
        List<Long> ids = new ArrayList<>();
        for (int start = 0; start < 5; start++) {
            ids.addAll(make(maker(), 1500, batch));
        }
        assertThat(ids).doesNotHaveDuplicates();
    }

    @Test
    void aMemoIsStoredInTheSameBytesByEveryRelease() {
        Intake intake = Intake.of("sheet", EDITS, NO_ROWS, NO_ROWS, maker(), new Batch(new MemoryStore()));
        Memo memo = new Memo(
                "sheet",
                requireNonNull(((Intake.Accepted) intake).memo()).fingerprint(),
                List.of(new Outcome.Generated(3, 0, new Value.Int(5))));
        byte[] bytes = memo.write(new Encoder()).toBytes();

        assertThat(HexFormat.of().formatHex(bytes)).isEqualTo("1034f88b1b1fea3ada9d6d7ecbad34503a010300010a");
        assertThat(Memo.read("sheet", new Decoder(bytes))).isEqualTo(memo);
    }

    @Test
    void anIdThatWasStoredWithoutAFingerprintStillGetsItsAnswer() {
        assertThat(Memo.read("sheet", new Decoder(new byte[0])).answer(EDITS, "a:1", "1"))
                .isEqualTo(new Outcome.Committed("a:1", "1"));
    }

    private static IdMaker maker() {
        return maker("a", List.of("a"));
    }

    private static IdMaker maker(String self, List<String> peers) {
        return new IdMaker(new IdBlocks(OptionalInt.empty(), self, peers, false, 1), new byte[32], 1);
    }

    private static List<Long> make(IdMaker maker, int count, Batch batch) {
        return maker.reserve(TABLE, 0, count, NO_ROWS, batch).stream()
                .map(id -> ((Value.Int) id).value())
                .toList();
    }
}
