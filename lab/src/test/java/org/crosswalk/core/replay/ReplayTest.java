package org.crosswalk.core.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One peer's log is applied in many ways. What it sends must always sum to what it sends when all comes in order. */
class ReplayTest {
    private static final String SCHEMA = """
        CREATE TABLE course (code INTEGER PRIMARY KEY, credits INTEGER);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER, grade INTEGER);
        CREATE TABLE result (id INTEGER PRIMARY KEY, credits INTEGER, grade INTEGER);
        """;
    private static final Network NETWORK = NetworkReader.read(Map.of(
            "peers/a/schema.sql", SCHEMA,
            "peers/b/schema.sql", SCHEMA,
            "peers/a/peer.toml", "api = \"127.0.0.1:20000\"\nlink = \"127.0.0.1:20001\"",
            "peers/b/peer.toml", "api = \"127.0.0.1:20002\"\nlink = \"127.0.0.1:20003\"",
            "mappings/all.map", """
                mapping here: a.exam(id: e, course: c, grade: g), a.course(code: c, credits: n) -> a.result(id: e, credits: n, grade: g).
                mapping results: a.result(id: e, credits: n, grade: g) -> b.result(id: e, credits: n, grade: g).
                mapping exams: a.exam(id: e, course: c, grade: g), a.course(code: c, credits: n), g > 1
                  -> b.exam(id: e, course: c, grade: g), b.course(code: c, credits: n).
                """));
    private static final byte[] KEY = new byte[32];
    private static final Limits TINY = new Limits(1, 1, 1, 2, 1);

    /** A replay on a store of its own, with the sum of all that it has sent. Nothing is hidden from readers. */
    private static final class Peer implements Replay.Filing, Rows.Hiding {
        final Plan plan = new Plan(NETWORK, "a", KEY, KEY);
        final Batch batch = new Batch(new MemoryStore());
        final Replay replay;
        final Map<Change, Integer> sent = new HashMap<>();
        final List<Firing> unfinished = new ArrayList<>();

        Peer(Limits limits) {
            replay = new Replay(plan, batch, limits);
            replay.rows.hiding = this;
        }

        void apply(Map.Entry<Tau, byte[]> logged, int sign) {
            List<Change> changes = Change.readLogged(plan, logged.getKey(), logged.getValue());
            unfinished.add(replay.apply(
                    changes.stream().map(change -> change.counted(sign)).toList(), () -> this));
            replay.rows.flush();
        }

        void run(int which, int steps, Tau horizon) {
            Firing firing = unfinished.remove(which);
            Slice slice = firing.run(steps, new Bounds(horizon, horizon));
            add(slice);
            unfinished.addAll(slice.beyondHorizon().values());
            if (!firing.isDone()) {
                Decoder record = new Decoder(firing.write(new Encoder()).toBytes());
                unfinished.add(Firing.read(
                        replay,
                        Side.REMOTE,
                        record,
                        new Decoder(firing.writeCursor(new Encoder()).toBytes())));
            }
            replay.rows.flush();
        }

        void add(Slice slice) {
            slice.changes()
                    .values()
                    .forEach(changes -> changes.forEach(change ->
                            sent.merge(change, change.count, (some, more) -> some + more == 0 ? null : some + more)));
        }

        Map<Change, Integer> finish() {
            while (!unfinished.isEmpty()) {
                run(0, Integer.MAX_VALUE, Tau.NEVER);
            }
            return sent;
        }

        @Override
        public long serialOf(Row row, Change change, long tally) {
            return replay.nextSerial();
        }

        @Override
        public void restsOn(Collection<Tau> transactions) {}

        @Override
        public boolean isPending(long serial) {
            return false;
        }

