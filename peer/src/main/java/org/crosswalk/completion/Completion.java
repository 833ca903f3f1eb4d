package org.crosswalk.completion;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.crosswalk.admission.Holds;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.network.Network;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Inlets;
import org.crosswalk.protocol.Status;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Carries each transaction's wave through this peer. A message is acknowledged when all that it has caused is acknowledged or
 * claimed, and the origin then seals.
 */
public final class Completion {
    /** A counter that must not go back, even with a lost disk. */
    public static final String LAST_NUMBER = "last message";

    private final int self;
    private final Exchange.Parts parts;
    private final Exchange exchange;
    private final Limits limits;
    private final Debts debts = new Debts();
    private final Strain strain = new Strain();
    private final Map<Integer, Link> links = new LinkedHashMap<>();
    private final Board board;
    private final Claims claims;
    private final FanOuts fanOuts;
    private final Launcher launcher;
    private final Visibility visibility;
    private final Customs customs;
    private final Function<Stamp, List<RowId>> shownRows;
    private final Marking marking;

    /** A laptop may not, since nobody waits for it. */
    private final boolean mayClaimItself;

    /** The acknowledgements that wait until this peer has gathered its rows; null if it is not doing so. */
    private @Nullable Map<Stamp, List<Runnable>> withheld;

    /** The repairs of this peer's latest recovery: what it has sent again, and what it has taken back. */
    private Stamp resent = Stamp.FIRST;

    private Stamp swept = Stamp.FIRST;
    private long nowMs;
    private long activity;
    private boolean mustSync;

    public Completion(
            String name,
            Exchange.Parts parts,
            Exchange exchange,
            Holds holds,
            Function<Stamp, List<RowId>> shownRows,
            Supplier<CellFlows> flows,
            Limits limits) {
        this.parts = parts;
        this.exchange = exchange;
        this.limits = limits;
        self = parts.policy().self();
        Network network = parts.catalogue().network();
        for (String neighbour : network.neighbours(name)) {
            boolean isLaptop = network.peer(neighbour).link() == null
                    && network.neighbours(neighbour).size() == 1;
            links.put(Ids.of(neighbour), new Link(neighbour, isLaptop, parts.batch(), limits, debts));
        }
        mayClaimItself = network.peer(name).link() != null;
        board = new Board(parts.batch(), parts.marks());
        board.listen(new News());
        claims = new Claims(self, board, debts, links, exchange.sightings(), this::mayFinish, this::isAdmitting);
        fanOuts = new FanOuts(parts.batch(), exchange, debts);
        launcher = new Launcher(parts.batch(), self, debts, limits.unsealedRows(), this::post, fanOuts);
        Relevance relevance = new Relevance(parts.catalogue(), name, exchange.sightings(), exchange.parents(), flows);
        visibility = new Visibility(
                parts, board, relevance, holds, shownRows, page -> forEachGossip(gossip -> gossip.ask(page)));
        customs = new Customs(parts, name);
        this.shownRows = shownRows;
        marking = new Marking(board, self);
        links.values()
                .forEach(link -> link.outbox
                        .unclaimed(self)
                        .filter(message -> message.depth() == 1)
                        .forEach(message -> launcher.resume(message, link.id)));
    }

    /** To be called once recovery has said how it stands. */
    public void open() {
        Outbox.dropAllBut(links.keySet(), parts.batch());
        claims.followAll();
        claims.closeFormer(parts.catalogue());
    }

    /** What was made for a peer so far may hold what the rules no longer select. */
    public void outdate(int neighbour) {
        Link.outdate(neighbour, parts.batch());
    }

    public Inlets inlets() {
        return customs.inlets;
    }

    /** Whether a neighbour has sent this, and the definition no longer allows that. */
    public boolean declines(RowId keeper, Derivation derivation) {
        return !derivation.isLocal() && customs.declines(derivation.sender(), keeper, derivation);
    }

    public boolean isConnected() {
        return links.values().stream().anyMatch(link -> link.connection != null);
    }

    public Visibility visibility() {
        return visibility;
    }

    public Link link(String neighbour) {
        return requireNonNull(links.get(Ids.of(neighbour)), neighbour);
    }

    /** The first turn is at 1 ms. */
    public void setTime(long now) {
        nowMs = now;
    }

    public void noteTurn(long ms) {
        strain.note(ms, nowMs);
    }

