package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Six branches in a ring share readers' cards and loans. The cards reach a desk by way of left, and the loans by way of right, which
 * invents the ids of their titles. An office gives and withdraws the real ids while peers are killed, frozen, cut off and wiped.
 *
 * <p>A transaction writes one new serial on a reader's card and on all of that reader's loans, so any step tells whether it is whole.
 * Each branch has a reader of its own, and all of them edit one more.
 */
class BindingsUnderFaultsTest implements Observer {
    private static final List<String> RING =
            IntStream.range(0, 6).mapToObj(i -> "b" + i).toList();
    private static final int SHARED_READER = RING.size();
    private static final int TITLES = 2;
    private static final int SECONDS = 20;
    private static final int GAP_MS = 60;

    private final Network network = network();
    private final Map<List<Object>, Long> latest = new HashMap<>();
    private int serial;
    private int stepsAtDesk;

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        assertThat(Constraints.broken(tables)).as(peer).isEmpty();
        if (!RING.contains(peer) && !peer.equals("desk")) {
            return;
        }
        stepsAtDesk += peer.equals("desk") ? 1 : 0;
        for (List<Value> card : tables.rows("card").values()) {
            List<Value> serials = tables.rows("loan").values().stream()
                    .filter(loan -> loan.getFirst().equals(card.getFirst()))
                    .map(List::getLast)
                    .toList();
            assertThat(serials)
                    .as("the loans of %s at %s", card, peer)
                    .hasSize(TITLES)
                    .containsOnly(card.getLast());
            long now = ((Value.Int) card.getLast()).value();
            Long before = latest.put(List.of(peer, card.getFirst()), now);
            if (before != null && !card.getFirst().equals(number(SHARED_READER))) {
                assertThat(now).as("%s at %s", card, peer).isGreaterThanOrEqualTo(before);
            }
        }
    }

    @Override
    public void startedOver(String peer, Tables tables) {
        latest.keySet().removeIf(key -> key.getFirst().equals(peer));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyStepIsWholeAndInOrder(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Cluster cluster = new Cluster(network, seed, Timing.USUAL, this);
        cluster.startAll();
        for (int reader = 0; reader <= SHARED_READER; reader++) {
            cluster.commit(RING.get(reader % RING.size()), null, write(reader));
        }
        cluster.runUntilQuiet();

        for (int second = 0; second < SECONDS; second += 4) {
            Runnable mend = harm(cluster, random);
            cluster.after(500 + random.nextInt(3_000), mend);
            for (int ms = 0; ms < 4_000; ms += GAP_MS) {
                edit(cluster, random);
                cluster.runFor(GAP_MS);
            }
        }
        cluster.runUntilQuiet();

        assertThat(stepsAtDesk).isGreaterThan(SECONDS);
        for (Host host : cluster.hosts()) {
            assertThat(host.engine().status().state()).as(host.name()).isEqualTo("ready");
            assertThat(host.engine().held(null, 10)).as(host.name()).isEmpty();
            if (host.tables().peer().tables().containsKey("card")) {
                assertThat(host.tables().rows("card"))
                        .as(host.name())
                        .hasSize(SHARED_READER + 1)
                        .isEqualTo(cluster.host("b0").tables().rows("card"));
            }
        }
        assertThat(cluster.host("desk").tables().rows("title").values())
                .hasSize(TITLES)
                .containsAll(cluster.host("office").tables().rows("title").values());
    }

    /** Returns what ends the fault. */
    private static Runnable harm(Cluster cluster, SplittableRandom random) {
        List<Host> hosts = List.copyOf(cluster.hosts());
        Host host = hosts.get(random.nextInt(hosts.size()));
        String neighbour = List.copyOf(host.neighbours())
                .get(random.nextInt(host.neighbours().size()));
        switch (random.nextInt(4)) {
            case 0 -> host.kill();
            case 1 -> host.wipe();
            case 2 -> {
                host.pause();
                return host::resume;
            }
            default -> {
                cluster.setCut(host.name(), neighbour, true);
                return () -> cluster.setCut(host.name(), neighbour, false);
            }
        }
        return host::start;
    }

    private void edit(Cluster cluster, SplittableRandom random) {
        int branch = random.nextInt(RING.size());
        boolean isOfOffice = random.nextInt(10) == 0;
        Host host = cluster.host(isOfOffice ? "office" : RING.get(branch));
        if (host.isUp() && !host.isPaused()) {
            List<Edit> edits = isOfOffice
                    ? giveOrWithdraw(host, isbn(random.nextInt(TITLES)))
                    : write(random.nextInt(4) == 0 ? SHARED_READER : branch);
            cluster.submit(host.name(), null, edits, _ -> {});
        }
    }

    private List<Edit> giveOrWithdraw(Host office, Value isbn) {
        Table title = table("office", "title");
        return List.of(office.tables().rows("title").values().stream()
                .filter(row -> row.contains(isbn))
                .<Edit>map(row -> new Edit.Delete(title, List.of(row.getFirst())))
                .findAny()
                .orElse(new Edit.Insert(title, Map.of(0, number(++serial), 1, isbn))));
    }

    private List<Edit> write(int reader) {
        Value next = number(++serial);
        List<Edit> edits = new ArrayList<>();
        edits.add(new Edit.Upsert(table("b0", "card"), Map.of(0, number(reader), 1, next)));
        for (int title = 0; title < TITLES; title++) {
            edits.add(new Edit.Upsert(table("b0", "loan"), Map.of(0, number(reader), 1, isbn(title), 2, next)));
        }
        return edits;
    }

    private Table table(String peer, String name) {
        return network.peer(peer).tables().get(name);
    }

    private static Value isbn(int title) {
        return new Value.Text("isbn " + title);
    }

    private static Value number(int n) {
        return new Value.Int(n);
    }

    private static Network network() {
        String card = "CREATE TABLE card (reader INT PRIMARY KEY, serial INT NOT NULL);";
        String title = "CREATE TABLE title (id INT PRIMARY KEY, isbn TEXT NOT NULL UNIQUE);";
        String loan = "CREATE TABLE loan (reader INT, title %s, serial INT NOT NULL, PRIMARY KEY (reader, title));";
        String byId = title + loan.formatted("INT REFERENCES title");
        Map<String, String> schemas =
                new TreeMap<>(Map.of("left", card, "right", byId, "desk", card + byId, "office", title));
        StringBuilder mappings = new StringBuilder("""
            mapping cards_out: b0.card(reader: r, serial: s) -> left.card(reader: r, serial: s).
            mapping cards_on: left.card(reader: r, serial: s) -> desk.card(reader: r, serial: s).
            mapping loans_out: b0.loan(reader: r, title: i, serial: s) -> right.title(id: t, isbn: i), right.loan(reader: r, title: t, serial: s).
            mapping loans_on: right.loan(reader: r, title: t, serial: s), right.title(id: t, isbn: i)
              -> desk.loan(reader: r, title: t, serial: s), desk.title(id: t, isbn: i).
            mapping ids: office.title(id: t, isbn: i) -> right.title(id: t, isbn: i).
            """);
        for (int i = 0; i < RING.size(); i++) {
            schemas.put(RING.get(i), card + loan.formatted("TEXT"));
            mappings.append("""
                mapping cards_%s: %1$s.card(reader: r, serial: s) -> %s.card(reader: r, serial: s).
                mapping loans_%1$s: %1$s.loan(reader: r, title: t, serial: s) -> %2$s.loan(reader: r, title: t, serial: s).
                """.formatted(RING.get(i), RING.get((i + 1) % RING.size())));
        }
        Map<String, String> files = new TreeMap<>(Map.of("mappings/all.map", mappings.toString()));
        schemas.forEach((peer, schema) -> {
            files.put("peers/" + peer + "/schema.sql", schema);
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%1$s:8001\"".formatted(peer));
        });
        return NetworkReader.read(files);
    }
}
