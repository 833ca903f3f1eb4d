package org.crosswalk.lab.sequential;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.storage.Space;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.network.Network;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Store;
import org.crosswalk.value.Tau;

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

    /** Those of other peers that are deposited on a disk. */
    public static Set<Tau> depositsOn(Store disk) {
        Set<Tau> stamps = new HashSet<>();
        new Batch(disk).forEach(Space.DEPOSIT.key(), (key, _) -> {
            Decoder in = Decoder.ofKey(key);
            in.number();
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
        return new Plan(edition, peer, cluster.networkKey(), cluster.host(peer).peerKey());
    }
}
