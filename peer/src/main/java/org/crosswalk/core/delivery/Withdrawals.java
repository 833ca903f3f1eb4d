package org.crosswalk.core.delivery;

import java.util.BitSet;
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
 * Keeps what an edition no longer selects from leaving with an outbox that was queued before it. The edition's wave retracts all such
 * events. So a link with one in its queue sends nothing until that wave is queued too, and then events and their retractions cancel. The
 * retractions that are left are of what the neighbour has had.
 */
public final class Withdrawals {
    /** Messages up to {@code lastSeq} were queued under an edition in which these mappings selected more. */
    private record Withdrawal(long lastSeq, BitSet mappings) {
        /** Bindings and open guards go with whatever mapping led there. */
        boolean covers(Change change) {
            return change.head == Plan.SCOUT || mappings.get(change.head / Plan.HEADS - 1);
        }
    }

    private final Batch batch;
    private final Trees trees;
    private final Rewrites rewrites;
    private final Map<Link, Withdrawal> pending = new HashMap<>();
    /** The links whose queue has been found to have such an event. */
    private final BitSet held = new BitSet();

    Withdrawals(Batch batch, List<Link> links, Trees trees, Rewrites rewrites) {
        this.rewrites = rewrites;
        this.batch = batch;
        this.trees = trees;
        for (Link link : links) {
            if (batch.get(key(link)) instanceof byte[] record) {
                Decoder in = new Decoder(record);
                pending.put(link, new Withdrawal(in.number(), BitSet.valueOf(in.bytes())));
            }
        }
    }

    private static Encoder key(Link link) {
        return Space.WITHDRAWAL.key().number(link.index);
    }

    /** Before the edition's wave is begun. */
    public void note(Link link, BitSet mappings) {
        if (link.entryCount == 0 || link.isClosed) {
            return;
        }
        BitSet all = (BitSet) mappings.clone();
        if (pending.get(link) instanceof Withdrawal earlier) {
            all.or(earlier.mappings);
        }
        pending.put(link, new Withdrawal(link.lastSeq, all));
        batch.put(key(link), new Encoder().number(link.lastSeq).bytes(all.toByteArray()));
    }

    /** Whether a link must send no message yet. It is asked after the hello, which has said what the neighbour has taken. */
    boolean holds(Link link) {
        if (pending.isEmpty() || !(pending.get(link) instanceof Withdrawal withdrawal)) {
            return false;
        }
        if (held.get(link.index) || link.lastVoid > link.window.sent() || isQueued(link, withdrawal)) {
            held.set(link.index);
            return true;
        }
        forget(link);
        return false;
    }

    private boolean isQueued(Link link, Withdrawal withdrawal) {
        return unsent(link, withdrawal.lastSeq).values().stream()
                .anyMatch(message -> message.changes().stream().anyMatch(withdrawal::covers));
    }

    /** No job is left, so each retraction has been queued. */
    public void settle() {
        for (Link link : pending.isEmpty() ? List.<Link>of() : List.copyOf(pending.keySet())) {
            if (link.isGreeted && holds(link) && pending.get(link) instanceof Withdrawal withdrawal) {
                cancel(unsent(link, link.lastSeq), withdrawal);
                rewrites.removeIf(link, withdrawal::covers);
                forget(link);
            }
        }
    }

    private void forget(Link link) {
        pending.remove(link);
        held.clear(link.index);
        batch.delete(key(link));
    }

    private Map<Entry, Message> unsent(Link link, long lastSeq) {
        Map<Entry, Message> messages = new LinkedHashMap<>();
        for (Entry entry = trees.entryAfter(link, Math.max(link.window.sent(), link.lastVoid));
                entry != null && entry.seq <= lastSeq;
                entry = trees.entryAfter(link, entry.seq)) {
            messages.put(entry, Message.decode(trees.body(entry)));
        }
        return messages;
    }

    /** What the new text says in place of a cancelled event moves into that one's message, so a queued transaction stays whole. */
    private void cancel(Map<Entry, Message> queue, Withdrawal withdrawal) {
        Map<Change, Integer> sums = new HashMap<>();
        queue.values().stream()
                .filter(message -> !message.is(Message.CREDIT))
                .flatMap(message -> message.changes().stream())
                .filter(withdrawal::covers)
                .forEach(change -> sums.merge(change, change.count, Integer::sum));
        Map<Object, Vacancy> vacancies = new HashMap<>();
        queue.forEach((entry, message) -> {
            List<Change> changes = List.copyOf(message.changes());
            message.changes().clear();
            for (Change change : changes) {
                boolean isOld = entry.seq <= withdrawal.lastSeq;
                if (!withdrawal.covers(change)) {
                    message.changes().add(change);
                } else if (message.is(Message.CREDIT) || sums.getOrDefault(change, 0) == 0) {
                    if (isOld) {
                        vacancies.putIfAbsent(place(change), new Vacancy(message.changes(), change.edit));
                    }
                } else if (!isOld && vacancies.get(place(change)) instanceof Vacancy vacancy) {
                    change.edit = vacancy.edit;
                    vacancy.among.add(change);
                } else {
                    message.changes().add(change);
                }
            }
        });
        queue.forEach((entry, message) -> trees.replaceBody(entry, message.encode()));
    }

    private record Vacancy(List<Change> among, int edit) {}

    private static Object place(Change change) {
        return List.of(change.head, change.row, change.tau, change.kind, change.count > 0);
    }
}
