package org.crosswalk.recovery;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.crosswalk.admission.Admission;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.Escort;
import org.crosswalk.exchange.End;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Log;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Plan;
import org.crosswalk.recovery.Neighbour.Fact;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;

/** Stands between the links and completion: it greets neighbours, wraps every frame, and runs recoveries, its own and theirs. */
public final class Recovery {
    /** The parts of a peer that recovery works with. */
    public record Parts(
            Exchange.Parts shared, Plan plan, Exchange exchange, Completion completion, Log log, Admission admission) {}

    /**
     * One opening of a peer's store.
     *
     * @param nonce random, and new whenever the peer starts or starts over
     * @param session how often it has started over since its process began
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Start(
            String name, byte[] peerKey, boolean hasRunBefore, FormerNeighbours formers, long nonce, long session) {}

    /** Takes a frame for one connection. */
    public interface Wire {
        void send(String neighbour, long connection, byte[] frame);
    }

    /** A frame that has been decoded and checked. */
    public interface Reception {
        /** Returns false if the frame shows that this disk is an old copy. The peer must then start over. */
        boolean takeInto(Recovery current);
    }

    private static final int DEPOSIT_BYTES = 16 * 1024;
    private static final long LOSS_LISTED_MS = Duration.ofDays(30).toMillis();

    private final Start start;
    private final int self;
    private final long definition;
    private final Batch batch;
    private final Log log;
    private final Completion completion;
    private final Map<String, Neighbour> neighbours = new LinkedHashMap<>();
    private final Lineage lineage;
    private final Depositor depositor;
    private final RelayedDeposits relayed;
    private final OwedDeposits owed;
    private final Reclaim reclaim;
    private final LostCuts lostCuts;
    private final Map<String, Fragments> fragments = new HashMap<>();
    private final Memory memory;
    private final Errands errands;
    private final Supply supply;
    private final Rebuild rebuild;
    private final Revision revision;
    private final Inheritance inheritance;
    private final Escort escort = new Deposits();
    private boolean mustSync = true;

    /** An own transaction that the log lacks has come home, or its seal or its deposit has. */
    private boolean hasForgotten;

    private long activity;
    private long frames;
    private long wallMs;

    public Recovery(Start start, Parts parts) {
        this.start = start;
        self = parts.shared().policy().self();
        log = parts.log();
        completion = parts.completion();
        batch = parts.shared().batch();
        Network network = parts.shared().catalogue().network();
        definition = requireNonNull(Definition.stored(batch)).fingerprint();
        for (String name : network.neighbours(start.name())) {
            neighbours.put(name, new Neighbour(network.peer(name), completion.link(name), batch));
        }
        lineage = new Lineage(batch, start.nonce());
        Vault vault = new Vault(start.peerKey(), start.nonce());
        DepositRoutes routes = new DepositRoutes(batch, self);
        depositor = new Depositor(batch, log, vault, routes, neighbours.values());
        owed = new OwedDeposits(parts, routes, vault, neighbours.values());
        completion.watchMessages(owed::note);
        relayed = new RelayedDeposits(parts, routes, owed, neighbours.values());
        Pages pages = new Pages(parts, vault);
        reclaim = new Reclaim(parts, start.formers(), depositor, pages);
        memory = new Memory(parts, neighbours.values());
        lostCuts = new LostCuts(batch, parts.shared().catalogue(), self);
        rebuild = new Rebuild(parts, memory, depositor, reclaim, lostCuts, neighbours.values());
        revision = new Revision(parts, start.name(), neighbours.values(), definition, start.nonce());
        inheritance = new Inheritance(parts);
        errands = new Errands(parts, pages, depositor, relayed, rebuild, revision, this::oweANewStart);
        supply = new Supply(parts, depositor, relayed, memory, () -> rebuild.stage() == Stage.GATHERING);
    }

    public void connected(String neighbour, long connection) {
        reclaim.connected(neighbour, connection);
        if (neighbours.containsKey(neighbour)) {
            beginSession(neighbour(neighbour), connection);
        }
    }

    public void disconnected(String name) {
        reclaim.disconnected(name);
        if (neighbours.containsKey(name)) {
            endSession(neighbour(name));
        }
    }

    private void beginSession(Neighbour neighbour, long connection) {
        endSession(neighbour);
        neighbour.session = new Session(connection);
    }

    private void endSession(Neighbour neighbour) {
        if (neighbour.open() != null) {
            completion.disconnected(neighbour.name);
        }
        if (neighbour.session != null && neighbour.session.isKeeper) {
            memory.tellAgain();
        }
        neighbour.session = null;
    }