    public void connected(String neighbour, boolean wantsAll) {
        Gossip gossip = new Gossip(board);
        link(neighbour).connect(new Link.Connection(gossip, nowMs), nowMs);
        board.pages().stream()
                .filter(page -> wantsAll || visibility.awaits(page))
                .forEach(gossip::ask);
        if (board.openClaims() <= limits.fewClaims()) {
            board.allOpenClaims()
                    .forEach(claim -> gossip.overhear(claim.carrier().origin()));
        }
    }

    public void disconnected(String neighbour) {
        link(neighbour).connect(null, nowMs);
    }

    /** Sends an own transaction, or a repair that is all made, on its way. */
    public void commit(Stamp transaction, Exchange.Result result) {
        publish(transaction, result);
        result.unfinished().forEach(rest -> fanOuts.add(new Wave(transaction, 1), rest));
        launcher.commit(transaction, letters(transaction, 1, result.outgoing()), isConnected(), nowMs);
    }

    /** Sends what has come of work under a transaction that is in flight, as its wave of this depth. */
    public void spread(Stamp carrier, int depth, Exchange.Result result) {
        publish(carrier, result);
        result.unfinished().forEach(rest -> fanOuts.add(new Wave(carrier, depth), rest));
        visibility.add(carrier, result.arrivals(), result.earlier());
        if (mayClaimItself
                && withheld == null
                && carrier.origin() != self
                && visibility.rowsAhead(carrier) >= limits.largeRows()) {
            board.add(Claim.whileAdmitting(carrier, self), null);
        }
        for (Launcher.Letter letter : letters(carrier, depth, result.outgoing())) {
            post(letter);
        }
    }

    /** Sends a neighbour an errand, as a message of an own repair, and returns its number. */
    public long post(Link link, Stamp repair, Encoder errand) {
        return post(new Launcher.Letter(
                link.id, new Message(repair, 0, 1, link.inventory(), List.of(), true, errand.toBytes())));
    }

    /** Keeps an own repair unsealed while its messages are made, or lets it be sealed. */
    public void hold(Stamp repair, boolean isHeld) {
        launcher.hold(repair, isHeld);
    }

    /** The first shows only with the second, at every peer that this one can affect. */
    public void order(Stamp later, Stamp earlier) {
        if (!later.equals(earlier) && !parts.marks().isStable(earlier)) {
            board.add(new Notice.After(later, earlier, self, List.of()), null);
        }
    }

    /** While this peer gathers its rows again, nothing that it is sent is finished. */
    public void beginGathering() {
        withheld = new LinkedHashMap<>();
    }

    /** All that it finishes from now on is after its recovery, until that is stable. */
    public void recovered(Stamp sentAgain, Stamp takenBack) {
        resent = sentAgain;
        swept = takenBack;
        Map<Stamp, List<Runnable>> owed = withheld;
        withheld = null;
        if (owed != null) {
            owed.forEach((carrier, acknowledgements) -> acknowledgements.forEach(each -> finish(carrier, each)));
            claims.followAll();
        }
    }

    /** The latest own transaction that is known to be sealed. */
    public long sealed() {
        return requireNonNull(board.page(self)).sealed;
    }

    /** Whether a repair is sealed, and so is every repair that it is after. */
    public boolean hasLanded(Stamp repair) {
        Set<Stamp> seen = new HashSet<>(List.of(repair));
        for (Deque<Stamp> open = new ArrayDeque<>(seen); !open.isEmpty(); ) {
            Stamp next = open.remove();
            if (!board.isSealed(next)) {
                return false;
            }
            for (Notice notice : board.of(next)) {
                if (notice instanceof Notice.After after
                        && after.parts().isEmpty()
                        && after.on().isRepair()
                        && seen.add(after.on())) {
                    open.add(after.on());
                }
            }
        }
        return true;
    }

    /** Decodes and checks a frame, and throws if it is malformed. The result takes it in, and gives its sender's clock first. */
    public Consumer<LongConsumer> read(String neighbour, Decoder in, Escort escort) {
        Link link = link(neighbour);
        Frame frame = Frame.read(in);
        List<Runnable> messages = new ArrayList<>(frame.messages.size());
        for (Message message : frame.messages) {
            List<Delivery> deliveries = message.deliveries();
            for (Delivery delivery : deliveries) {
                customs.check(link.id, delivery);
            }
            BooleanSupplier errand = message.isErrand()
                    ? escort.read(neighbour, message.carrier(), message.depth(), message.body())
                    : null;
            messages.add(() -> receive(link, message, deliveries, errand, escort));
        }
        frame.wills.forEach(will -> checkArgument(will.carrier().origin() == link.id));
        return clock -> {
            clock.accept(frame.clock);
            take(link, frame);
            messages.forEach(Runnable::run);
        };
    }

