package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.protocol.Status;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** Carries exchange's deliveries to and from the neighbours, and finds out when each transaction has run its course. */
public final class Completion {
    /** Takes the frame for one connection. */
    public interface Wire {
        void send(String neighbour, Encoder frame);
    }

    /** Has exchange take in a message, in this turn or a later one, and hands on the result. */
    public interface Intake {
        void receive(Stamp carrier, List<Delivery> deliveries, Consumer<Exchange.Result> then);
    }

    /** What one part of an errand counts as. */
    private static final int DELIVERIES_PER_ERRAND = 500;

    private static final int CLAIMS_PER_FRAME = 2_000;
    private static final long TICK_MS = 250;
    private static final long START_GRACE_MS = 3_000;

    private final int self;
    private final Limits limits;
    private final Catalogue catalogue;
    private final Sightings sightings;
    private final Intake intake;
    private final Gatekeeper gatekeeper;
    private final Map<Integer, Link> links = new LinkedHashMap<>();
    private final Queue<Link> rota = new ArrayDeque<>();
    private final Debts debts = new Debts();
    private final Customs customs;
    private final Board board;
    private final Gossip gossip;
    private final Launcher launcher;
    private final Estate estate;
    private final Closer closer;
    private int connections;
    private long nowMs;
    private long activity;
    private boolean mustSync;
    private boolean isRecovering;
    private boolean isGathering;
    private long openRepair = Long.MAX_VALUE;

    public Completion(
            String name,
            Exchange.Parts parts,
            Sightings sightings,
            Intake intake,
            Gatekeeper gatekeeper,
            Limits limits) {
        this.limits = limits;
        catalogue = parts.catalogue();
        this.sightings = sightings;
        this.intake = intake;
        this.gatekeeper = gatekeeper;
        self = Ids.of(name);
        customs = new Customs(parts.catalogue(), name);
        board = new Board(parts.batch());

        launcher = new Launcher(parts.batch(), self, debts, limits.unsealedDeliveries());
        estate = new Estate(self, parts.seals());
        Network network = parts.catalogue().network();
        for (String neighbour : network.neighbours(name)) {
            Link link = new Link(neighbour, Link.isLeaf(network, neighbour), self, parts.batch(), limits);
            link.changedAtMs = START_GRACE_MS;
            links.put(link.id, link);
            rota.add(link);
            for (Outbox.Unsettled message : link.outbox.unsettled.values()) {
                debts.sent(message.wave());
                if (message.wave().isLaunched()) {
                    launcher.resume(message.claim());
                }
            }
        }
        gossip = new Gossip(parts.seals(), board, links.size(), limits.fewClaims());
        closer = new Closer(self, board, links.values());
    }

    /** Sets the time, which counts from this peer's start. */
    public void setTime(long now) {
        nowMs = now;
        launcher.setTime(now);
    }

    public void connected(String neighbour) {
        if (connections == 0) {
            // It was this peer that was away, so the others get their time to answer.
            links.values().forEach(link -> link.changedAtMs = Math.max(link.changedAtMs, nowMs));
        }
        Link link = link(neighbour);
        connections += link.isConnected ? 0 : 1;
        link.connect(nowMs);
        activity++;
    }

    public void disconnected(String neighbour) {
        Link link = link(neighbour);
        connections -= link.isConnected ? 1 : 0;
        link.isConnected = false;
        link.changedAtMs = nowMs;
        link.toAcknowledge.clear();
        activity++;
    }

    /** Decodes and checks a frame, which throws if it is malformed, and returns how to take it in. That gives its clock. */
    public LongSupplier read(String neighbour, Decoder in, Escort escort) {
        Link link = link(neighbour);
        Frame frame = Frame.read(in);
        customs.check(frame, link);
        List<Inbox.Inbound> messages = new ArrayList<>();
        for (Frame.Numbered numbered : frame.messages()) {
            Message message = Message.read(numbered.message());
            customs.check(message, link);
            if (message.wave().carrier().origin() == self) {
                escort.cameHome(message.wave().carrier());
            }
            Escort.Errand errand = message.errand().length == 0
                    ? null
                    : escort.read(neighbour, message.wave().carrier(), message.errand());
            messages.add(new Inbox.Inbound(numbered.sequence(), numbered.isExpress(), message, errand));
        }
        return () -> {
            receive(link, frame);
            messages.forEach(link.inbox::add);
            return frame.clock();
        };
    }

    /** Queues what an own transaction has derived for the neighbours. */
    public void commit(Stamp transaction, Map<String, List<Delivery>> outgoing) {
        launcher.commit(transaction, letters(new Message.Wave(transaction, 1), outgoing), connections > 0, this::send);
        changed();
    }