    /** Decodes and checks a frame, and throws if it is malformed. */
    public Reception read(String name, byte[] bytes) {
        byte[] frame = fragments.computeIfAbsent(name, _ -> new Fragments()).join(bytes);
        if (frame != null && Reclaim.isItsFrame(frame)) {
            Predicate<Reclaim> reception = reclaim.read(name, frame);
            return current -> {
                current.changed();
                return reception.test(current.reclaim);
            };
        }
        // A former neighbour greets this peer until it has the same definition.
        if (frame == null || !neighbours.containsKey(name)) {
            return _ -> true;
        }
        Decoder in = new Decoder(frame, 1);
        if (frame[0] == LostCuts.KIND) {
            LogEnd end = LogEnd.read(in);
            return current -> {
                if (current.lostCuts.take(end)) {
                    current.changed();
                }
                return !current.mustStartOver();
            };
        }
        if (frame[0] == Hello.KIND) {
            Hello hello = Hello.read(in);
            return current -> current.hear(current.neighbour(name), hello);
        }
        checkArgument(frame[0] == Envelope.KIND);
        Envelope envelope = Envelope.read(in);
        // What was meant for an earlier session may be packed against frames that went with that.
        boolean isCurrent = envelope.session() == start.session();
        Consumer<LongConsumer> rest = isCurrent && in.hasMore() ? completion.read(name, in, escort) : _ -> {};
        return current -> {
            if (envelope.session() == current.start.session()) {
                take(neighbour(name), envelope, rest);
            }
            return !current.mustStartOver();
        };
    }

    /** Whether its rows have turned out not to follow from the logs. It is not to be used again then. */
    public boolean mustStartOver() {
        if (lostCuts.isFound()) {
            lostCuts.settle();
            Reset.owe(batch);
        }
        return hasForgotten || lostCuts.isFound();
    }

    public boolean isRecovering() {
        return rebuild.stage() != Stage.READY || hasForgotten;
    }

    public List<String> waitingFor() {
        return isRecovering() ? rebuild.waitingFor() : List.of();
    }

    public String definition() {
        return Long.toHexString(definition);
    }

    /** The neighbours that have not yet been there with this peer's definition. */
    public List<String> behind() {
        return names(neighbour -> neighbour.is(Fact.IS_BEHIND) || runsOther(neighbour, true));
    }

    /** The neighbours that are there with a definition which this peer has never had. */
    public List<String> ahead() {
        return names(neighbour -> runsOther(neighbour, false));
    }

    public boolean isChanging() {
        return !isRecovering() && revision.isUnderWay();
    }

    public long onOneDisk() {
        return depositor.onOneDisk();
    }

    /** The neighbours that could not give back all that they had kept, at a recent recovery. Nobody knows what that was. */
    public List<String> lostWith() {
        return !Rebuild.hasBegun(batch)
                ? List.of()
                : names(neighbour -> neighbour.is(Fact.LACKED_DEPOSITS_AT)
                        && wallMs - neighbour.get(Fact.LACKED_DEPOSITS_AT) < LOSS_LISTED_MS);
    }

    /**
     * Takes what the authority last said of the neighbours' keys.
     *
     * @param revocations how many certificates it has revoked
     * @param keyOf names the key that it lists for a peer, and gives 0 if it lists none
     */
    public void noteKeys(long revocations, ToLongFunction<String> keyOf) {
        if (depositor.noteKeys(revocations, keyOf)) {
            changed();
        }
    }

    public long activity() {
        return activity;
    }

    /** Whether there is work that waits for no input. */
    public boolean isDue() {
        return hasForgotten
                || rebuild.isDue()
                || inheritance.isDue()
                || isRevisionDue()
                || neighbours.values().stream().anyMatch(neighbour -> supply.isDue(neighbour) || owed.isDue(neighbour));
    }

    public boolean isIdle() {
        return !isDue()
                && neighbours.values().stream()
                        .map(Neighbour::open)
                        .allMatch(session -> session == null || session.unconfirmed.isEmpty());
    }

    /** The time of day of the turn that begins. */
    public void setTime(long now) {
        wallMs = now;
        if (rebuild.lacksNumbers()) {
            rebuild.countFrom(lineage.beginLife(now));
            changed();
        }
    }

    /** Hands over what it changes in the tables by itself. */
    public void work(Consumer<Admission.Result> shown) {
        if (isRevisionDue()) {
            revision.work(wallMs, shown);
            changed();
        }
        if (inheritance.isDue()) {
            inheritance.work(wallMs);
            changed();
        }
        if (rebuild.isDue()) {
            rebuild.work(wallMs);
            changed();
        }
        for (Neighbour neighbour : neighbours.values()) {
            if (neighbour.session != null && !neighbour.session.isOpen) {
                follow(neighbour, neighbour.session);
            }
            if (supply.isDue(neighbour)) {
                supply.next(neighbour);
                changed();
            }
            if (owed.isDue(neighbour)) {
                relayed.give(neighbour, owed.next(neighbour));
                changed();
            }
        }
    }