    /** Does what is due by now. */
    public void work() {
        for (Link link : links.values()) {
            Link.Connection connection = link.connection;
            if (connection != null && !connection.errands.isEmpty()) {
                changed();
                while (!connection.errands.isEmpty()
                        && connection.errands.element().getAsBoolean()) {
                    connection.errands.remove();
                }
            }
            if ((link.outbox.hasUnclaimed() || !link.wills.isEmpty() || !link.taken.isEmpty())
                    && claims.claim(link, nowMs, strain.extraMs(nowMs))) {
                changed();
            }
        }
        fanOuts.advance(this::maySend, this::sendSlice);
        board.seal(launcher.seal(), null);
        if (mayLaunch()) {
            launcher.launchQueued(nowMs);
            changed();
        }
        marking.work(nowMs);
    }

    /** Sends each neighbour what is due, and returns whether the turn's writes must be durable before that leaves. */
    public boolean flush(long clock, Escort escort, BiConsumer<String, byte[]> wire) {
        for (Link link : links.values()) {
            Link.Connection connection = link.connection;
            boolean sends = connection != null && link.outbox.maySend() && escort.clear(link.name);
            if (connection != null && (sends || nowMs >= link.dueAtMs(connection))) {
                Frame frame = frame(link, connection, sends, escort);
                frame.clock = clock;
                wire.accept(link.name, frame.toBytes());
            }
        }
        save();
        boolean syncs = mustSync;
        mustSync = false;
        return syncs;
    }

    /** Writes to the batch what only memory has. */
    public void save() {
        visibility.save();
        board.save();
    }

    public long wakeAtMs() {
        long wakeMs = mayLaunch() || fanOuts.hasAny(this::maySend) ? 0 : visibility.wakeAtMs();
        for (Link link : links.values()) {
            Link.Connection connection = link.connection;
            wakeMs = Math.min(
                    wakeMs,
                    Math.min(
                            link.stuckAtMs(strain.extraMs(nowMs)),
                            link.wills.isEmpty() ? Long.MAX_VALUE : link.absentAtMs()));
            wakeMs = connection == null
                    ? wakeMs
                    : !connection.errands.isEmpty() ? 0 : Math.min(wakeMs, link.dueAtMs(connection));
        }
        return Math.min(wakeMs, marking.dueAtMs());
    }

    public long activity() {
        return activity;
    }

    /** Whether nothing is left to do until a client or a neighbour acts, or a link comes up. */
    public boolean isIdle() {
        for (Link link : links.values()) {
            Link.Connection connection = link.connection;
            if (link.outbox.hasUnclaimed()
                    || (connection == null && !link.wills.isEmpty())
                    || (connection != null
                            && (link.outbox.hasUnsent()
                                    || !connection.errands.isEmpty()
                                    || link.dueAtMs(connection) == 0))) {
                return false;
            }
        }
        return !mayLaunch() && !fanOuts.hasAny(this::maySend) && visibility.wakeAtMs() == Long.MAX_VALUE;
    }

    public List<Status.Link> status() {
        List<Status.Link> all = new ArrayList<>(links.size());
        for (Link link : links.values()) {
            Link.Connection connection = link.connection;
            long incoming = connection == null || (connection.owed == 0 && !connection.hasUnsentThere)
                    ? 0
                    : connection.backlogThere;
            all.add(new Status.Link(link.name, connection != null, link.outbox.size() + launcher.queued(), incoming));
        }
        return all;
    }

    private void take(Link link, Frame frame) {
        Link.Connection connection = requireNonNull(link.connection);
        link.hear(frame, connection, nowMs);
        frame.marks.forEach(mark -> board.mark(mark, link));
        frame.notices.forEach(notice -> board.add(notice, link));
        frame.seals.forEach(seal -> board.seal(seal, link));
        frame.interests.forEach(connection.gossip::answer);
        for (Frame.Will will : frame.wills) {
            if (!board.isSealed(will.carrier())) {
                link.wills
                        .computeIfAbsent(will.carrier().clock(), _ -> new ArrayList<>(2))
                        .add(will);
            }
        }
        for (Frame.Acknowledgement each : frame.acknowledgements) {
            activity++;
            link.outbox.acknowledge(
                    each.origin(),
                    each.number(),
                    message -> claims.follow(board.claim(message.carrier(), self, link.id, message.number())));
        }
    }

