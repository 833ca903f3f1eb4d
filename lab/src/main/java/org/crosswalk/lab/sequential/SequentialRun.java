package org.crosswalk.lab.sequential;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.CorrectedKey;
import org.crosswalk.core.meaning.Given;
import org.crosswalk.core.meaning.KeyedEdit;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Said;
import org.crosswalk.core.meaning.Speaker;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Frozen;
import org.crosswalk.core.replay.FrozenSpeaker;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;

/**
 * Runs a log one transaction at a time, in synchronous rounds, and steps every speaker of a changed peer by brute force. It has no timelines of
 * events, readers, messages or store.
 */
public final class SequentialRun {
    private record Voice(int peer, Item item, boolean isLocal) {}

    /** One sender's statement about an item. */
    private record Source(int sender, int peer, Item item, Object name) {}

    private record Match(Voice voice, int head, Claim claim) {}

    /** By the number of the peer. */
    private final SortedMap<Integer, Receiver> peers = new TreeMap<>();
    /** By retired peer. One whose rows are dropped has never said anything. */
    private final Map<String, Tau> silentFrom = new HashMap<>();

    private final Map<Voice, Said> said = new HashMap<>();

    /** How often each has started. */
    private final Multiset<Object> matches = HashMultiset.create();

    private final Map<Source, Long> sources = new HashMap<>();
    /** By peer: what the next round will tell it. */
    private final Map<Integer, List<Input>> inputs = new TreeMap<>();
    /** By round: the peers at which a speaker is waiting for it. */
    private final Map<Integer, Set<Integer>> alarms = new HashMap<>();

    private final Set<Tau> editions = new HashSet<>();
    private final Set<Tau> lateStarts = new HashSet<>();
    /** By tau, the corrections that a peer has kept. */
    private final ListMultimap<Tau, Map.Entry<Integer, Change>> kept = ArrayListMultimap.create();

    /** What stands in for some of a voice's claims. */
    private final ListMultimap<Voice, Frozen> frozen = LinkedListMultimap.create();

    private final NavigableSet<Tau> done = new TreeSet<>();
    /** The entries with which peers have kept guards. Each changes the past. */
    private final Set<Tau> keptGuards;

    private final Set<Tau> withEdits = new HashSet<>();
    private int cutTransactions;
    private int mostRounds;

    /** It has run nothing yet. */
    public SequentialRun(Log log) {
        Map<String, Network> lastOf = new HashMap<>();
        for (Network each : log.editions()) {
            if (each.edition() != null) {
                editions.add(each.edition().stamp());
                Tau end = each.edition().keepsRows() ? each.edition().stamp() : Tau.NONE;
                Sets.difference(lastOf.keySet(), each.peers().keySet())
                        .forEach(retired -> silentFrom.putIfAbsent(retired, end));
            }
            each.peers().keySet().forEach(name -> lastOf.put(name, each));
        }
        lastOf.forEach((name, network) -> {
            Plan plan = log.plan(network, name);
            peers.put(plan.self, new Receiver(plan));
            takeDecisions(plan, log.entries());
        });
        keptGuards = keptGuardsOf(log);
    }

    /** What a peer has logged about editions and ended guards depends on when it heard of them, and so is input here. */
    private void takeDecisions(Plan plan, SortedMap<Tau, byte[]> entries) {
        SortedMap<Tau, Tau> starts = Log.lateStarts(plan, entries);
        plan.startLate(starts);
        lateStarts.addAll(starts.values());
        for (FrozenSpeaker speaker : Log.frozenSpeakers(plan, entries).values()) {
            frozen.putAll(
                    new Voice(plan.self, new Item(plan.rels.get(speaker.table()), speaker.key()), speaker.isLocal()),
                    speaker.parts());
        }
        Iterables.concat(Log.keptCorrections(plan, entries), Log.briefClaims(plan, entries))
                .forEach(change -> kept.put(change.tau, Map.entry(plan.self, change)));
    }