    /** Whether {@link #rowsToShow} has yet to give the first row, and will give them all. */
    public boolean isAboutToShowAllRows() {
        return rebuild.isAboutToShowAllRows();
    }

    /** The next of the rows that a recovery has brought back. */
    public List<Row> rowsToShow() {
        return hasForgotten ? List.of() : rebuild.rowsToShow();
    }

    /** Sends what is due, and returns whether the turn's writes must be durable before that leaves. */
    public boolean flush(boolean isSynced, Wire wire) {
        mustSync |= completion.flush(
                log.clock(),
                escort,
                (name, frame) -> requireNonNull(neighbour(name).open()).frames.add(frame));
        if (rebuild.stage() != Stage.GATHERING) {
            depositor.offerTheRest();
        }
        owed.dropSettled();
        memory.tell();
        memory.forgetStable();
        boolean syncs = isSynced || mustSync;
        mustSync = false;
        if (syncs) {
            lineage.advance();
        }
        for (Neighbour neighbour : neighbours.values()) {
            Session session = neighbour.session;
            if (session != null) {
                Consumer<byte[]> send = frame -> wire.send(neighbour.name, session.connection, frame);
                greet(neighbour, session, send);
                tellLogEnds(session, frame -> Fragments.cut(frame, send));
                wrap(session, frame -> Fragments.cut(frame, send));
            }
        }
        lostCuts.endTurn();
        reclaim.flush(wire);
        return syncs;
    }

    private boolean hear(Neighbour neighbour, Hello hello) {
        Session session = requireNonNull(neighbour.session);
        if (session.heard != null && session.heard.session() != hello.session()) {
            beginSession(neighbour, session.connection);
            return hear(neighbour, hello);
        }
        if (session.heard == null && hello.session() != 0) {
            // It may have started over after this peer's greeting, and before its own.
            session.told = null;
        }
        log.observe(hello.clock());
        if (!Lineage.hasHad(batch, hello.seen()) || rebuild.hasForgotten(hello.sealed()) || Reset.isRestored(batch)) {
            lineage.outlive(hello.seen(), wallMs);
            return false;
        }
        if (rebuild.stage() == Stage.GATHERING && !neighbour.is(Fact.HAS_GREETED)) {
            neighbour.set(Fact.HAS_GREETED, 1);
            neighbour.link.setInventory(hello.inventorySeen() + 1);
            changed();
        }
        session.heard = hello;
        follow(neighbour, session);
        return true;
    }

    /** Peers with different definitions would misread each other, so to each the other is absent. */
    private void follow(Neighbour neighbour, Session session) {
        Hello hello = session.heard;
        if (hello == null || hello.definition() != definition) {
            return;
        }
        if (!session.isOpen) {
            session.isOpen = true;
            neighbour.set(Fact.IS_BEHIND, 0);
            completion.connected(neighbour.name, isRecovering());
        }
        if (revision.hear(neighbour, hello)) {
            changed();
        }
        Hello.Progress progress = hello.progress();
        if (progress.awaitsUpgrades() && !isRecovering()) {
            inheritance.ask();
        }
        rebuild.hear(neighbour, progress, wallMs);
        neighbour.link.setGathering(progress.stage() == Stage.GATHERING);
        neighbour.link.setFirstNumber(progress.firstNumber());
        if (progress.life() != neighbour.get(Fact.KNOWN_LIFE)) {
            neighbour.set(Fact.KNOWN_LIFE, progress.life());
            depositor.refill(neighbour);
            memory.tellAgain();
            if (progress.stage() == Stage.GATHERING) {
                supply.begin(neighbour);
            } else {
                supply.beginLate(neighbour);
            }
            changed();
        }
    }

    private void take(Neighbour neighbour, Envelope envelope, Consumer<LongConsumer> rest) {
        Session session = neighbour.open();
        if (session != null) {
            Version own = requireNonNull(session.heard).own();
            neighbour.set(Fact.SEEN_LIFE, own.life());
            neighbour.set(Fact.SEEN_RUN, own.run());
            neighbour.set(Fact.SEEN_TURN, envelope.turn());
            depositor.confirmed(neighbour, session, envelope.confirmed());
            for (Deposit deposit : envelope.deposits()) {
                if (deposit.isRelayed()) {
                    relayed.keep(deposit);
                } else {
                    depositor.keep(neighbour, session, deposit);
                    owed.arrived(new Stamp(deposit.clock(), neighbour.id));
                }
                changed();
            }
            session.heardAt = ++frames;
            memory.keep(neighbour.id, envelope.showings());
            long sealed = completion.sealed(self);
            rest.accept(log::observe);
            long heard = completion.sealed(self);
            hasForgotten |= heard > sealed && (rebuild.hasForgotten(heard) || rebuild.isSealedAlready(heard));
        }
    }