    public Port port(String neighbour) {
        return new Port(link(neighbour));
    }

    /**
     * To others, a recovering peer is as good as absent: it closes no claim, and tells no leaf of a seal.
     *
     * @param gathering whether a sweep of all rows will follow, so that what repairs bring need not be noted
     */
    public void setRecovering(boolean recovering, boolean gathering) {
        isRecovering = recovering;
        isGathering = gathering;
    }

    /** Queues a part of an own repair. */
    public void spread(Stamp repair, Map<String, List<Delivery>> outgoing) {
        letters(new Message.Wave(repair, 1), outgoing).forEach(this::send);
    }

    /** Queues a transaction's share of an own repair. It counts as relayed, so that no launch is resumed from it. */
    public void relay(Stamp transaction, Map<String, List<Delivery>> outgoing) {
        letters(new Message.Wave(transaction, 2), outgoing).forEach(this::send);
    }

    /** The transactions with an open claim on one of this peer's links. */
    public Set<Stamp> claimedHere() {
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

    /** Publishes the claims of a {@link Handover}. */
    public void takeOver(Exchange.Parts parts) {
        gatekeeper.recountWaiting();
        Handover.restore(parts.batch(), parts.catalogue(), claim -> {
            Link link = claim.sender() == self ? links.get(claim.addressee()) : null;
            if (link == null || !link.isLeaf) {
                publish(claim);
            }
        });
    }

    /** Claims that these tables of a neighbour have yet to be sent a repair. */
    public void claimAhead(String neighbour, Stamp repair, Set<Integer> tables) {
        Link link = link(neighbour);
        if (!link.isLeaf) {
            publishForRepair(new Claim(
                    self,
                    link.id,
                    link.outbox.last(),
                    repair,
                    tables.stream()
                            .map(table -> new Claim.Part(Claim.UNKNOWN_EDIT, table))
                            .toList()));
        }
    }

    /** Queues an errand for a neighbour's {@link Escort}. */
    public void post(String neighbour, Stamp repair, Encoder errand) {
        Message message = new Message(new Message.Wave(repair, 1), List.of(), errand.toBytes());
        send(new Launcher.Letter(Ids.of(neighbour), message, message.toBytes()));
    }

    /** Gives an own repair, which is later than all of this peer's log, its turn to be sealed, and keeps it from that for now. */
    public void openRepair(Stamp repair) {
        commit(repair, Map.of());
        openRepair = repair.clock();
    }

    /** Lets the open repair be sealed, and with it all that came before. */
    public void sealRepair() {
        openRepair = Long.MAX_VALUE;
        links.values().forEach(link -> link.awaitsNews = true);
    }

    /** Numbers further messages beyond all that this peer had claimed before it started over. */
    public void leapPastClaims() {
        Map<Integer, Long> highest = new HashMap<>();
        board.readAll(
                claim -> highest.merge(claim.addressee(), claim.sender() == self ? claim.sequence() : 0, Math::max),
                closing -> highest.merge(
                        closing.addressee(), closing.sender() == self ? closing.sequence() : 0, Math::max));
        links.forEach((id, link) -> new Port(link).leapPast(highest.getOrDefault(id, 0L)));
    }

    /** Takes in a bounded amount from the neighbours in turn, and then settles, claims, seals and closes what it can. */
    public void work() {
        for (int budget = limits.deliveriesPerTurn(), empty = 0; budget > 0 && empty < rota.size(); ) {
            Link link = rota.remove();
            rota.add(link);
            Inbox.Inbound next = link.inbox.next();
            empty = next == null ? empty + 1 : 0;
            budget -= next == null ? 0 : take(link, next);
        }
        if (connections > 0) {
            launcher.launchQueued(this::send);
        }
        for (Link link : links.values()) {
            if (!link.outbox.unsettled.isEmpty() && (link.isRecovering || link.isStuck(nowMs))) {
                claimAll(link);
            }
            if (!estate.isEmpty() && link.isAbsent(nowMs) && link.inbox.isEmpty()) {
                // Only its neighbour knows what is still queued for a leaf, unless that has no other business.
                boolean mayAct = links.size() > 1 || link.isLeaf;
                estate.execute(link, mayAct ? this::publish : _ -> {}, mayAct ? this::seal : _ -> {});
            }
        }
        for (List<Closing> due = isRecovering ? List.of() : closer.due(); !due.isEmpty(); due = closer.due()) {
            due.forEach(this::publish);
        }
        seal(new Stamp(Math.min(launcher.seal().clock(), openRepair - 1), self));
        gatekeeper.tick(nowMs, id -> links.containsKey(id) && links.get(id).isTalking(nowMs));
    }

    /** Sends what is due, and returns whether the turn's writes must be durable before that leaves. */
    public boolean flush(long clock, Escort escort, Wire wire) {
        for (Link link : links.values()) {
            List<Frame.Numbered> messages = link.isConnected ? depart(link, escort) : List.of();
            if (link.isConnected
                    && (!messages.isEmpty()
                            || !link.toAcknowledge.isEmpty()
                            || link.owesReceipt(nowMs)
                            || nowMs >= gossipAtMs(link))) {
                flush(link, clock, messages, wire);
            }
        }
        boolean result = mustSync;
        mustSync = false;
        return result;
    }

    public long wakeAtMs() {
        long wake = isSettled() ? Long.MAX_VALUE : nowMs + TICK_MS;
        for (Link link : links.values()) {
            wake = Math.min(wake, link.inbox.next() == null ? gossipAtMs(link) : nowMs);
        }
        return gatekeeper.hasDue() || (connections > 0 && launcher.queued() > 0 && launcher.hasRoom()) ? nowMs : wake;
    }

    public boolean isIdle() {
        return isSettled()
                && !gatekeeper.hasDue()
                && (connections == 0 || launcher.queued() == 0)
                && links.values().stream()
                        .allMatch(link -> link.inbox.isEmpty()
                                && gossipAtMs(link) > 0
                                && !(link.isConnected && (link.outbox.size() > 0 || link.boardTold < board.last())));
    }

    public long activity() {
        return activity;
    }

    /** A backlog counts a link's own messages and the transactions that are not launched yet. */
    public List<Status.Link> status() {
        return links.values().stream()
                .map(link -> new Status.Link(
                        link.name, link.isConnected, link.outbox.size() + launcher.queued(), link.incoming()))
                .toList();
    }

    private void receive(Link link, Frame frame) {
        link.heardAtMs = nowMs;
        link.unsentThere = frame.unsent();
        link.outbox.noteTaken(frame.taken());
        frame.claims().forEach(this::publish);
        frame.closings().forEach(this::publish);
        frame.seals().forEach(this::seal);
        for (long sequence : frame.acknowledged()) {
            Outbox.Unsettled settled = link.outbox.acknowledge(sequence, sequence > frame.taken());
            if (settled != null) {
                debts.settled(settled.wave());
            }
            activity++;
        }
        frame.wills().forEach(estate::add);
    }

    /** Returns how much work that was. */
    private int take(Link link, Inbox.Inbound inbound) {
        Message message = inbound.message();
        Escort.Errand errand = inbound.errand();
        boolean isNew = inbound.sequence() > link.taken() && !message.isBlank();
        changed();
        if (isNew && errand == null && link.inbox.begin(inbound)) {
            Set<Long> edits = Obstacles.arrivalsOf(message, catalogue);
            intake.receive(message.wave().carrier(), message.deliveries(), result -> {
                follow(link, message.wave(), result, edits);
                link.follow(message.wave().carrier().origin());
                link.inbox.end(inbound);
                if (!link.inbox.isFirst(inbound)) {
                    debts.taken(link, inbound.sequence(), message.wave());
                }
                changed();
            });
        } else if (isNew && errand != null && !errand.run(result -> follow(link, message.wave(), result, Set.of()))) {
            return DELIVERIES_PER_ERRAND;
        }
        if (link.inbox.pass(inbound)) {
            link.take(inbound.sequence());
            if (isGathering && message.wave().carrier().isRepair()) {
                // It goes no further until this peer has recovered.
                publishForRepair(new Claim(
                                link.id,
                                self,
                                inbound.sequence(),
                                message.wave().carrier(),
                                Claim.partsOf(message))
                        .coarse());
            }
            link.follow(message.wave().carrier().origin());
            debts.taken(link, inbound.sequence(), message.wave());
            link.untoldSinceMs = link.untoldDeliveries == 0 ? nowMs : link.untoldSinceMs;
            link.untoldDeliveries += message.deliveries().size() + 1;
        }
        return errand == null ? message.deliveries().size() + 1 : DELIVERIES_PER_ERRAND;
    }

    private void follow(Link link, Message.Wave wave, Exchange.Result result, Set<Long> edits) {
        if (!isGathering || !wave.carrier().isRepair()) {
            gatekeeper.arrive(wave.carrier(), result.arrivals(), edits, link);
        }
        letters(wave.next(), result.outgoing()).forEach(this::send);
    }

    private List<Launcher.Letter> letters(Message.Wave wave, Map<String, List<Delivery>> outgoing) {
        List<Launcher.Letter> letters = new ArrayList<>();
        outgoing.forEach((neighbour, deliveries) -> {
            for (List<Delivery> some : Lists.partition(
                    link(neighbour).isMuted ? List.<Delivery>of() : deliveries, limits.deliveriesPerMessage())) {
                Message message = new Message(wave, some);
                letters.add(new Launcher.Letter(Ids.of(neighbour), message, message.toBytes()));
            }
        });
        return letters;
    }

    private Claim send(Launcher.Letter letter) {
        Link link = requireNonNull(links.get(letter.neighbour()));

        Set<Stamp> named = new HashSet<>();
        for (Delivery delivery : letter.message().deliveries()) {
            delivery.forEachGate(gate -> named.addAll(gate.needs()));
            delivery.adverts()
                    .forEach(advert -> link.follow(advert.entry().source().origin()));
        }
        named.add(letter.message().wave().carrier());
        named.forEach(transaction -> gossip.await(link, transaction));
        debts.sent(letter.message().wave());
        changed();
        return link.outbox.add(letter.message(), letter.bytes(), nowMs).claim();
    }

    /** A repair is waited for while that is possible. Its claims name only tables, and the last stands for all. */
    private void claimAll(Link link) {
        link.claimedAtMs = nowMs;
        Map<Stamp, Claim> ofRepairs = new LinkedHashMap<>();
        for (Outbox.Unsettled message : link.outbox.claimAll(!link.isConnected, link.sparedAfterMs(nowMs))) {
            if (!link.isLeaf && message.wave().carrier().isRepair()) {
                ofRepairs.merge(message.wave().carrier(), message.claim().coarse(), Claim::andThen);
            } else if (!link.isLeaf) {
                publish(message.claim()
                        .precise(link.outbox.message(message.claim().sequence()), sightings));
            }
            debts.settled(message.wave());
            changed();
        }
        ofRepairs.values().forEach(this::publishForRepair);
    }

    /** What supplies a recovering peer takes nothing back, so it needs no claim. */
    private void publishForRepair(Claim claim) {
        if (claim.carrier().clock() != 0 && !claim.parts().isEmpty()) {
            publish(claim);
        }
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

    private void seal(Stamp last) {
        if (gossip.advance(last)) {
            gatekeeper.sealed(last.origin());
            estate.sealed(last.origin());
        }
    }

    private static List<Frame.Numbered> depart(Link link, Escort escort) {
        if (!link.outbox.hasUnsent()) {
            return List.of();
        }
        List<Frame.Numbered> messages = new ArrayList<>();
        link.outbox.send(messages, () -> escort.clear(link.name));
        for (Frame.Numbered numbered : messages) {
            Message.Wave wave = Message.Wave.read(new Decoder(numbered.message()));
            if (wave.isLaunched()) {
                escort.accompany(link.name, wave.carrier());
            }
        }
        return messages;
    }

    private void flush(Link link, long clock, List<Frame.Numbered> messages, Wire wire) {
        Frame frame = new Frame(clock, link.takenOnConnection, link.outbox.unsent() + launcher.queued());
        link.untoldDeliveries = 0;
        link.toldAtMs = nowMs;
        gossip.tellBoard(link, claim -> {
            frame.claims().add(claim);
            if (frame.claims().size() == CLAIMS_PER_FRAME) {
                Frame part = new Frame(clock, frame.taken(), frame.unsent());
                part.claims().addAll(frame.claims());
                frame.claims().clear();
                wire.send(link.name, part.write(new Encoder()));
            }
        });
        if (mayHearSeals(link)) {
            gossip.tellSeals(link, frame);
        }
        frame.acknowledged().addAll(link.toAcknowledge);
        link.toAcknowledge.clear();
        frame.messages().addAll(messages);
        if (!frame.messages().isEmpty()) {
            launcher.bequeath(link, links, frame.wills());
        }
        wire.send(link.name, frame.write(new Encoder()));
    }

    /** A leaf is told of no seal while a part of it may have been lost. */
    private boolean mayHearSeals(Link link) {
        return !(link.isLeaf && (isRecovering || link.isOwed));
    }

    private long gossipAtMs(Link link) {
        return gossip.dueAtMs(link, mayHearSeals(link));
    }

    private boolean isSettled() {
        return links.values().stream().allMatch(link -> link.outbox.unsettled.isEmpty())
                && estate.isEmpty()
                && !closer.isBusy()
                && !gatekeeper.isExpecting();
    }

    private void changed() {
        activity++;
        mustSync = true;
    }

    private Link link(String neighbour) {
        return requireNonNull(links.get(Ids.of(neighbour)), neighbour);
    }
}