    /** Whether the log has all that has been run, and nothing else that is as early, and no edition, after which peers can log something of the past. */
    public boolean isBeginningOf(Log log) {
        if (!keptGuards.equals(keptGuardsOf(log))) {
            return false;
        }
        return (done.isEmpty() && log.editions().size() == editions.size() + 1)
                || (log.editions().size() == 1
                        && stamps(log).headSet(done.last(), true).equals(done));
    }

    private Set<Tau> keptGuardsOf(Log log) {
        return peers.values().stream()
                .flatMap(peer -> Log.withKeptGuards(peer.plan(), log.entries()).stream())
                .collect(Collectors.toSet());
    }

    /** Runs the rest of such a log. */
    public void catchUp(Log log) {
        for (Tau stamp : rest(log)) {
            done.add(stamp);
            if (stamp.isEdition()) {
                run(stamp, new TreeSet<>(peers.keySet()));
            } else if (log.entries().get(stamp) instanceof byte[] entry) {
                enter(stamp, entry);
            } else {
                run(stamp, new TreeSet<>());
            }
        }
    }

    /** The stamps of the log that it has not run. */
    public NavigableSet<Tau> rest(Log log) {
        return new TreeSet<>(Sets.difference(stamps(log), done));
    }

    public String origin(Tau stamp) {
        return name(peer(stamp.origin()).plan());
    }

    public Receiver at(String peer) {
        return peers.values().stream()
                .filter(receiver -> name(receiver.plan()).equals(peer))
                .findFirst()
                .orElseThrow();
    }

    public boolean keepsGuards(Tau stamp) {
        return keptGuards.contains(stamp);
    }

    public boolean hasEdits(Tau stamp) {
        return withEdits.contains(stamp);
    }

    /** How many transactions ended with a speaker that had flipped too often. */
    public int cutTransactions() {
        return cutTransactions;
    }

    public int mostHops() {
        return mostRounds / Tau.ROUNDS_OF_A_HOP;
    }

    private NavigableSet<Tau> stamps(Log log) {
        NavigableSet<Tau> stamps = new TreeSet<>(
                Sets.union(Sets.union(editions, lateStarts), log.entries().keySet()));
        // A kept guard ends under a stamp that no entry has.
        kept.keySet().stream().filter(tau -> !tau.isEdition()).forEach(tau -> stamps.add(tau.txn()));
        return stamps;
    }

    private void enter(Tau stamp, byte[] logged) {
        for (Change own : Change.readLogged(peer(stamp.origin()).plan(), stamp, logged)) {
            withEdits.add(stamp);
            tell(
                    stamp.origin(),
                    new Input(new Item(own.rel, own.row), stamp, State.OWN, own.kind, own.body, null, false));
        }
        run(stamp, new TreeSet<>());
    }

    /** @param changed the peers whose speakers are to be stepped until the hop ends */
    private void run(Tau stamp, Set<Integer> changed) {
        said.replaceAll((_, last) -> last.settled());
        Map<Voice, Said> settled = new HashMap<>(said);
        kept.keySet().stream().filter(stamp::isOfSameTxn).forEach(tau -> alarms.put(tau.round(), new TreeSet<>()));
        frozen.values().stream()
                .flatMap(part -> part.events().stream())
                .filter(event -> stamp.isOfSameTxn(event.tau))
                .forEach(event -> alarms.put(event.tau.round(), new TreeSet<>()));
        for (int round = 0; !inputs.isEmpty() || !changed.isEmpty() || !alarms.isEmpty(); round++) {
            mostRounds = Math.max(mostRounds, round);
            boolean endsHop = (round + 1) % Tau.ROUNDS_OF_A_HOP == 0;
            if (alarms.remove(round) instanceof Set<Integer> woken) {
                changed.addAll(woken);
            } else if (inputs.isEmpty() && !endsHop) {
                continue;
            }
            kept.get(stamp.inRound(round)).forEach(each -> tellKept(each.getKey(), each.getValue()));
            sendFrozen(stamp.inRound(round));
            changed.addAll(inputs.keySet());
            inputs.forEach((peer, told) -> peer(peer).take(told));
            inputs.clear();
            for (int peer : changed) {
                speak(peer(peer), stamp.inRound(round), settled);
            }
            if (endsHop) {
                changed.clear();
            }
        }
        cutTransactions += said.values().stream().anyMatch(last -> last.withheld() != 0 && last.flips() > 0) ? 1 : 0;
    }

