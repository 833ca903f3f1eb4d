package org.crosswalk.lab.third;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.crosswalk.meaning.Claim;
import org.crosswalk.meaning.Image;
import org.crosswalk.meaning.Plan;
import org.crosswalk.meaning.Rel;
import org.crosswalk.meaning.Said;
import org.crosswalk.meaning.Speaker;
import org.crosswalk.meaning.State;
import org.crosswalk.meaning.Tables;
import org.crosswalk.meaning.World;
import org.crosswalk.network.Network;
import org.crosswalk.replay.Change;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/**
 * Layer 1 alone: transactions one at a time, in synchronous rounds, with every speaker of a changed peer stepped by brute force. It has no
 * timelines of events, indexes, readers, tallies, messages or store. It shares {@link State} and {@link Speaker} with the engine.
 */
final class Sequential {
    private record Item(int peer, Rel rel, List<Value> key) {}

    private record Voice(Item item, boolean isLocal) {}

    private record Source(int peer, Item item, Object claim) {}

    private record Input(Item item, long source, int kind, Claim body) {}

    /** How many transactions ended with a speaker that had flipped too often, and the most rounds that any took. */
    int cuts, mostRounds;
    /** How many rows peers heard of by the edition that added them, and how many of those were no longer there. */
    int toldToNewcomers, endedToldToNewcomers;

    private final Plan[] plans;
    /** Those that have yet to be run. */
    private final TreeSet<Tau> editions = new TreeSet<>();
    /** By retired peer. One whose rows are dropped has never said anything. */
    private final Map<String, Tau> silentFrom = new HashMap<>();
    /** By peer: its items after each transaction that changed them. The last are those of now. */
    private final List<TreeMap<Tau, Map<Item, State>>> pasts = new ArrayList<>();

    private final Map<Voice, Said> said = new HashMap<>();
    private final Map<Source, Long> numbers = new HashMap<>();
    private final Map<Source, Long> counts = new HashMap<>();
    /** By round: the peers at which a speaker is waiting for it. */
    private final Map<Integer, Set<Integer>> alarms = new HashMap<>();

    Sequential(Network network, byte[] networkKey, Function<String, byte[]> peerKeys) {
        Map<String, Network> lastOf = new HashMap<>();
        for (Network each : Editions.history(network)) {
            if (each.edition() != null) {
                editions.add(each.edition().stamp());
                lastOf.keySet().stream().filter(name -> !each.peers().containsKey(name))
                        .forEach(name -> silentFrom.putIfAbsent(name, each.edition().keepsRows() ? each.edition().stamp() : Tau.NONE));
            }
            each.peers().keySet().forEach(name -> lastOf.put(name, each));
        }
        plans = lastOf.keySet().stream().map(name -> new Plan(lastOf.get(name), name, networkKey, peerKeys.apply(name)))
                .sorted(java.util.Comparator.comparingInt(plan -> plan.self)).toArray(Plan[]::new);
        Arrays.stream(plans).forEach(_ -> pasts.add(new TreeMap<>(Map.of(Tau.NONE, Map.of()))));
    }

    private World world(int peer, Map<Item, State> items) {
        return new World() {
            @Override
            public State state(Rel rel, List<Value> key) {
                return items.getOrDefault(new Item(peer, plans[peer].rels.get(rel.index), key), State.EMPTY);
            }

            @Override
            public List<List<Value>> find(Rel.Access access, List<Value> values) {
                return items.keySet().stream().filter(item -> item.rel.index == access.rel().index && access.entries(item.key, items.get(item)).contains(values)).map(Item::key).toList();
            }

            @Override
            public World before(Tau txn) {
                return world(peer, pasts.get(peer).lowerEntry(txn).getValue());
            }
        };
    }

    String name(int peer) {
        return plans[peer].peers.get(peer);
    }

    Map<List<Object>, Object> images(String name) {
        runEditions(Tau.NEVER);
        int peer = plans[plans.length - 1].peer(name);
        Map<List<Object>, Object> images = new HashMap<>();
        pasts.get(peer).lastEntry().getValue().forEach((item, state) -> images.compute(List.of(item.rel.index, item.key), (_, _) -> state.describe(item.rel)));
        return images;
    }

    /** The live rows as mappings read them, without provenance. */
    Set<String> values(String name) {
        runEditions(Tau.NEVER);
        Plan plan = plans[plans[plans.length - 1].peer(name)];
        Map<Item, State> items = pasts.get(plan.self).lastEntry().getValue();
        Set<String> values = new TreeSet<>();
        for (Item item : items.keySet()) {
            if (item.rel.table != null && !item.rel.isBindings && new Tables(plan, world(plan.self, items)).row(item.rel, item.key) instanceof Image row) {
                values.add(item.rel.table.name() + Arrays.stream(row.values()).map(Values::text).toList());
            }
        }
        return values;
    }

    boolean hasEdits(Tau stamp, byte[] logged) {
        return !Change.readLogged(plans[stamp.origin()], stamp, logged).isEmpty();
    }