    private void receive(
            Link link, Message message, List<Delivery> deliveries, @Nullable BooleanSupplier errand, Escort escort) {
        Link.Connection connection = requireNonNull(link.connection);
        Stamp carrier = message.carrier();
        if (carrier.origin() == self && !escort.cameHome(carrier)) {
            return;
        }
        changed();
        link.receive(message, connection, nowMs);
        connection.gossip.follow(carrier.origin());
        if (errand != null) {
            // The sender may have lost its record of what this peer still owes it, so its repair waits for all that.
            for (Wave owed : parts.marks().isStable(carrier) ? List.<Wave>of() : debts.relayed()) {
                connection.gossip.follow(owed.carrier().origin());
                debts.tie(message.wave().next(), owed);
            }
            connection.errands.add(() -> errand.getAsBoolean() && taken(link, connection, message, true));
            return;
        }
        for (Delivery delivery : deliveries) {
            delivery.derivations().removeIf(next -> customs.declines(link.id, delivery.row(), next));
        }
        // Nobody has waited for a laptop that was away, so what comes of its work is a transaction of its own.
        boolean isDetached = link.isLaptop
                && withheld == null
                && carrier.origin() != link.id
                && !link.outbox.awaits(new Wave(carrier, message.depth() - 1));
        Stamp under = isDetached ? escort.drawRepair() : carrier;
        Exchange.Result result = exchange.receive(under, link.id, message.inventory(), deliveries);
        if (isDetached) {
            visibility.add(under, result.arrivals(), List.of());
            commit(under, result);
        } else {
            spread(carrier, message.depth() + 1, result);
        }
        for (Stamp need : withheld == null ? List.<Stamp>of() : message.needs()) {
            visibility.add(need, result.arrivals(), List.of());
        }
        taken(link, connection, message, !isDetached);
    }

    private boolean taken(Link link, Link.Connection connection, Message message, boolean awaitsWave) {
        link.take(message);
        Runnable acknowledge = () -> {
            connection.owed--;
            connection.acknowledgements.add(
                    new Frame.Acknowledgement(message.carrier().origin(), message.number()));
        };
        if (awaitsWave && !parts.marks().isStable(message.carrier())) {
            debts.whenPaid(message.wave().next(), () -> finish(message.carrier(), acknowledge));
        } else {
            acknowledge.run();
        }
        claims.follow(board.claim(message.carrier(), link.id, self, message.number()));
        return true;
    }

    private void finish(Stamp carrier, Runnable acknowledge) {
        if (mayFinish(carrier)) {
            acknowledge.run();
        } else {
            requireNonNull(withheld)
                    .computeIfAbsent(carrier, _ -> new ArrayList<>())
                    .add(acknowledge);
        }
    }

    /** A recovery may have done some of an earlier transaction's work, and may yet take back what that could not find. */
    private boolean mayFinish(Stamp carrier) {
        if (withheld == null && swept.clock() != 0 && (carrier.isRepair() || carrier.clock() < resent.clock())) {
            order(carrier, carrier.isRepair() ? resent : swept);
        }
        return withheld == null;
    }

    private void publish(Stamp carrier, Exchange.Result result) {
        changed();
        if (!result.reliances().isEmpty()) {
            new Reliances(board, self, exchange.sightings()).publish(carrier, result.reliances());
        }
    }

    private List<Launcher.Letter> letters(Stamp carrier, int depth, Map<Integer, List<Delivery>> outgoing) {
        List<Launcher.Letter> letters = new ArrayList<>(outgoing.size());
        for (Map.Entry<Integer, List<Delivery>> each : outgoing.entrySet()) {
            Link link = links.get(each.getKey());
            for (List<Delivery> some : link == null
                    ? List.<List<Delivery>>of()
                    : Lists.partition(each.getValue(), limits.rowsPerMessage())) {
                letters.add(new Launcher.Letter(
                        each.getKey(),
                        Message.of(carrier, depth, requireNonNull(link).inventory(), some, parts.marks())));
            }
        }
        return letters;
    }