    private void speak(Receiver peer, Tau tau, Map<Voice, Said> settled) {
        if (tau.isAtLeast(silentFrom.getOrDefault(name(peer.plan()), Tau.NEVER))) {
            return;
        }
        Snapshot now = peer.now();
        for (Item item : now.items().keySet()) {
            Rel rel = item.rel();
            if (rel.speaksHere()) {
                step(new Voice(peer.plan().self, item, true), now, tau, settled);
            }
            if (rel.speaksAbroad() && (tau.endOfHop().equals(tau) || rel.isEager())) {
                step(new Voice(peer.plan().self, item, false), now, tau, settled);
            }
        }
    }

    private void step(Voice voice, Snapshot now, Tau tau, Map<Voice, Said> settled) {
        Speaker speaker =
                new Speaker(peer(voice.peer).plan(), now, voice.item.rel(), voice.item.key(), voice.isLocal, tau.txn());
        Said last = said.getOrDefault(voice, Said.NOTHING);
        Said next = speaker.step(settled.getOrDefault(voice, Said.NOTHING), last, tau.round());
        said.put(voice, next);
        if (speaker.alarm() != 0) {
            alarms.computeIfAbsent(speaker.alarm(), _ -> new TreeSet<>()).add(voice.peer);
        }
        last.changeTo(next, speaker.dead(), (given, kind, body) -> {
            if (frozen.isEmpty()
                    || frozen.get(voice).stream()
                            .noneMatch(part -> part.covers(given.peer(), given.head(), given.row()))) {
                send(voice, given, tau.next(), kind, body);
            }
        });
    }

    private void sendFrozen(Tau tau) {
        frozen.forEach((voice, part) -> {
            for (Change event : Iterables.filter(part.events(), each -> each.tau.equals(tau))) {
                Given given =
                        new Given(part.peer(), event.head, event.row, List.of(event.key), 0, event.source, event.body);
                int kind = event.kind != Change.COUNT ? event.kind : event.count > 0 ? State.START : State.END;
                send(voice, given, tau, kind, event.body);
            }
        });
    }

    private void send(Voice voice, Given given, Tau tau, int kind, Claim body) {
        Plan plan = peer(given.peer()).plan();
        Item item = new Item(plan.landing(given.head(), given.subject()), plan.open(given.row()));
        boolean isFromAbroad = given.peer() != voice.peer;
        if (given.isCounted()) {
            Claim claim = given.claim();
            long source = number(new Source(voice.peer, given.peer(), item, claim.withMember(Tau.NONE)));
            Object saying = List.of(new Match(voice, given.head(), claim), source);
            // One that is said again is another match, and its end is not that of the first.
            Object match = List.of(saying, kind == State.END ? matches.count(saying) : matches.add(saying, 1) + 1);
            tell(given.peer(), new Input(item, tau, source, kind, claim, match, isFromAbroad));
        } else {
            long source = given.source() == KeyedEdit.SOURCE
                    ? State.OWN
                    : number(new Source(voice.peer, given.peer(), item, given.source()));
            Claim landed = CorrectedKey.asLanded(item.rel(), item.key(), body);
            tell(given.peer(), new Input(item, tau, source, kind, landed, null, isFromAbroad));
        }
    }

    private void tellKept(int peer, Change change) {
        Item item = new Item(change.rel, change.row);
        long source = number(new Source(peer, peer, item, change.source));
        tell(peer, new Input(item, change.tau, source, change.kind, change.body, null, false));
    }

    private void tell(int peer, Input input) {
        inputs.computeIfAbsent(peer, _ -> new ArrayList<>()).add(input);
    }

    private long number(Source source) {
        return sources.computeIfAbsent(source, _ -> sources.size() + 1L);
    }

    private Receiver peer(int number) {
        return requireNonNull(peers.get(number));
    }

    private static String name(Plan plan) {
        return plan.peers.get(plan.self);
    }
}
