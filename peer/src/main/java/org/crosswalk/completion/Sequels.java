package org.crosswalk.completion;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.crosswalk.exchange.Amendment;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * Makes a transaction wait with an earlier one of its origin whose rows it edits. Such an edit may lie at a relay that lacks
 * the rest of the insert, and is then stuck on no link. So its messages carry a <em>sequel</em>: a claim from the origin to
 * itself, with the insert's clock for a sequence number, which counts wherever the insert waits.
 */
final class Sequels {
    /** Beyond this, one sequel names only the tables, and stands for any earlier transaction. */
    private static final int MAX_PARTS = 200;

    private static final long ANY = 0;

    private final Batch batch;
    private final Catalogue catalogue;
    private final Waiting waiting;
    private final Obstacles obstacles;

    Sequels(Exchange.Parts parts, Waiting waiting, Obstacles obstacles) {
        batch = parts.batch();
        catalogue = parts.catalogue();
        this.waiting = waiting;
        this.obstacles = obstacles;
    }

    static List<Claim> of(Stamp transaction, List<Amendment> amendments, Sightings tags) {
        int origin = transaction.origin();
        if (amendments.size() > MAX_PARTS) {
            List<Claim.Part> parts =
                    amendments.stream().map(each -> part(each, tags)).toList();
            return List.of(new Claim(origin, origin, ANY, transaction, parts).coarse());
        }
        List<Claim> sequels = new ArrayList<>(0);
        amendments.stream()
                .collect(groupingBy(Amendment::insert, TreeMap::new, mapping(each -> part(each, tags), toList())))
                .forEach((insert, parts) -> sequels.add(new Claim(origin, origin, insert.clock(), transaction, parts)));
        return sequels;
    }

    /** A transaction's claims, and then the sequels whose inserts wait here. It is {@link #release}d when they no longer do. */
    List<Claim> addedTo(List<Claim> claims, Collection<Claim> sequels) {
        List<Claim> inForce = new ArrayList<>(claims);
        for (Claim sequel : sequels) {
            Stamp insert = awaited(sequel);
            if (insert != null && sequel.isSequel() && Customs.isKnown(sequel, catalogue)) {
                batch.put(sequel.carrier().write(insert.write(Space.SEQUEL.key())), Batch.NOTHING);
                inForce.add(sequel);
            }
        }
        return inForce;
    }

    /** The transactions that still wait, and may have been waiting for this one. */
    List<Stamp> release(Stamp insert) {
        List<Stamp> released = new ArrayList<>(0);
        batch.forEach(insert.write(Space.SEQUEL.key()), (key, _) -> {
            Decoder in = Decoder.ofKey(key);
            Stamp.read(in);
            released.add(Stamp.read(in));
            batch.delete(key);
        });
        released.removeIf(transaction -> !waiting.has(transaction));
        return released;
    }

    /** Why a claim, or a sequel that is in force, holds its transaction. */
    String describe(Claim claim) {
        Stamp insert = claim.isSequel() ? awaited(claim) : null;
        Claim stuck = insert == null ? claim : obstacles.of(insert).getFirst();
        return "%s is waiting to get from %s to %s"
                .formatted(
                        insert == null
                                ? "a part of it"
                                : "it edits a row of %s, a part of which".formatted(insert.name(catalogue)),
                        catalogue.peer(stuck.sender()),
                        catalogue.peer(stuck.addressee()));
    }

    /** One that is only parked does not count, since it may need the very transaction that amends it. */
    private @Nullable Stamp awaited(Claim sequel) {
        Stamp insert = sequel.sequence() == ANY
                ? waiting.first(sequel.sender(), this::hasClaims)
                : new Stamp(sequel.sequence(), sequel.sender());
        return insert != null && insert.isBefore(sequel.carrier()) && waiting.has(insert) && hasClaims(insert)
                ? insert
                : null;
    }

    private boolean hasClaims(Stamp transaction) {
        return !obstacles.of(transaction).isEmpty();
    }

    private static Claim.Part part(Amendment amendment, Sightings tags) {
        List<Integer> key = amendment.row().key().stream().map(tags::tag).toList();
        return new Claim.Part(amendment.edit(), amendment.row().owner(), key, false);
    }
}