        @Override
        public boolean shows(Event event) {
            return event.stands();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void anyOrderAnySlicesAndAnyHorizonsSendTheSame(int seed) {
        Random random = new Random(seed);
        List<Map.Entry<Tau, byte[]>> log = log(random);
        Map<Change, Integer> expected = inOrder(log).sent;
        Collections.shuffle(log, random);
        Peer peer = new Peer(TINY);
        for (Map.Entry<Tau, byte[]> logged : log) {
            peer.apply(logged, 1);
            for (int slices = random.nextInt(4); slices > 0 && !peer.unfinished.isEmpty(); slices--) {
                Tau horizon = random.nextBoolean()
                        ? Tau.NEVER
                        : log.get(random.nextInt(log.size())).getKey();
                peer.run(random.nextInt(peer.unfinished.size()), 1 + random.nextInt(5), horizon);
            }
        }
        assertThat(peer.finish()).isEqualTo(expected);
    }

    @Test
    void aRetractionUndoesItsEventWhicheverComesFirst() {
        Random random = new Random(1);
        List<Map.Entry<Tau, byte[]>> log = log(random);
        Peer peer = new Peer(TINY);
        Map<Map.Entry<Tau, byte[]>, Integer> signs = new LinkedHashMap<>();
        log.forEach(logged -> signs.put(logged, random.nextInt(4) == 0 ? -1 : 1));
        signs.forEach(peer::apply);
        assertThat(peer.finish()).isNotEmpty();
        signs.forEach((logged, sign) -> peer.apply(logged, -sign));
        assertThat(peer.finish()).isEmpty();
    }

    @Test
    void aResendAndWhatIsSaidMeanwhileGiveEachChangeOnce() {
        List<Map.Entry<Tau, byte[]>> log = log(new Random(2));
        Peer peer = inOrder(log.subList(0, log.size() / 2));
        peer.sent.clear();
        Resend resend = new Resend(peer.replay, peer.plan.peer("b"), peer.replay.nextSerial());
        for (Map.Entry<Tau, byte[]> logged : log.subList(log.size() / 2, log.size())) {
            peer.apply(logged, 1);
            peer.finish();
            peer.add(resend.run(logged.equals(log.get(log.size() * 3 / 4)) ? 1 : 0));
        }
        assertThat(resend.isDone()).isFalse();
        for (int slices = 0; slices < log.size() && !resend.isDone(); slices++) {
            peer.add(resend.run(Integer.MAX_VALUE));
        }
        assertThat(resend.isDone()).isTrue();
        assertThat(peer.sent).isEqualTo(inOrder(log).sent);
    }

    private static Peer inOrder(List<Map.Entry<Tau, byte[]>> log) {
        Peer peer = new Peer(Limits.USUAL);
        for (Map.Entry<Tau, byte[]> logged : log) {
            peer.apply(logged, 1);
            peer.finish();
        }
        assertThat(peer.sent).hasSizeGreaterThan(log.size() / 4);
        return peer;
    }

    /** What an engine logs for random edits of a few rows. */
    private static List<Map.Entry<Tau, byte[]>> log(Random random) {
        MemoryStore store = new MemoryStore();
        PeerEngine engine = new PeerEngine(NETWORK, new Identity("a", KEY, KEY, false, 1), store, Limits.USUAL);
        for (int request = 0; request < 80; request++) {
            engine.submit(request, null, List.of(edit(random)));
            engine.turn(request, 1_893_456_000_000L + request);
        }
        List<Map.Entry<Tau, byte[]>> log = new ArrayList<>();
        new Batch(store)
                .forEach(
                        Space.LOG.key(),
                        (key, entry) -> log.add(Map.entry(Decoder.ofKey(key).tau(), entry)));
        return log;
    }

    private static Edit edit(Random random) {
        boolean isCourse = random.nextInt(3) == 0;
        Table table = NETWORK.peer("a").tables().get(isCourse ? "course" : "exam");
        Map<Integer, Value> cells = new HashMap<>();
        cells.put(0, new Value.Int(random.nextInt(isCourse ? 2 : 6)));
        for (int column = 1; column < table.columns().size(); column++) {
            cells.put(column, new Value.Int(random.nextInt(!isCourse && column == 1 ? 2 : 9)));
        }
        return random.nextInt(6) == 0 ? new Edit.Delete(table, List.of(cells.get(0))) : new Edit.Upsert(table, cells);
    }
}
