package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.crosswalk.admission.Holds;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Log;
import org.crosswalk.network.Network;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Inlets;
import org.crosswalk.protocol.Status;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * Carries each transaction's wave through this peer. A message is acknowledged when all that it has caused is acknowledged or
 * claimed, and the origin then seals.
 */
public final class Completion {
    /** A counter that must not go back, even with a lost disk. */
    public static final String LAST_NUMBER = "last message";

    private final int self;
    private final Exchange.Parts parts;
    private final Turn turn = new Turn();
    private final Map<Integer, Link> links = new LinkedHashMap<>();
    private final Board board;
    private final Marking marking;
    private final Spreading spreading;
    private final Visibility visibility;
    private final Showings showings;
    private final Finishing finishing;
    private final Claims claims;
    private final Customs customs;
    private final Dispatch dispatch;
    private final Intake intake;
    private final Framer framer;
    private final Authors authors;
    private final Authorship authorship;
    private final Bounding bounding;

    public Completion(
            String name,
            Exchange.Parts parts,
            Exchange exchange,
            Log log,
            Holds holds,
            Function<Stamp, List<RowId>> shownRows,
            Supplier<CellFlows> flows,
            Limits limits) {
        this.parts = parts;
        Debts debts = new Debts();
        self = parts.policy().self();
        Network network = parts.catalogue().network();
        for (String neighbour : network.neighbours(name)) {
            boolean isLaptop = network.peer(neighbour).link() == null
                    && network.neighbours(neighbour).size() == 1;
            links.put(Ids.of(neighbour), new Link(neighbour, isLaptop, parts.batch(), limits, debts));
        }
        board = new Board(parts.batch(), parts.marks(), limits);
        marking = new Marking(board, self);
        spreading = new Spreading(board, links, marking, turn);
        board.listen(spreading);
        finishing = new Finishing(board, self);
        claims = new Claims(self, board, debts, links, exchange.sightings(), finishing::mayFinish, this::isAhead);
        board.listen(claims);
        Relevance relevance = new Relevance(parts.catalogue(), name, exchange.sightings(), exchange.parents(), flows);
        visibility = new Visibility(parts, board, relevance, holds, shownRows, spreading::ask, limits);
        showings = new Showings(board, visibility);
        customs = new Customs(parts, name);
        dispatch = new Dispatch(parts, exchange, limits, links, board, visibility, finishing, debts, turn);
        intake = new Intake(parts, exchange, customs, board, claims, debts, visibility, dispatch, finishing, turn);
        framer = new Framer(parts, exchange, links, dispatch.launcher, visibility, shownRows, finishing, turn);
        authors = new Authors(parts.batch(), parts.catalogue().subjects().circleOf(name));
        authorship = new Authorship(parts, log, authors, exchange.sightings());
        bounding = new Bounding(parts, board, authors, exchange.sightings(), authorship);
        board.listen(bounding);
    }

    /** To be called once recovery has said how it stands. */
    public void open() {
        Outbox.dropAllBut(links.keySet(), parts.batch());
        claims.followAll();
        claims.closeFormer(parts.catalogue());
    }

    public void watchMessages(Escort.Watcher watcher) {
        dispatch.watcher = watcher;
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
        return dispatch.isConnected();
    }

    public Visibility visibility() {
        return visibility;
    }

    public Showings showings() {
        return showings;
    }

    /** Lets the reader of a recovering peer begin, with these transactions that its lost disk had shown. */
    public FirstRead beginFirstRead(Set<Stamp> shown, Stamp sentAgain) {
        return new FirstRead(board, visibility, self, shown, () -> withEarlierRepairs(sentAgain));
    }

    public Link link(String neighbour) {
        return requireNonNull(links.get(Ids.of(neighbour)), neighbour);
    }

    /** The first turn is at 1 ms. */
    public void setTime(long now) {
        turn.nowMs = now;
    }

    public void noteTurn(long ms) {
        turn.strain.note(ms, turn.nowMs);
    }

    public void connected(String neighbour, boolean wantsAll) {
        visibility.connected();
        link(neighbour)
                .connect(
                        new Link.Connection(
                                spreading.begin(link(neighbour), wantsAll, visibility::lastAwaited),
                                new Feed(authors, self, Ids.of(neighbour)),
                                turn.nowMs),
                        turn.nowMs);
    }

    public void disconnected(String neighbour) {
        link(neighbour).connect(null, turn.nowMs);
    }

    /** Sends an own transaction, or a repair that is all made, on its way. */
    public void commit(Stamp transaction, Exchange.Result result) {
        dispatch.commit(transaction, result);
    }

    /** Sends what has come of work under a transaction that is in flight, as its wave of this depth. */
    public void spread(Stamp carrier, int depth, Exchange.Result result) {
        dispatch.spread(carrier, depth, result);
    }

    /** Sends a neighbour an errand, as a message of an own repair, and returns its number. */
    public long post(Link link, Stamp repair, Encoder errand) {
        return dispatch.post(link, repair, errand);
    }

    /** Keeps an own repair unsealed while its messages are made, or lets it be sealed. */
    public void hold(Stamp repair, boolean isHeld) {
        dispatch.launcher.hold(repair, isHeld);
    }

    /** The first shows only with the second, at every peer that this one can affect. */
    public void order(Stamp later, Stamp earlier) {
        finishing.order(later, earlier);
    }

    public void orderRepairs(Stamp sentAgain, Stamp takenBack) {
        finishing.orderRepairs(sentAgain, takenBack);
    }

