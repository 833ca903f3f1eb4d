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
import org.crosswalk.meaning.Plan;
import org.crosswalk.meaning.Rel;
import org.crosswalk.meaning.Said;
import org.crosswalk.meaning.Speaker;
import org.crosswalk.meaning.State;
import org.crosswalk.meaning.Tau;
import org.crosswalk.meaning.World;
import org.crosswalk.network.Network;
import org.crosswalk.replay.Change;
import org.crosswalk.value.Value;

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

    private final Plan[] plans;
    /** By peer: its items after each transaction that changed them. The last are those of now. */
    private final List<TreeMap<Long, Map<Item, State>>> pasts = new ArrayList<>();

    private final Map<Voice, Said> said = new HashMap<>();
    private final Map<Source, Long> numbers = new HashMap<>();
    private final Map<Source, Long> counts = new HashMap<>();
    /** By round: the peers at which a speaker is waiting for it. */
    private final Map<Integer, Set<Integer>> alarms = new HashMap<>();

    Sequential(Network network, byte[] networkKey, Function<String, byte[]> peerKeys) {
        plans = network.peers().keySet().stream().map(name -> new Plan(network, name, networkKey, peerKeys.apply(name))).toArray(Plan[]::new);
        Arrays.stream(plans).forEach(_ -> pasts.add(new TreeMap<>(Map.of(0L, Map.of()))));
    }

    private World world(int peer, Map<Item, State> items) {
        return new World() {
            @Override
            public State state(Rel rel, List<Value> key) {
                return items.getOrDefault(new Item(peer, rel, key), State.EMPTY);
            }

            @Override
            public List<List<Value>> find(Rel.Access access, List<Value> values) {
                return items.keySet().stream().filter(item -> item.rel == access.rel() && access.entries(item.key, items.get(item)).contains(values)).map(Item::key).toList();
            }

            @Override
            public World before(long txn) {
                return world(peer, pasts.get(peer).lowerEntry(txn).getValue());
            }
        };
    }

    Map<List<Object>, Object> images(int peer) {
        Map<List<Object>, Object> images = new HashMap<>();
        pasts.get(peer).lastEntry().getValue().forEach((item, state) -> images.compute(List.of(item.rel.index, item.key), (_, _) -> state.describe(item.rel)));
        return images;
    }

    void run(long stamp, byte[] logged) {
        int origin = Tau.origin(stamp);
        List<Input> inputs = new ArrayList<>();
        Change.readLogged(plans[origin], stamp, logged).forEach(own -> inputs.add(new Input(new Item(origin, own.rel, own.row), State.OWN, own.kind, own.body)));
        said.replaceAll((_, last) -> last.settled());
        Map<Voice, Said> settled = new HashMap<>(said);
        Set<Integer> peers = new TreeSet<>();
        for (int round = 0; !inputs.isEmpty() || !peers.isEmpty() || !alarms.isEmpty(); round++) {
            mostRounds = Math.max(mostRounds, round);
            inputs.sort((one, other) -> State.compare(one.kind, one.body, other.kind, other.body));
            boolean endsHop = Tau.endOfHop(round) == round;
            if (alarms.remove(round) instanceof Set<Integer> woken) {
                peers.addAll(woken);
            } else if (inputs.isEmpty() && !endsHop) {
                continue;
            }
            for (Input input : inputs) {
                peers.add(input.item.peer);
                TreeMap<Long, Map<Item, State>> past = pasts.get(input.item.peer);
                Map<Item, State> items = past.computeIfAbsent(stamp, _ -> new HashMap<>(past.lastEntry().getValue()));
                items.put(input.item, items.getOrDefault(input.item, State.EMPTY).next(input.item.rel, stamp, input.source, input.kind, input.body));
            }
            inputs.clear();
            for (int peer : peers) {
                speak(peer, stamp + round, settled, inputs);
            }
            if (endsHop) {
                peers.clear();
            }
        }
        cuts += said.values().stream().anyMatch(last -> last.withheld() != 0 && last.flips() > 0) ? 1 : 0;
    }

    private void speak(int peer, long tau, Map<Voice, Said> settled, List<Input> inputs) {
        Map<Item, State> items = pasts.get(peer).lastEntry().getValue();
        Map<Source, TreeMap<Long, Long>> members = new LinkedHashMap<>();
        for (Item item : items.keySet()) {
            for (Voice voice : List.of(new Voice(item, true), new Voice(item, false))) {
                if (voice.isLocal ? !item.rel.speaksHere : !item.rel.speaksAbroad || Tau.endOfHop(tau) != tau && !item.rel.isEager) {
                    continue;
                }
                Speaker speaker = new Speaker(plans[peer], world(peer, items), item.rel, item.key, voice.isLocal, Tau.txn(tau));
                Said last = said.getOrDefault(voice, Said.NOTHING);
                said.put(voice, speaker.step(settled.getOrDefault(voice, Said.NOTHING), last, Tau.round(tau)));
                if (speaker.alarm != 0) {
                    alarms.computeIfAbsent(speaker.alarm, _ -> new TreeSet<>()).add(peer);
                }
                last.changeTo(said.get(voice), speaker.dead, (given, kind, body) -> {
                    Item to = new Item(given.peer(), plans[given.peer()].landing(given.head(), given.subject()), plans[given.peer()].open(given.row()));
                    if (given.isCounted()) {
                        members.computeIfAbsent(new Source(peer, to, given.claim().withMember(0)), _ -> new TreeMap<>())
                                .merge(given.claim().member(), kind == State.END ? -1L : 1L, Long::sum);
                    } else {
                        inputs.add(new Input(to, number(new Source(peer, to, given.source())), kind, body));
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