    private long post(Launcher.Letter letter) {
        long number = parts.batch().count(LAST_NUMBER, 1);
        Link link = links.get(letter.neighbour());
        if (link != null) {
            link.outbox.add(letter.message().numbered(number), nowMs);
        }
        changed();
        return number;
    }

    private Frame frame(Link link, Link.Connection connection, boolean sends, Escort escort) {
        Frame frame = new Frame();
        if (sends) {
            link.outbox.send(nowMs, next -> frame.messages.add(link.isOutdated(next) ? translate(link, next) : next));
            link.translator = link.outbox.hasUnsent() ? link.translator : null;
        }
        long lastOwn = 0;
        for (Message message : frame.messages) {
            connection.gossip.await(message.carrier());
            message.needs().forEach(connection.gossip::await);
            if (message.carrier().origin() == self && !message.carrier().isRepair()) {
                escort.accompany(link.name, message.carrier());
                lastOwn = Math.max(lastOwn, message.carrier().clock());
            }
        }
        if (!link.isLaptop) {
            launcher.bequeath(connection, lastOwn, links, frame);
        }
        connection.gossip.addInterests(frame);
        if (link.mayHearBoard()) {
            connection.gossip.addNews(frame);
        }
        frame.acknowledgements.addAll(connection.acknowledgements);
        connection.acknowledgements.clear();
        frame.taken = connection.taken;
        frame.backlog = link.outbox.size() + launcher.queued();
        frame.hasUnsent = link.outbox.hasUnsent();
        connection.untoldBytes = 0;
        connection.toldAtMs = nowMs;
        return frame;
    }

    private Message translate(Link link, Message old) {
        if (link.translator == null) {
            link.translator = exchange.inventory()
                    .translator(
                            link.id,
                            stamp -> Sets.union(
                                    new LinkedHashSet<>(shownRows.apply(stamp)), visibility.hiddenRows(stamp)));
        }
        List<Delivery> deliveries = link.translator.translate(old.carrier(), old.deliveries());
        Message next = Message.of(old.carrier(), old.depth(), old.inventory(), deliveries, parts.marks());
        // It is made of the rows as they are now, in which a repair may have replaced what the transaction brought.
        next.needs().stream().filter(Stamp::isRepair).forEach(repair -> order(old.carrier(), repair));
        return next.numbered(old.number());
    }

    private boolean isAdmitting(Claim claim) {
        return claim.sender == claim.addressee && visibility.isAhead(claim.carrier());
    }

    private boolean maySend(Wave wave) {
        return wave.depth() > 1 || launcher.isLaunched(wave.carrier());
    }

    private void sendSlice(Wave wave, Exchange.Result slice) {
        if (wave.depth() == 1) {
            publish(wave.carrier(), slice);
            launcher.add(wave.carrier(), letters(wave.carrier(), 1, slice.outgoing()), nowMs);
        } else {
            spread(wave.carrier(), wave.depth(), slice);
        }
    }

    private boolean mayLaunch() {
        return launcher.mayLaunch(nowMs) && (isConnected() || links.isEmpty());
    }

    private void forEachGossip(Consumer<Gossip> action) {
        for (Link link : links.values()) {
            if (link.connection != null) {
                action.accept(link.connection.gossip);
            }
        }
    }

    private void changed() {
        activity++;
        mustSync = true;
    }

    private final class News implements Board.Listener {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public void noticed(Notice notice, @Nullable Link from) {
            activity++;
            mustSync |= from == null;
            boolean isForAll =
                    notice instanceof Claim claim && claim.isOpen() && board.openClaims() <= limits.fewClaims();
            for (Link link : links.values()) {
                Link.Connection connection = link.connection;
                if (connection != null) {
                    if (isForAll) {
                        connection.gossip.overhear(notice.carrier().origin());
                    } else if (board.openClaims() > limits.fewClaims()) {
                        connection.gossip.dropOverheard();
                    }
                    connection.gossip.noticed(notice, link == from);
                }
            }
            if (notice instanceof Claim claim) {
                claims.follow(claim);
            }
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public void sealed(Board.Page page, @Nullable Link from) {
            activity += page.sealed > board.stable(page) ? 1 : 0;
            marking.plan(nowMs);
            for (Link link : links.values()) {
                if (link.connection != null) {
                    link.connection.gossip.sealed(page, link == from);
                }
                if (link.id == page.origin && !link.wills.isEmpty()) {
                    link.wills.headMap(page.sealed, true).clear();
                }
            }
        }

        @Override
        public void marked(Board.Page page) {}
    }
}
