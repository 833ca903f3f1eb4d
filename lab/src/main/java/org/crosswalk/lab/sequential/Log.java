package org.crosswalk.lab.sequential;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.KeptCorrection;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.FrozenSpeaker;
import org.crosswalk.core.request.Signatures;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.core.store.Store;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;

/** The transactions that a cluster's peers have logged, read off their disks, with all that is needed to run them again. */
public record Log(Network network, Cluster cluster, SortedMap<Tau, byte[]> entries) {
    public static Log of(Network network, Cluster cluster) {
        SortedMap<Tau, byte[]> entries = new TreeMap<>();
        cluster.hosts().forEach(host -> entries.putAll(on(host.disk())));
        return new Log(network, cluster, entries);
    }

    /** Those of the disk's owner. */
    public static SortedMap<Tau, byte[]> on(Store disk) {
        SortedMap<Tau, byte[]> entries = new TreeMap<>();
        new Batch(disk)
                .forEach(
                        Space.LOG.key(),
                        (key, entry) -> entries.put(Decoder.ofKey(key).tau(), entry));
        return entries;
    }

    /** Those of a peer's that change nothing there, as the one with which it takes an edition. */
    public static Set<Tau> withoutEdits(Host host, Cluster cluster) {
        Plan plan = new Plan(host.network(), host.name(), cluster.networkKey(), host.peerKey());
        return Maps.filterEntries(
                        on(host.disk()),
                        entry -> Change.readLogged(plan, entry.getKey(), entry.getValue())
                                .isEmpty())
                .keySet();
    }

    /** Those that have no change and answer no request, but end with a page of kept history. */
    public static Set<Tau> withKeptHistory(Store disk) {
        byte[] start = Signatures.appendNone(new Encoder().number(0)).toBytes();
        return Maps.filterValues(on(disk), entry -> {
                    Decoder in = new Decoder(entry);
                    in.tau();
                    return Bytes.asList(start).stream().allMatch(octet -> in.hasMore() && in.octet() == octet)
                            && in.hasMore();
                })
                .keySet();
    }

    /** Those with which a peer has kept a guard until it heard of its end. */
    public static Set<Tau> withKeptGuards(Host host, Cluster cluster) {
        return withKeptGuards(
                new Plan(host.network(), host.name(), cluster.networkKey(), host.peerKey()), on(host.disk()));
    }

    static Set<Tau> withKeptGuards(Plan plan, SortedMap<Tau, byte[]> entries) {
        return Set.copyOf(Maps.filterEntries(
                        entries,
                        entry -> entry.getKey().origin() == plan.self
                                && Change.readEntry(plan, entry.getKey(), entry.getValue()).stream()
                                        .anyMatch(change -> change.isBrief()
                                                && change.kind == State.END
                                                && !change.tau.isEdition()))
                .keySet());
    }

    /** By edition, from when a peer has run it. */
    static SortedMap<Tau, Tau> lateStarts(Plan plan, SortedMap<Tau, byte[]> entries) {
        SortedMap<Tau, Tau> starts = new TreeMap<>();
        changes(plan, entries)
                .filter(Change::isLateStart)
                .forEach(start -> starts.merge(start.txn, start.tau, Tau::max));
        return starts;
    }

    /** What a peer has logged of the parents that had ended when an edition came. */
    static List<Change> briefClaims(Plan plan, SortedMap<Tau, byte[]> entries) {
        return changes(plan, entries).filter(Change::isBrief).toList();
    }

    /** Those that a peer has logged, and not taken back. */
    static List<Change> keptCorrections(Plan plan, SortedMap<Tau, byte[]> entries) {
        Map<Change, Integer> sums = new LinkedHashMap<>();
        changes(plan, entries)
                .filter(change -> change.body.is(Claim.KEPT) && KeptCorrection.hasAWay(change.body, change.rel))
                .forEach(change -> sums.merge(change, change.count, Integer::sum));
        return Maps.filterValues(sums, sum -> sum > 0).keySet().stream()
                .map(change -> change.counted(1))
                .toList();
    }

    private static Stream<Change> changes(Plan plan, SortedMap<Tau, byte[]> entries) {
        return entries.entrySet().stream()
                .filter(entry -> entry.getKey().origin() == plan.self)
                .flatMap(entry -> Change.readEntry(plan, entry.getKey(), entry.getValue()).stream());
    }

    /** Those of other peers that are deposited on a disk. */
    public static Set<Tau> depositsOn(Store disk) {
        Set<Tau> stamps = new HashSet<>();
        new Batch(disk).forEach(Space.DEPOSIT.key(), (key, _) -> {
            Decoder in = Decoder.ofKey(key);
            in.number();
            stamps.add(in.tau());
        });
        return stamps;
    }

    public Log upTo(Tau stamp) {
        return new Log(network, cluster, entries.headMap(stamp.next()));
    }

    /** Each definition that the network has had, the first first. */
    public List<Network> editions() {
        return editionsOf(network);
    }

    public static List<Network> editionsOf(Network last) {
        List<Network> all = last.edition() == null
                ? new ArrayList<>()
                : editionsOf(last.edition().earlier());
        all.add(last);
        return all;
    }

    Plan plan(Network edition, String peer) {
        return new Plan(edition, peer, cluster.networkKey(), peerKey(peer));
    }

    /** A peer that an edition names may never have been started. */
    byte[] peerKey(String peer) {
        return cluster.hosts().stream()
                .filter(host -> host.name().equals(peer))
                .map(Host::peerKey)
                .findFirst()
                .orElse(new byte[32]);
    }

    /** What a peer's speakers had said of kept rows when a later edition rewrote their past, by table, key and side. */
    static Map<Object, FrozenSpeaker> frozenSpeakers(Plan plan, SortedMap<Tau, byte[]> entries) {
        Map<Object, FrozenSpeaker> last = new LinkedHashMap<>();
        changes(plan, entries)
                .filter(Change::isFrozenSpeaker)
                .map(FrozenSpeaker::of)
                .forEach(speaker -> last.put(List.of(speaker.table(), speaker.key(), speaker.isLocal()), speaker));
        return Maps.filterValues(last, speaker -> !speaker.parts().isEmpty());
    }

    /** Those that a recovery has added, and that only enter again what an earlier entry of the restored peer has put into the same cells. */
    public static Set<Tau> enteredAgain(Host host, Cluster cluster) {
        SortedMap<Tau, byte[]> entries = on(host.disk());
        Set<Tau> again = new HashSet<>();
        if (entries.keySet().stream().anyMatch(Tau::isOfRestoredPeer)) {
            Plan plan = new Plan(host.network(), host.name(), cluster.networkKey(), host.peerKey());
            Set<Object> typed = new HashSet<>();
            entries.forEach((stamp, entry) -> {
                List<Change> changes = Change.readLogged(plan, stamp, entry);
                List<Object> cells = changes.stream().flatMap(Log::cellsOf).toList();
                if (new Decoder(entry).tau().isNone()
                        && !cells.isEmpty()
                        && typed.containsAll(cells)
                        && changes.stream().allMatch(change -> change.kind == State.EDIT)) {
                    again.add(stamp);
                } else if (stamp.isOfRestoredPeer()) {
                    typed.addAll(cells);
                }
            });
        }
        return again;
    }

    private static Stream<Object> cellsOf(Change change) {
        return IntStream.range(0, change.body.cells().length)
                .boxed()
                .flatMap(column -> Stream.ofNullable(change.body.cell(column))
                        .map(cell -> List.of(change.head, change.row, column, cell.value())));
    }
}