    /** An edition steps every speaker of every peer, whether it concerns that or not. */
    private void runEditions(Tau before) {
        while (!editions.isEmpty() && editions.first().isBefore(before)) {
            Tau stamp = editions.pollFirst();
            run(stamp, new ArrayList<>(), new TreeSet<>(Arrays.stream(plans).map(plan -> plan.self).toList()));
            for (Plan plan : plans) {
                pasts.get(plan.self).lastEntry().getValue().forEach((item, state) -> {
                    if (plan.at(Tau.NONE).since.equals(stamp) && item.rel.table != null && !item.rel.isBindings) {
                        toldToNewcomers++;
                        endedToldToNewcomers += state.live(item.rel.at(stamp)) == null && state.inputs.stream().anyMatch(input -> input.claim().birth().isSome()) ? 1 : 0;
                    }
                });
            }
        }
    }

    void run(Tau stamp, byte[] logged) {
        runEditions(stamp);
        int origin = stamp.origin();
        List<Input> inputs = new ArrayList<>();
        Change.readLogged(plans[origin], stamp, logged).forEach(own -> inputs.add(new Input(new Item(origin, own.rel, own.row), State.OWN, own.kind, own.body)));
        run(stamp, inputs, new TreeSet<>());
    }

    private void run(Tau stamp, List<Input> inputs, Set<Integer> peers) {
        said.replaceAll((_, last) -> last.settled());
        Map<Voice, Said> settled = new HashMap<>(said);
        for (int round = 0; !inputs.isEmpty() || !peers.isEmpty() || !alarms.isEmpty(); round++) {
            mostRounds = Math.max(mostRounds, round);
            inputs.sort((one, other) -> State.compare(one.kind, one.body, other.kind, other.body));
            boolean endsHop = (round + 1) % Tau.ROUNDS_OF_A_HOP == 0;
            if (alarms.remove(round) instanceof Set<Integer> woken) {
                peers.addAll(woken);
            } else if (inputs.isEmpty() && !endsHop) {
                continue;
            }
            for (Input input : inputs) {
                peers.add(input.item.peer);
                TreeMap<Tau, Map<Item, State>> past = pasts.get(input.item.peer);
                Map<Item, State> items = past.computeIfAbsent(stamp, _ -> new HashMap<>(past.lastEntry().getValue()));
                items.put(input.item, items.getOrDefault(input.item, State.EMPTY).next(input.item.rel, stamp, input.source, input.kind, input.body));
            }
            inputs.clear();
            for (int peer : peers) {
                speak(peer, stamp.inRound(round), settled, inputs);
            }
            if (endsHop) {
                peers.clear();
            }
        }
        cuts += said.values().stream().anyMatch(last -> last.withheld() != 0 && last.flips() > 0) ? 1 : 0;
    }

    private void speak(int peer, Tau tau, Map<Voice, Said> settled, List<Input> inputs) {
        Map<Item, State> items = pasts.get(peer).lastEntry().getValue();
        Map<Source, TreeMap<Tau, Long>> members = new LinkedHashMap<>();
        for (Item item : tau.isBefore(silentFrom.getOrDefault(name(peer), Tau.NEVER)) ? items.keySet() : Set.<Item>of()) {
            for (Voice voice : List.of(new Voice(item, true), new Voice(item, false))) {
                if (voice.isLocal ? !item.rel.speaksHere : !item.rel.speaksAbroad || !tau.endOfHop().equals(tau) && !item.rel.at(tau).isEager) {
                    continue;
                }
                Speaker speaker = new Speaker(plans[peer], world(peer, items), item.rel, item.key, voice.isLocal, tau.txn());
                Said last = said.getOrDefault(voice, Said.NOTHING);
                said.put(voice, speaker.step(settled.getOrDefault(voice, Said.NOTHING), last, tau.round()));
                if (speaker.alarm != 0) {
                    alarms.computeIfAbsent(speaker.alarm, _ -> new TreeSet<>()).add(peer);
                }
                last.changeTo(said.get(voice), speaker.dead, (given, kind, body) -> {
                    Item to = new Item(given.peer(), plans[given.peer()].landing(given.head(), given.subject()), plans[given.peer()].open(given.row()));
                    if (given.isCounted()) {
                        members.computeIfAbsent(new Source(peer, to, given.claim().withMember(Tau.NONE)), _ -> new TreeMap<>())
                                .merge(given.claim().member(), kind == State.END ? -1L : 1L, Long::sum);
                    } else {
                        inputs.add(new Input(to, given.source() == org.crosswalk.meaning.KeyedEdit.SOURCE ? State.OWN : number(new Source(peer, to, given.source())), kind, body));
                    }
                });
            }
        }
        members.forEach((source, differences) -> differences.forEach((member, more) -> {
            long after = counts.merge(source, more, Long::sum);
            int kind = State.kindOfCount(after - more, after, member);
            if (kind >= 0) {
                inputs.add(new Input(source.item, number(source), kind, (kind == State.START ? (Claim) source.claim : Claim.NOTHING).withMember(member)));
            }
        }));
    }

    private long number(Source source) {
        return numbers.computeIfAbsent(source, _ -> numbers.size() + 1L);
    }
}
