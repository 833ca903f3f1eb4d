package org.crosswalk.core.delivery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The transactions of a laptop that its campus has refused. Both list them among their holds: the campus tells, and the laptop stores that. */
public final class Refusals {
    private record Refusal(Tau txn, String table, List<Value> key) {}

    private static final int MOST_TOLD = 1_000;

    private final Plan plan;
    private final Batch batch;
    private final List<Link> links;
    private final NavigableMap<Tau, Refusal> all = new TreeMap<>();
    private final Map<Integer, Link> laptops = new HashMap<>();
    private final Set<Integer> untold = new TreeSet<>();
    private Predicate<Tau> isRefused = _ -> false;

    Refusals(Plan plan, Batch batch, List<Link> links) {
        this.plan = plan;
        this.batch = batch;
        this.links = links;
        if (batch.get(key()) instanceof byte[] heard) {
            read(heard).forEach(refusal -> all.put(refusal.txn, refusal));
        }
    }

    private static Encoder key() {
        return Space.LIMITED.key().octet('h');
    }

    private static List<Refusal> read(byte[] list) {
        Decoder in = new Decoder(list);
        return in.list(() -> new Refusal(in.tau(), in.text(), in.values()));
    }

    /** @param refused also says so of those that are no longer listed */
    public void keepTelling(Link laptop, Predicate<Tau> refused) {
        isRefused = refused;
        laptops.put(laptop.peer, laptop);
    }

    public void add(Tau txn, String table, List<Value> key) {
        all.put(txn, new Refusal(txn, table, key));
        untold.add(txn.origin());
    }

    public void remove(Tau txn) {
        if (all.remove(txn) != null) {
            untold.add(txn.origin());
        }
    }

    void greeted(Link link) {
        untold.add(link.peer);
    }

    public void tell() {
        for (int peer : untold) {
            if (laptops.get(peer) instanceof Link link && link.isGreeted) {
                List<Refusal> its = all.values().stream()
                        .filter(one -> one.txn.origin() == peer)
                        .limit(MOST_TOLD)
                        .toList();
                Encoder out = new Encoder();
                link.say(Section.REFUSED)
                        .bytes(out.list(
                                        its,
                                        one -> out.tau(one.txn).text(one.table).values(one.key))
                                .toBytes());
            }
        }
        untold.clear();
    }

    Runnable decode(byte[] list) {
        List<Refusal> heard = read(list);
        FrameChecks.require(
                plan.network.peer(plan.peerName(plan.self)).link() == null
                        && heard.stream().allMatch(one -> one.txn.origin() == plan.self),
                "a refusal that is not for this peer");
        return () -> {
            batch.put(key(), list);
            all.clear();
            heard.forEach(refusal -> all.put(refusal.txn, refusal));
        };
    }

    public boolean has(Tau txn) {
        return all.containsKey(txn);
    }

    public int count() {
        return all.size();
    }

    public void list(Tau after, int limit, SortedMap<Tau, Hold> holds) {
        all.tailMap(after, false).values().stream().limit(limit).forEach(one -> holds.put(one.txn, hold(one)));
    }

    /** At the campus. Null unless it has refused the transaction, which stays so when later edits take it off the list. */
    public @Nullable Hold of(Tau txn) {
        return !isRefused.test(txn) ? null : hold(all.getOrDefault(txn, new Refusal(txn, "", List.of())));
    }

    /** A fill is of no table. */
    private Hold hold(Refusal refusal) {
        Optional<Table> table = plan.tables.stream()
                .map(rel -> rel.table)
                .filter(one -> one.name().equals(refusal.table) && one.key().size() == refusal.key.size())
                .findFirst();
        String campus = refusal.txn.origin() == plan.self ? links.getLast().name : plan.peerName(plan.self);
        return new Hold(
                plan.name(refusal.txn),
                ForbiddenException.CODE,
                "%s has refused it, because %s may not make this change to %s"
                        .formatted(
                                campus,
                                plan.peerName(refusal.txn.origin()),
                                table.map(one -> one.describe(one.key(), refusal.key))
                                        .orElse(
                                                has(refusal.txn)
                                                        ? "a placeholder"
                                                        : "a row that it has edited again since")),
                table.orElse(plan.tables.getFirst().table),
                table.isPresent() ? refusal.key : List.of(),
                refusal.txn.sortable());
    }
}
