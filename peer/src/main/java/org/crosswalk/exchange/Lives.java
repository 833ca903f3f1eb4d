package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.crosswalk.store.Batch;

/**
 * Only its issuer revises an end, and a lost disk makes it forget that there is one. Should the token come back, as with a mapping
 * that is put back, all that rests on it would stay dead further on. So a peer that has recovered names its new <em>life</em> in
 * all that it sends, and whoever has an end from an earlier one lifts that in the issuer's stead.
 *
 * <p>That is safe, since a recovery either gives a derivation again, with all the ends that it has now, or has it withdrawn. A life
 * is a stamp whose clock lies between the versions of that peer's earlier ends and those of its later ones.
 */
public final class Lives {
    private static final String BEGAN = "life began at version";

    private final Exchange.Parts parts;

    Lives(Exchange.Parts parts) {
        this.parts = parts;
    }

    /** The number must be beyond the version of every end that this peer has issued. */
    public static void begin(Batch batch, long beyond) {
        batch.setCounter(BEGAN, beyond);
        batch.setCounter(Verdicts.VERSION, beyond);
    }

    /** The version of the latest end that this peer has issued. */
    public static long lastVersion(Batch batch) {
        return batch.counter(Verdicts.VERSION);
    }

    /** Of each peer that either names, the later life. Neither is changed. */
    static List<Stamp> latest(List<Stamp> lives, List<Stamp> others) {
        if (lives.isEmpty() || others.isEmpty()) {
            return lives.isEmpty() ? others : lives;
        }
        List<Stamp> all = new ArrayList<>(lives);
        for (Stamp other : others) {
            all.removeIf(life -> life.origin() == other.origin() && life.isBefore(other));
            if (all.stream().noneMatch(life -> life.origin() == other.origin())) {
                all.add(other);
            }
        }
        return all;
    }

    /** Names this peer in its own ends that leave it, and its life in all derivations. Returns the same deliveries. */
    Map<Integer, List<Delivery>> sign(Map<Integer, List<Delivery>> outgoing) {
        if (outgoing.isEmpty()) {
            return outgoing;
        }
        int self = parts.policy().self();
        List<Stamp> own = own();
        for (List<Delivery> deliveries : outgoing.values()) {
            for (Delivery delivery : deliveries) {
                for (int i = 0; !own.isEmpty() && i < delivery.derivations.size(); i++) {
                    Derivation next = delivery.derivations.get(i);
                    next.lives = latest(next.lives, own);
                }
                for (int i = 0; i < delivery.ends.size(); i++) {
                    End end = delivery.ends.get(i);
                    end.issuer = end.version != 0 && end.issuer == 0 ? self : end.issuer;
                }
            }
        }
        return outgoing;
    }

    /** To be called when a row has got the ends of a delivery, and not yet its derivations. Either may be the first to come. */
    void liftForgotten(Row row, Delivery delivery, long before, Work work) {
        boolean hasRecovered = parts.batch().counter(BEGAN) != 0;
        for (int i = 0; !delivery.ends.isEmpty() && i < row.derivations.size(); i++) {
            Derivation old = row.derivations.get(i);
            if (hasRecovered || !old.lives.isEmpty()) {
                // One that an earlier delivery has brought may have come along with this derivation.
                lift(row, before, List.of(), old, work);
            }
        }
        for (int i = 0; i < delivery.derivations.size(); i++) {
            Derivation next = delivery.derivations.get(i);
            if (hasRecovered || !next.lives.isEmpty()) {
                liftUnsent(row, next, delivery, work);
                if (next.parent != null) {
                    liftUnsent(parts.rows().get(next.parent), next, delivery, work);
                }
            }
        }
    }

    private List<Stamp> own() {
        long began = parts.batch().counter(BEGAN);
        return began == 0 ? List.of() : List.of(new Stamp(began, parts.policy().self()));
    }

    /** An end that comes along has been round a cycle, and its derivation with it. */
    private void liftUnsent(Row row, Derivation next, Delivery delivery, Work work) {
        parts.rows().thaw(row, next.bornIn());
        lift(row, -1, delivery.ends, next, work);
    }

    /** Takes the ends that came after a count, but for those that say the same as one that is spared. */
    private void lift(Row row, long since, List<End> spared, Derivation passed, Work work) {
        for (End end : row.endsOf(passed)) {
            if (end.version == 0 || end.addedAt <= since) {
                continue;
            }
            // This peer's own end may have come back round a cycle, and then the derivation would never leave.
            for (Stamp life : end.token == passed.token ? own() : passed.lives) {
                if (life.origin() == end.issuer
                        && end.version < life.clock()
                        && spared.stream().noneMatch(end::saysSame)
                        && row.endsOf(end.token).mayLift(end)) {
                    work.rely(end.needs, row.id);
                    End lifted = new End(
                            end.token,
                            Time.NEVER,
                            life.clock(),
                            end.from.min(end.time.stamp()),
                            end.token,
                            work.with(passed.needs));
                    lifted.issuer = end.issuer;
                    work.add(row, lifted);
                }
            }
        }
    }
}