    /** While this peer gathers its rows again, nothing that it is sent is finished. */
    public void beginGathering() {
        finishing.beginGathering();
    }

    /** All that it finishes from now on is after its recovery, until that is stable. */
    public void recovered(Stamp sentAgain, Stamp takenBack) {
        if (finishing.recovered(sentAgain, takenBack)) {
            claims.followAll();
            authorship.startOver();
        }
    }

    /** The clock up to which an origin's transactions are known to be sealed. */
    public long sealed(int origin) {
        return requireNonNull(board.page(origin)).sealed;
    }

    /** Whether a repair is sealed, and so is every repair that it is after. */
    public boolean hasLanded(Stamp repair) {
        return unsealed(repair).isEmpty();
    }

    /** Those among a repair and the repairs that it is after. */
    public List<Stamp> unsealed(Stamp repair) {
        return withEarlierRepairs(repair).stream()
                .filter(each -> !board.isSealed(each))
                .toList();
    }

    public Set<Stamp> withEarlierRepairs(Stamp repair) {
        return finishing.withEarlierRepairs(repair);
    }

    /** Whether this peer has said that the first transaction shows only with the second. It is good for this turn. */
    public BiPredicate<Stamp, Stamp> ownReliances() {
        Map<Stamp, Set<Stamp>> known = new HashMap<>();
        return (later, earlier) -> known.computeIfAbsent(
                        later, _ -> board.withAllAfter(later, after -> after.peer() == self))
                .contains(earlier);
    }

    /** Decodes and checks a frame, and throws if it is malformed. The result takes it in, and gives its sender's clock first. */
    public Consumer<LongConsumer> read(String neighbour, Decoder in, Escort escort) {
        return intake.read(link(neighbour), in, escort);
    }

    /** Does what is due by now. */
    public void work() {
        for (Link link : links.values()) {
            Link.Connection connection = link.connection;
            if (connection != null && !connection.errands.isEmpty()) {
                turn.changed();
                while (!connection.errands.isEmpty()
                        && connection.errands.element().getAsBoolean()) {
                    connection.errands.remove();
                }
            }
            if ((link.outbox.hasUnclaimed() || !link.wills.isEmpty() || !link.taken.isEmpty())
                    && claims.claim(link, turn.nowMs, turn.strain.extraMs(turn.nowMs))) {
                turn.changed();
            }
        }
        bound();
        dispatch.work();
        marking.work(turn.nowMs);
    }

    /** Sends each neighbour what is due, and returns whether the turn's writes must be durable before that leaves. */
    public boolean flush(long clock, Escort escort, BiConsumer<String, byte[]> wire) {
        for (Link link : links.values()) {
            Link.Connection connection = link.connection;
            boolean sends = connection != null && link.outbox.maySend() && escort.clear(link.name);
            if (connection != null && (sends || turn.nowMs >= link.dueAtMs(connection))) {
                Frame frame = framer.frame(link, connection, sends, escort);
                frame.clock = clock;
                wire.accept(link.name, frame.toBytes(connection.packer));
            }
        }
        save();
        boolean syncs = turn.mustSync;
        turn.mustSync = false;
        return syncs;
    }

    /** Writes to the batch what only memory has. */
    public void save() {
        visibility.save();
        board.save();
    }

    public long wakeAtMs() {
        long wakeMs = mustList() ? 0 : Math.min(dispatch.dueAtMs(), visibility.wakeAtMs());
        for (Link link : links.values()) {
            Link.Connection connection = link.connection;
            wakeMs = Math.min(
                    wakeMs,
                    Math.min(
                            link.stuckAtMs(turn.strain.extraMs(turn.nowMs)),
                            link.wills.isEmpty() ? Long.MAX_VALUE : link.absentAtMs()));
            wakeMs = connection == null
                    ? wakeMs
                    : !connection.errands.isEmpty() ? 0 : Math.min(wakeMs, link.dueAtMs(connection));
        }
        return Math.min(wakeMs, marking.dueAtMs());
    }

    public long activity() {
        return turn.activity;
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
                                    || connection.feed.dueAtMs(0) != Long.MAX_VALUE
                                    || link.dueAtMs(connection) == 0))) {
                return false;
            }
        }
        return dispatch.dueAtMs() == Long.MAX_VALUE && !mustList() && visibility.wakeAtMs() == Long.MAX_VALUE;
    }

    public List<Status.Link> status() {
        List<Status.Link> all = new ArrayList<>(links.size());
        for (Link link : links.values()) {
            Link.Connection connection = link.connection;
            long incoming = connection == null || (connection.owed == 0 && !connection.hasUnsentThere)
                    ? 0
                    : connection.backlogThere;
            all.add(new Status.Link(
                    link.name, connection != null, link.outbox.size() + dispatch.launcher.queued(), incoming));
        }
        return all;
    }

    private boolean mustList() {
        return !finishing.isGathering() && authorship.hasWork();
    }

    /** It comes before the seals, so that a reader mostly has a claim's bounds when it first judges that. */
    private void bound() {
        if (mustList() && authorship.work()) {
            turn.changed();
        }
        bounding.work(() -> !finishing.isGathering()
                && links.values().stream()
                        .anyMatch(link -> link.connection != null && link.connection.feed.hasHeard()));
    }

    private boolean isAhead(Stamp transaction) {
        return visibility.isAhead(transaction);
    }
}
