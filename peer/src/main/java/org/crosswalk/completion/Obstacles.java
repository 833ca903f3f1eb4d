package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.exchange.Gate;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** The open claims on transactions that this peer has not shown, and whether they keep it from showing them. */
final class Obstacles {
    /** What is stuck behind this claim may still come to this table. */
    record Block(Claim claim, Relation table) {}

    private static final String COUNT = "obstacles";

    private final Batch batch;
    private final Reach reach;
    private final Prospects prospects;

    Obstacles(Batch batch, Reach reach, Prospects prospects) {
        this.batch = batch;
        this.reach = reach;
        this.prospects = prospects;
    }

    /** Keeps a claim, and returns true, if a way leads here from behind it. The scouts that open the way may yet come. */
    boolean add(Claim claim) {
        boolean concerns = claim.parts().stream().anyMatch(part -> prospects.hasWay(claim, part));
        if (concerns) {
            batch.put(key(claim), claim.write(new Encoder()));
            batch.count(COUNT, 1);
        }
        return concerns;
    }

    boolean remove(Claim claim) {
        boolean wasKept = batch.counter(COUNT) > 0 && batch.get(key(claim)) != null;
        if (wasKept) {
            batch.delete(key(claim));
            batch.count(COUNT, -1);
        }
        return wasKept;
    }

    void forEachTransaction(Consumer<Stamp> action) {
        batch.forEach(Space.OBSTACLE.key(), (key, _) -> action.accept(Stamp.readByOrigin(Decoder.ofKey(key))));
    }

    List<Claim> of(Stamp transaction) {
        List<Claim> claims = new ArrayList<>(0);
        if (batch.counter(COUNT) > 0) {
            batch.forEach(
                    transaction.writeByOrigin(Space.OBSTACLE.key()),
                    (_, value) -> claims.add(Claim.read(new Decoder(value))));
        }
        return claims;
    }

    /**
     * A stuck edit does not block if it has arrived here too, and live routes lead to every table that the stuck one leads
     * to. Otherwise the two connected peers of a triangle could exchange nothing.
     */
    @Nullable
    Block block(List<Claim> claims, Set<Long> arrived) {
        Set<Reach.Cut> cuts = new HashSet<>();
        claims.forEach(claim -> cuts.add(new Reach.Cut(claim.sender(), claim.addressee())));
        for (Claim claim : claims) {
            for (Claim.Part part : claim.parts()) {
                int edited = Gate.tableOf(part.edit());
                for (Relation table : prospects.of(claim, part)) {
                    if (!arrived.contains(part.edit())
                            || (edited != 0 && !reach.around(edited, cuts).contains(table))) {
                        return new Block(claim, table);
                    }
                }
            }
        }
        return null;
    }

    private static Encoder key(Claim claim) {
        return claim.writeId(claim.carrier().writeByOrigin(Space.OBSTACLE.key()));
    }
}
