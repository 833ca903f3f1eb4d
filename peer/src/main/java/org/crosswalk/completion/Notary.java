package org.crosswalk.completion;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.crosswalk.exchange.Amendment;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Seals;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.exchange.Stamp;

/** Makes this peer's claims, closings and seals, and takes note of those that it hears of. */
final class Notary {
    private final int self;
    private final Map<Integer, Link> links;
    private final Debts debts;
    private final Seals seals;
    private final Sightings sightings;
    private final Gatekeeper gatekeeper;
    private final Board board;
    private final Gossip gossip;
    private final Estate estate;
    private final Closer closer;
    private long activity;

    Notary(
            int self,
            Exchange.Parts parts,
            Map<Integer, Link> links,
            Debts debts,
            Sightings sightings,
            Gatekeeper gatekeeper,
            Limits limits) {
        this.self = self;
        this.links = links;
        this.debts = debts;
        seals = parts.seals();
        this.sightings = sightings;
        this.gatekeeper = gatekeeper;
        board = new Board(parts.batch());
        gossip = new Gossip(parts.seals(), board, gatekeeper.meetings(), links.size(), limits.fewClaims());
        estate = new Estate(self, parts.seals());
        closer = new Closer(self, board, debts, links.values());
    }

    /** The transactions with an open claim on one of this peer's links. */
    Set<Stamp> claimedHere() {
        Set<Stamp> claimed = new HashSet<>();
        board.readAll(
                claim -> {
                    if (claim.sender() == self || claim.addressee() == self) {
                        claimed.add(claim.carrier());
                    }
                },
                _ -> {});
        return claimed;
    }

    /** Brings the board into line with a new definition. */
    void takeOver(Exchange.Parts parts) {
        Handover.closings(board, parts.catalogue(), self).forEach(this::publish);
        links.values().forEach(link -> Handover.claims(parts.batch(), self, link, this::publish));
        gatekeeper.reconsider();
    }

    /** Numbers further messages beyond all that this peer had claimed before it started over. */
    void leapPastClaims() {
        Map<Integer, Long> highest = new HashMap<>();
        board.readAll(
                claim -> highest.merge(claim.addressee(), claim.sender() == self ? claim.sequence() : 0, Math::max),
                closing -> highest.merge(
                        closing.addressee(), closing.sender() == self ? closing.sequence() : 0, Math::max));
        links.forEach((id, link) -> new Port(link).leapPast(highest.getOrDefault(id, 0L)));
    }

    /** The {@link Sequels} of an own transaction, for the inserts that may yet be stuck somewhere. */
    List<Claim> sequels(Stamp transaction, List<Amendment> amendments) {
        boolean isAnyStuck = board.hasOpenClaims(self);
        return Sequels.of(
                transaction,
                amendments.stream()
                        .filter(each -> isAnyStuck || !seals.has(each.insert()))
                        .toList(),
                sightings);
    }

    Gossip gossip() {
        return gossip;
    }

    long activity() {
        return activity;
    }

    BooleanSupplier watchClosings() {
        return closer.watch();
    }

    boolean isSettled() {
        return estate.isEmpty() && !closer.isBusy();
    }

    boolean hasTold(Link link) {
        return link.boardTold >= board.last();
    }

    void hear(Frame frame) {
        frame.claims().forEach(this::publish);
        frame.closings().forEach(this::publish);
        frame.meetings().forEach(gatekeeper::met);
        frame.seals().forEach(this::seal);
        frame.wills().forEach(estate::add);
    }

    /** Claims what is stuck on the links, and acts for the neighbours that have vanished. Returns whether it settled a message. */
    boolean claim(long nowMs) {
        boolean hasSettled = false;
        for (Link link : links.values()) {
            if (!link.outbox.unsettled.isEmpty() && (link.isRecovering || link.isStuck(nowMs))) {
                hasSettled |= claimAll(link, nowMs);
            }
            if (!estate.isEmpty() && link.isAbsent(nowMs) && link.inbox.isEmpty()) {
                // Only its neighbour knows what is still queued for a leaf, unless that has no other business.
                boolean mayAct = links.size() > 1 || link.isLeaf;
                estate.execute(link, mayAct ? this::publish : _ -> {}, mayAct ? this::seal : _ -> {});
            }
        }
        return hasSettled;
    }

    void close() {
        closer.due().forEach(this::publish);
    }

    void seal(Stamp last) {
        if (gossip.advance(last)) {
            gatekeeper.sealed(last.origin());
            estate.sealed(last.origin());
        }
    }

    /** What supplies a recovering peer takes nothing back, so it needs no claim. */
    void publishForRepair(Claim claim) {
        if (claim.carrier().clock() != 0 && !claim.parts().isEmpty()) {
            publish(claim);
        }
    }

    /** A repair is waited for while that is possible. Its claims name only tables, and the last stands for all. */
    private boolean claimAll(Link link, long nowMs) {
        link.claimedAtMs = nowMs;
        Map<Stamp, Claim> ofRepairs = new LinkedHashMap<>();
        List<Outbox.Unsettled> claimed = link.outbox.claimAll(link.isAbsent(nowMs), link.sparedAfterMs(nowMs));
        for (Outbox.Unsettled message : claimed) {
            if (!link.isLeaf && message.wave().carrier().isRepair()) {
                ofRepairs.merge(message.wave().carrier(), message.claim().coarse(), Claim::andThen);
            } else if (!link.isLeaf) {
                publish(message.claim()
                        .precise(link.outbox.message(message.claim().sequence()), sightings));
            }
            debts.settled(message.wave());
        }
        ofRepairs.values().forEach(this::publishForRepair);
        return !claimed.isEmpty();
    }

    private void publish(Claim claim) {
        if (board.add(claim)) {
            gatekeeper.claimed(claim);
            closer.note(claim);
            Link stuck = claim.sender() == self
                    ? links.get(claim.addressee())
                    : claim.addressee() == self ? links.get(claim.sender()) : null;
            if (stuck != null) {
                stuck.follow(claim.carrier().origin());
            }
            activity++;
        }
    }

    private void publish(Closing closing) {
        if (board.add(closing, gatekeeper::closed)) {
            links.values().forEach(link -> link.awaitsNews |= link.follows(closing.origin()));
            activity++;
        }
    }
}
