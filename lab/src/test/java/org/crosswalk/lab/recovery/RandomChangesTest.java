package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.definition.DefinitionException;
import org.crosswalk.lab.sequential.FreshEngines;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.lab.simulation.check.Expectation;
import org.crosswalk.lab.simulation.check.Scene;
import org.crosswalk.lab.simulation.script.Blueprint;
import org.crosswalk.lab.simulation.script.Case;
import org.crosswalk.lab.simulation.script.Dice;
import org.crosswalk.lab.simulation.script.Feature;
import org.crosswalk.lab.simulation.script.Menu;
import org.crosswalk.lab.simulation.script.RandomEdits;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.network.Trust;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random networks whose definition changes in the midst of edits and power cuts must end as their sequential run does. */
class RandomChangesTest {

    private static final int LESSENINGS = 12;
    private static final Set<Feature> FEATURES = EnumSet.complementOf(EnumSet.of(Feature.HOT_ROWS, Feature.MARKS));

    @ParameterizedTest
    @MethodSource("seeds")
    void peersChangeTheirDefinitionOneByOne(long seed) {
        new Play(seed).changeDefinitions();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void mappingsAreAddedUnderLoad(long seed) {
        new Play(seed).addMappings();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void tablesAndColumnsAreAddedUnderLoad(long seed) {
        new Play(seed).grow();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void columnsWithDefaultsAreAddedUnderLoad(long seed) {
        new Play(seed).addDefaults();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aDiskIsLostWhileAChangeIsFollowed(long seed) {
        new Play(seed).changeAndWipe();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aDiskIsLostBetweenAChangeAndItsUndoingWhileAPeerIsAway(long seed) {
        new Play(seed).changeBackInAnOutage();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void manyPeersAreOldCopiesAtOnce(long seed) {
        new Play(seed).restoreMany();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("crosswalk.seeds", 20));
    }

    static final class Play {
        private final long seed;
        private final SplittableRandom random;
        private final Blueprint blueprint;
        private final Network whole;
        private final Cluster cluster;
        private final List<Host> hosts;

        Play(long seed) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            blueprint = Case.drawn(seed, new Menu(FEATURES, Set.of())).blueprint();
            whole = blueprint.read();
            cluster = new Cluster(whole, seed, Timing.drawn(random), new Observer() {
                @Override
                public void stepped(String peer, Step step, Tables tables) {
                    step.changes().forEach(change -> requireValues(change, "seed " + seed + " at " + peer));
                }
            });
            hosts = List.copyOf(cluster.hosts());
        }

        void changeDefinitions() {
            List<Network> versions = List.of(whole, variant(), variant());
            for (int round = 0; round < 4; round++) {
                Network next = versions.get(random.nextInt(versions.size()));
                for (Host host : hosts) {
                    if (round > 0 && random.nextInt(5) == 0) {
                        // A mistake, which is soon put right.
                        redefine(host, variant());
                    }
                    redefine(host, next);
                }
                edit(6);
                settle(next);
            }
        }

        void changeAndWipe() {
            cluster.startAll();
            edit(8);
            settle(whole);
            for (Network next : List.of(variant(), variant(), whole)) {
                hosts.forEach(host -> redefine(host, next));
                wipeOne();
                edit(6);
                settle(next);
            }
        }

        /** The one that is away either misses both changes, or gets each while it is offline. */
        void changeBackInAnOutage() {
            cluster.startAll();
            edit(8);
            settle(whole);
            for (int round = 0; round < 2; round++) {
                Host away = hosts.get(random.nextInt(hosts.size()));
                boolean missesThem = random.nextBoolean();
                away.setOffline(true);
                cluster.runFor(1_000);
                for (Network next : List.of(variant(), whole)) {
                    hosts.stream()
                            .filter(host -> !missesThem || !host.equals(away))
                            .forEach(host -> redefine(host, next));
                    cluster.runFor(1L << random.nextInt(15));
                    if (!next.equals(whole)) {
                        wipeOne();
                        cluster.runFor(1L << random.nextInt(15));
                    }
                }
                edit(4);
                away.setOffline(false);
                cluster.runFor(1_000);
                settle(whole);
            }
        }

        private void wipeOne() {
            Host struck = hosts.get(random.nextInt(hosts.size()));

            cluster.runUntil(() -> !struck.isUp() || struck.engine().status().onOneDisk() == 0, Cluster.QUIET_MS);
            if (struck.isUp() && struck.engine().status().onOneDisk() == 0) {
                struck.wipe();
                struck.start();
            }
        }

        void addMappings() {
            Map<String, Integer> rounds = new TreeMap<>();
            whole.mappings().forEach(mapping -> rounds.put(mapping.name(), random.nextInt(4)));
            for (int round = 0; round < 4; round++) {
                int now = round;
                Network next = new Network(
                        whole.peers(),
                        whole.mappings().stream()
                                .filter(mapping -> rounds.getOrDefault(mapping.name(), 0) <= now)
                                .toList());
                hosts.forEach(host -> redefine(host, next));
                edit(10);
                settle(next);
            }
        }

        void grow() {
            List<Blueprint> history = new ArrayList<>(List.of(blueprint));
            while (history.size() < 4) {
                Network later = history.getFirst().read();
                history.addFirst(lessened(
                        history.getFirst(),
                        earlier ->
                                new DefinitionChange(earlier, later).dangers().isEmpty()));
            }
            for (Blueprint next : history) {
                hosts.forEach(host -> redefine(host, next.read()));
                edit(10);
                settle(next.read());
            }
        }

        void addDefaults() {
            cluster.startAll();
            edit(15);
            List<Table.Column> added = new ArrayList<>();
            for (int round = 0; round < 3; round++) {
                if (round == 1 && random.nextBoolean()) {
                    added.set(0, column(0));
                } else {
                    added.add(column(added.size()));
                }
                Network next = withColumns(whole, added);
                for (Host host : hosts) {
                    redefine(host, next);
                }
                edit(10);
                if (round == 2 || random.nextBoolean()) {
                    settle(next);
                }
            }
        }

        private Table.Column column(int number) {
            return new Table.Column(
                    "added" + number,
                    Type.of(Type.Kind.INTEGER),
                    number % 2 == seed % 2,
                    new Value.Int(random.nextInt(9)));
        }

        /** In every table. */
        private static Network withColumns(Network network, List<Table.Column> columns) {
            UnaryOperator<Table> widen = table -> new Table(
                    table.name(),
                    Stream.concat(table.columns().stream(), columns.stream()).toList(),
                    table.key(),
                    table.uniques(),
                    table.foreignKeys(),
                    table.checks(),
                    table.indexes(),
                    table.generators());
            UnaryOperator<List<Mapping.Atom>> follow = atoms -> atoms.stream()
                    .map(atom -> new Mapping.Atom(widen.apply(atom.table()), atom.terms()))
                    .toList();
            TreeMap<String, Peer> peers = new TreeMap<>(network.peers());
            peers.replaceAll((name, peer) -> new Peer(
                    name,
                    peer.api(),
                    peer.link(),
                    new LinkedHashMap<>(Maps.transformValues(peer.tables(), widen::apply)),
                    peer.trust()));
            return new Network(
                    peers,
                    network.mappings().stream()
                            .map(old -> new Mapping(
                                    old.name(),
                                    old.source(),
                                    old.target(),
                                    old.variables(),
                                    follow.apply(old.body()),
                                    old.conditions(),
                                    follow.apply(old.head())))
                            .toList());
        }

        void restoreMany() {
            cluster.startAll();
            edit(6);
            settle(whole);
            Map<String, MemoryStore> backups = new TreeMap<>();
            hosts.forEach(host -> backups.put(host.name(), host.disk().copy()));
            for (int round = 0; round < 3; round++) {
                edit(6);
                settle(whole);
                // Every transaction must survive somewhere, so those that are struck have made none since their backup.
                List<Host> struck =
                        hosts.stream().filter(_ -> random.nextInt(3) > 0).toList();
                struck.forEach(host -> backups.put(host.name(), host.disk().copy()));
                List<Host> others = new ArrayList<>(hosts);
                others.removeAll(struck);
                others.forEach(host -> edit(host));
                settle(whole);
                struck.forEach(host -> host.restore(Objects.requireNonNull(backups.get(host.name()))));
                for (Host host : struck) {
                    host.start();
                    edit(2);
                }
                settle(whole);
            }
        }

        private static void requireValues(Step.Change change, String where) {
            List<Value> row = Objects.requireNonNullElse(change.row(), List.of());
            for (int i = 0; i < row.size(); i++) {
                Table.Column column = change.table().columns().get(i);
                assertThat(column.notNull() && column.name().startsWith("added") && row.get(i) instanceof Value.Null)
                        .as("%s: NULL in %s", where, column.name())
                        .isFalse();
            }
        }

        private void redefine(Host host, Network network) {
            host.redefine(network);
            host.start();
            edit(2);
        }

        /** The network without some of its mappings and trust policies, some parts of those and some constraints. */
        private Network variant() {
            Network less = lessened(
                            blueprint,
                            other ->
                                    new DefinitionChange(other, whole).dangers().isEmpty()
                                            && new DefinitionChange(whole, other)
                                                    .dangers()
                                                    .isEmpty())
                    .read();
            Trust none = new Trust(Trust.Rules.NONE, Map.of(), Set.of());
            TreeMap<String, Peer> peers = new TreeMap<>();
            less.peers()
                    .forEach((name, peer) -> peers.put(
                            name,
                            random.nextInt(3) > 0
                                    ? peer
                                    : new Peer(name, peer.api(), peer.link(), peer.tables(), none)));

            return new Network(
                    peers,
                    less.mappings().stream().filter(_ -> random.nextInt(6) > 0).toList());
        }

        private Blueprint lessened(Blueprint first, Predicate<Network> isWanted) {
            Blueprint less = first;
            for (int i = 0; i < LESSENINGS; i++) {
                List<Blueprint> choices = less.smaller().toList();
                Blueprint next = choices.get(random.nextInt(choices.size()));
                try {
                    DefinitionChange change = new DefinitionChange(whole, next.read());
                    less = change.peers().changed().isEmpty()
                                    && change.peers().removed().isEmpty()
                                    && isWanted.test(change.after())
                            ? next
                            : less;
                } catch (DefinitionException _) {
                    // The rest refers to that part.
                }
            }
            return less;
        }

        private void edit(int times) {
            for (int i = 0; i < times; i++) {
                Host host = hosts.get(random.nextInt(hosts.size()));
                if (host.isUp() && random.nextInt(8) == 0) {
                    host.cutPower();
                    host.start();
                } else if (host.isUp()) {
                    edit(host);
                }
                cluster.runFor(1L << random.nextInt(12));
            }
        }

        private void edit(Host host) {
            List<Edit> edits = RandomEdits.drawn(new Dice(random.nextLong(), FEATURES), host.tables()).stream()
                    .map(change -> change.toEdit(host.tables().peer()))
                    .toList();
            cluster.submit(host.name(), null, edits, _ -> {});
        }

        private void settle(Network network) {
            long latest = hosts.stream()
                    .mapToLong(host -> host.network().since().clock())
                    .max()
                    .orElseThrow();
            for (Host host : hosts) {
                if (!host.network().meansTheSameAs(network)
                        || host.network().since().clock() < latest) {
                    host.redefine(network);
                }
                host.start();
            }
            Network line = hosts.getFirst().network();
            cluster.runUntilQuiet();
            Expectation.of(Log.of(line, cluster), FreshEngines.Redefinition.PLAIN)
                    .require(new Scene(line, cluster));
        }
    }
}
