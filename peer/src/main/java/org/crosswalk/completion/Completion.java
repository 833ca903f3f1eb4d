package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.crosswalk.exchange.Amendment;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Status;
import org.crosswalk.store.Batch;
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

    private static final long TICK_MS = 250;
    private static final long START_GRACE_MS = 3_000;

    private final int self;
    private final Limits limits;
    private final Catalogue catalogue;
    private final Intake intake;
    private final Gatekeeper gatekeeper;
    private final Map<Integer, Link> links = new LinkedHashMap<>();
    private final Queue<Link> rota = new ArrayDeque<>();
    private final Debts debts = new Debts();
    private final Strain strain = new Strain();
    private final Customs customs;
    private final Notary notary;
    private final Framer framer;
    private final Launcher launcher;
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
        this.intake = intake;
        this.gatekeeper = gatekeeper;
        self = Ids.of(name);
        customs = new Customs(parts.catalogue(), name);
        launcher = new Launcher(parts.batch(), self, debts, limits.unsealedDeliveries());
        Network network = parts.catalogue().network();
        for (String neighbour : network.neighbours(name)) {
            Link link = new Link(neighbour, Link.isLeaf(network, neighbour), self, parts.batch(), limits, strain);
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
        notary = new Notary(self, parts, links, debts, sightings, gatekeeper, limits);
        framer = new Framer(links, notary.gossip(), launcher, () -> isRecovering);
    }

    /** Sets the time, which counts from this peer's start. */
    public void setTime(long now) {
        nowMs = now;
        launcher.setTime(now);
        gatekeeper.setTime(now);
    }

    public void noteTurn(long tookMs) {
        strain.noteTurn(tookMs, nowMs + tookMs);
    }

    public void connected(String neighbour) {
        if (connections == 0) {
            // It was this peer that was away, so the others get their time to answer.
            links.values().forEach(link -> link.awaitFrom(nowMs));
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
            messages.forEach(link::receive);
            return frame.clock();
        };
    }

    /** Queues what an own transaction has derived for the neighbours. */
    public void commit(Stamp transaction, Map<String, List<Delivery>> outgoing, List<Amendment> amendments) {
        List<Claim> sequels = notary.sequels(transaction, amendments);
        launcher.commit(
                transaction, letters(new Message.Wave(transaction, 1), sequels, outgoing), connections > 0, this::send);
        changed();
    }

    /** The same for an own repair. */
    public void commit(Stamp repair, Map<String, List<Delivery>> outgoing) {
        commit(repair, outgoing, List.of());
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
        letters(new Message.Wave(repair, 1), List.of(), outgoing).forEach(this::send);
    }

    /** Queues a transaction's share of an own repair. It counts as relayed, so that no launch is resumed from it. */
    public void relay(Stamp transaction, Map<String, List<Delivery>> outgoing) {
        letters(new Message.Wave(transaction, 2), List.of(), outgoing).forEach(this::send);
    }

    public Set<Stamp> claimedHere() {
        return notary.claimedHere();
    }

    public void takeOver(Exchange.Parts parts) {
        notary.takeOver(parts);
    }

    public void leapPastClaims() {
        notary.leapPastClaims();
    }

    /** Queues an errand for a neighbour's {@link Escort}. */
    public void post(String neighbour, Stamp repair, Encoder errand) {
        Message message = new Message(new Message.Wave(repair, 1), List.of(), List.of(), errand.toBytes());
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
        if (notary.claim(nowMs)) {
            changed();
        }
        if (!isRecovering) {
            notary.close();
        }
        notary.seal(new Stamp(Math.min(launcher.seal().clock(), openRepair - 1), self));
        gatekeeper.tick(id -> links.containsKey(id) && links.get(id).isTalking(nowMs));
    }

    /** Sends what is due, and returns whether the turn's writes must be durable before that leaves. */
    public boolean flush(long clock, Escort escort, Wire wire) {
        framer.flush(nowMs, clock, escort, wire);
        boolean result = mustSync;
        mustSync = false;
        return result;
    }

    /** See {@link Closer#watch}. */
    public BooleanSupplier watchClosings() {
        return notary.watchClosings();
    }

    public long wakeAtMs() {
        long wake = isSettled() ? Long.MAX_VALUE : nowMs + TICK_MS;
        for (Link link : links.values()) {
            wake = Math.min(wake, link.inbox.next() == null ? framer.gossipAtMs(link) : nowMs);
        }
        return gatekeeper.hasDue() || (connections > 0 && launcher.queued() > 0 && launcher.hasRoom()) ? nowMs : wake;
    }

    public boolean isIdle() {
        return isSettled()
                && !gatekeeper.hasDue()
                && (connections == 0 || launcher.queued() == 0)
                && links.values().stream()
                        .allMatch(link -> link.inbox.isEmpty()
                                && framer.gossipAtMs(link) > 0
                                && !(link.isConnected && (link.outbox.size() > 0 || !notary.hasTold(link))));
    }

    public long activity() {
        return activity + notary.activity();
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
        link.outbox.noteReceipt(frame.received(), frame.taken(), nowMs);
        // An heir may have sealed for this peer, but no will names what is still queued for a leaf.
        frame.seals().removeIf(launcher::isAheadOfFlights);
        notary.hear(frame);
        for (long sequence : frame.acknowledged()) {
            Outbox.Unsettled settled = link.outbox.acknowledge(sequence, sequence > frame.taken());
            if (settled != null) {
                debts.settled(settled.wave());
            }
            activity++;
        }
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
                follow(link, message.wave(), result, edits, message.sequels());
                link.follow(message.wave().carrier().origin());
                link.inbox.end(inbound);
                if (!link.inbox.isFirst(inbound)) {
                    debts.taken(link, inbound.sequence(), message.wave());
                }
                changed();
            });
        } else if (isNew
                && errand != null
                && !errand.run((carrier, result) ->
                        follow(link, new Message.Wave(carrier, message.wave().depth()), result, Set.of(), List.of()))) {
            return DELIVERIES_PER_ERRAND;
        }
        if (link.inbox.pass(inbound)) {
            link.take(inbound.sequence());
            if (isGathering && message.wave().carrier().isRepair()) {
                // It goes no further until this peer has recovered.
                notary.publishForRepair(new Claim(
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

    private void follow(Link link, Message.Wave wave, Exchange.Result result, Set<Long> edits, List<Claim> sequels) {
        if (!isGathering || !wave.carrier().isRepair()) {
            gatekeeper.arrive(wave.carrier(), result.arrivals(), edits, sequels, link);
        }
        result.crowds().stream().map(Meeting::of).forEach(gatekeeper::met);
        letters(wave.next(), sequels, result.outgoing()).forEach(this::send);
    }

    private List<Launcher.Letter> letters(
            Message.Wave wave, List<Claim> sequels, Map<String, List<Delivery>> outgoing) {
        List<Launcher.Letter> letters = new ArrayList<>();
        outgoing.forEach((neighbour, deliveries) -> {
            for (List<Delivery> some : cutUp(neighbour, link(neighbour).isMuted ? List.of() : deliveries)) {
                Message message = new Message(wave, some, sequels, Batch.NOTHING);
                letters.add(new Launcher.Letter(Ids.of(neighbour), message, message.toBytes()));
            }
        });
        return letters;
    }

    /**
     * A link may fail between two messages, so what a row needs goes before it. An exam that lay at the neighbour without its
     * course would be in no claim, and nobody would wait for it.
     */
    private List<List<Delivery>> cutUp(String neighbour, List<Delivery> deliveries) {
        List<Delivery> ordered = deliveries;
        if (deliveries.size() > limits.deliveriesPerMessage()) {
            List<Integer> tables =
                    catalogue.parentsFirst(neighbour).stream().map(Relation::id).toList();
            ordered = new ArrayList<>(deliveries);
            ordered.sort(Comparator.comparingInt(
                    delivery -> tables.indexOf(delivery.row().owner())));
        }
        return Lists.partition(ordered, limits.deliveriesPerMessage());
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
        named.forEach(transaction -> notary.gossip().await(link, transaction));
        debts.sent(letter.message().wave());
        changed();
        return link.outbox.add(letter.message(), letter.bytes(), nowMs).claim();
    }

    private boolean isSettled() {
        return links.values().stream().allMatch(link -> link.outbox.unsettled.isEmpty())
                && notary.isSettled()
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
