package org.crosswalk.core.recovery;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;

/**
 * Finds what a recovering peer says differently from its earlier lives, so that nothing else is sent or shown.
 *
 * <p>Each neighbour lists the hashes of what it has from those lives. The peer strikes off what it says again, and sends only the rest. At
 * the end it returns what is left of the list, and the neighbour takes that back.
 */
public final class EarlierLivesDiff {
    private static final Hasher64 HASH = Hashing.komihash5_0();

    private final Plan plan;
    private final Batch batch;
    /** By neighbour: what it has from this peer's earlier lives, and what this peer is to take back of that one's. */
    private final Map<Integer, Leftovers> own = new HashMap<>();

    private final Map<Integer, Leftovers> theirs = new HashMap<>();

    EarlierLivesDiff(Plan plan, Batch batch) {
        this.plan = plan;
        this.batch = batch;
    }

    Leftovers ownAt(int peer) {
        return own.computeIfAbsent(peer, _ -> new Leftovers(batch, peer, true));
    }

    Leftovers ofNeighbour(int peer) {
        return theirs.computeIfAbsent(peer, _ -> new Leftovers(batch, peer, false));
    }

    /** The same at both ends, though only the receiver can open a sealed address. It hides nothing else that the other end lacks. */
    private long hash(Change change) {
        Encoder out = new Encoder(128)
                .value(plan.tagOfAddress(change.row))
                .tau(change.tau)
                .fixed32(change.source)
                .octet(change.kind);
        if (change.start.isSome()) {
            out.tau(change.start);
        }
        return HASH.hashBytesToLong(change.body.write(out, change.tau.txn()).toBytes());
    }

    /** A page of the inventory, from the changes that would take it back. */
    Map<Long, Integer> list(List<Change> retractions) {
        Map<Long, Integer> counts = new LinkedHashMap<>();
        retractions.forEach(change -> counts.merge(hash(change), -change.count, Integer::sum));
        return counts;
    }

    /** Those of this peer's changes that the neighbour does not have yet. */
    List<Change> lackedBy(int peer, List<Change> changes) {
        Leftovers leftovers = ownAt(peer);
        List<Change> lacked = new ArrayList<>();
        for (Change change : changes) {
            int count = change.count - leftovers.take(hash(change), change.count);
            if (count != 0) {
                lacked.add(count == change.count ? change : change.counted(count));
            }
        }
        return lacked;
    }

    /** Whether a neighbour has yet to have something of its earlier lives taken back here. */
    public boolean hasLeftovers(int peer) {
        return !ofNeighbour(peer).isEmpty();
    }

    /** Of the changes that would take back all that a neighbour has sent, those for what it no longer says. */
    public List<Change> ofLeftovers(int peer, List<Change> retractions) {
        List<Change> wanted = new ArrayList<>();
        for (Change change : retractions) {
            int count = -ofNeighbour(peer).take(hash(change), -change.count);
            if (count != 0) {
                wanted.add(count == change.count ? change : change.counted(count));
            }
        }
        return wanted;
    }

    void noteLostSources(int peer, List<Integer> retired) {
        Encoder out = new Encoder();
        batch.put(Space.LOST_SOURCE.key().number(peer), out.list(retired, source -> out.number(source)));
    }

    /** The retired peers whose rows a neighbour no longer gives only because it has lost them. */
    public List<Integer> lostSourcesOf(int peer) {
        if (!(batch.get(Space.LOST_SOURCE.key().number(peer)) instanceof byte[] record)) {
            return List.of();
        }
        Decoder in = new Decoder(record);
        return in.list(in::integer);
    }

    /** The neighbour has begun a new life. */
    void forget(int peer) {
        ofNeighbour(peer).clear();
        batch.delete(Space.LOST_SOURCE.key().number(peer));
    }
}