    private void greet(Neighbour neighbour, Session session, Consumer<byte[]> send) {
        Hello.Progress progress = rebuild.progress(neighbour, inheritance.isAwaited());
        if (!progress.equals(session.told)) {
            if (progress.stage() == Stage.GATHERING) {
                // The neighbour answers this greeting with its supply, which must have no lost cut.
                lostCuts.tell(true, frame -> Fragments.cut(frame, send));
            }
            session.told = progress;
            send.accept(new Hello(
                            start.session(),
                            definition,
                            lineage.current(),
                            neighbour.seen(),
                            completion.sealed(neighbour.id),
                            log.clock(),
                            neighbour.link.inventorySeen(),
                            lostCuts.digest(),
                            neighbour.get(Fact.WISH),
                            progress)
                    .toBytes());
        }
    }

    private void tellLogEnds(Session session, Consumer<byte[]> send) {
        if (session.heard != null) {
            lostCuts.tell(!session.hasLogEnds && session.heard.logEnds() != lostCuts.digest(), send);
            session.hasLogEnds = true;
        }
    }

    /** Deposits go ahead in small envelopes, so that a slow line which soon drops still confirms some. */
    private void wrapDeposits(Session session, Consumer<byte[]> send) {
        int from = 0;
        long bytes = 0;
        for (int i = 0; i < session.deposits.size() - 1; i++) {
            bytes += session.deposits.get(i).sealed().length;
            if (bytes >= DEPOSIT_BYTES) {
                send.accept(envelope(session, session.deposits.subList(from, i + 1), List.of())
                        .wrap(Batch.NOTHING));
                from = i + 1;
                bytes = 0;
            }
        }
        session.deposits.subList(0, from).clear();
    }

    private Envelope envelope(Session session, List<Deposit> deposits, List<Stamp> showings) {
        return new Envelope(
                requireNonNull(session.heard).session(), lineage.current().turn(), session.kept, deposits, showings);
    }

    private void wrap(Session session, Consumer<byte[]> send) {
        wrapDeposits(session, send);
        boolean hasNews =
                !session.deposits.isEmpty() || !session.showings.isEmpty() || session.kept != session.keptTold;
        if (session.isOpen && session.frames.isEmpty() && hasNews) {
            session.frames.add(Batch.NOTHING);
        }
        for (byte[] frame : session.frames) {
            send.accept(envelope(session, session.deposits, session.showings).wrap(frame));
            session.deposits.clear();
            session.showings.clear();
            session.keptTold = session.kept;
        }
        session.frames.clear();
    }

    private boolean runsOther(Neighbour neighbour, boolean isFormer) {
        Hello hello = neighbour.session == null ? null : neighbour.session.heard;
        return hello != null
                && hello.definition() != definition
                && Definition.wasStored(batch, hello.definition()) == isFormer;
    }

    private List<String> names(Predicate<Neighbour> test) {
        return neighbours.values().stream()
                .filter(test)
                .map(neighbour -> neighbour.name)
                .toList();
    }

    /** The log no longer shows that it lacked something, so this has to outlast a crash. */
    private void oweANewStart() {
        hasForgotten = true;
        Reset.owe(batch);
    }

    private boolean isRevisionDue() {
        return revision.isDue() && !isRecovering();
    }

    private void changed() {
        activity++;
        mustSync = true;
    }

    private Neighbour neighbour(String name) {
        return requireNonNull(neighbours.get(name), name);
    }

    private final class Deposits implements Escort {
        /** A log that is still being gathered has gaps, so nothing of it is offered. */
        @Override
        public boolean clear(String name) {
            return rebuild.stage() == Stage.GATHERING
                    || depositor.offer(
                            neighbour(name), requireNonNull(neighbour(name).open()));
        }

        @Override
        public void accompany(String name, Stamp transaction) {
            if (transaction.origin() == self) {
                depositor.accompany(
                        neighbour(name), requireNonNull(neighbour(name).open()), transaction.clock());
            } else {
                relayed.accompany(neighbour(name), transaction);
            }
        }

        /** The neighbour that brings it may not have heard from this peer since the copy was made. */
        @Override
        public boolean cameHome(Stamp own) {
            hasForgotten |= !isRecovering() && !own.isRepair() && log.find(own.clock()) == null;
            return !hasForgotten;
        }

        @Override
        public boolean isRecovering() {
            return Recovery.this.isRecovering();
        }

        @Override
        public void arrived(End end) {
            Stamp cut = end.cutBy();
            if (cut != null) {
                lostCuts.note(cut);
            }
        }

        @Override
        public Stamp drawRepair() {
            return log.drawRepair(wallMs);
        }

        @Override
        public BooleanSupplier read(String name, Stamp carrier, int depth, byte[] errand) {
            return errands.read(neighbour(name), carrier, depth, new Decoder(errand));
        }
    }
}
