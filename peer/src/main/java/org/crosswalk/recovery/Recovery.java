package org.crosswalk.recovery;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.crosswalk.admission.Admission;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.Escort;
import org.crosswalk.completion.Excuses;
import org.crosswalk.completion.Gatekeeper;
import org.crosswalk.completion.Gates;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Seals;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Log;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Ids;
import org.crosswalk.recovery.Neighbour.Fact;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.jspecify.annotations.Nullable;

/** Stands between the links and completion: it greets neighbours, wraps every frame, and runs recoveries, its own and theirs. */
public final class Recovery {
    /** The parts of a peer that recovery works with. */
    public record Parts(
            Exchange.Parts shared,
            Exchange exchange,
            Completion completion,
            Gatekeeper gatekeeper,
            Log log,
            Admission admission) {}

    /**
     * One opening of a peer's store.
     *
     * @param nonce random, and new whenever the peer starts or starts over
     * @param session how often it has started over since its process began
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Start(String name, byte[] peerKey, boolean hasRunBefore, long nonce, long session) {}

    /** Takes a frame for one connection. */
    public interface Wire {
        void send(String neighbour, long connection, byte[] frame);
    }

    /** A frame that has been decoded and checked. */
    public interface Reception {
        /** Returns false if the frame shows that this disk is an old copy. The peer must then start over. */
        boolean takeInto(Recovery current);
    }

    private final Start start;
    private final long definition;
    private final Batch batch;
    private final Log log;
    private final Seals seals;
    private final Completion completion;
    private final Map<String, Neighbour> neighbours = new LinkedHashMap<>();
    private final Lineage lineage;
    private final Depositor depositor;
    private final Gatekeeper gatekeeper;
    private final Excuses excuses;
    private final Keepers keepers;
    private final Errands errands;
    private final Supply supply;
    private final Revision revision;
    private final Rebuild rebuild;
    private final Curtain curtain;
    private final Escort escort = new Deposits();
    private boolean mustSync = true;

    /** An own transaction that the log lacks has come home. */
    private boolean hasForgotten;

    private long activity;

    public Recovery(Start start, Parts parts) {
        this.start = start;
        log = parts.log();
        seals = parts.shared().seals();
        completion = parts.completion();
        batch = parts.shared().batch();
        Network network = parts.shared().catalogue().network();
        definition = requireNonNull(Definition.stored(batch)).fingerprint();
        for (String name : network.neighbours(start.name())) {
            neighbours.put(name, new Neighbour(network.peer(name), completion.port(name), batch));
        }
        curtain = new Curtain(batch, neighbours.values());
        lineage = new Lineage(batch, start.nonce());
        Vault vault = new Vault(start.peerKey(), start.nonce());
        depositor = new Depositor(batch, log, vault, neighbours.values());
        Replay replay = new Replay(batch, log, parts.exchange(), depositor);
        Resending resending = new Resending(parts);
        gatekeeper = parts.gatekeeper();
        excuses = new Excuses(batch);
        keepers = new Keepers(Ids.of(start.name()), excuses, completion, neighbours.values());
        errands = new Errands(parts.exchange(), vault, replay, excuses, Ids.of(start.name()));
        supply = new Supply(batch, Ids.of(start.name()), depositor, resending, completion);
        revision = new Revision(start, parts, neighbours.values());
        rebuild = new Rebuild(start.name(), parts, neighbours.values(), replay, resending);
    }

    public void connected(String neighbour, long connection) {
        disconnected(neighbour);
        neighbour(neighbour).session = new Session(connection);
    }

    public void disconnected(String name) {
        Neighbour neighbour = neighbour(name);
        if (neighbour.open() != null) {
            completion.disconnected(name);
        }
        neighbour.session = null;
    }

    /** Decodes and checks a frame, and throws if it is malformed. */
    public Reception read(String name, byte[] bytes) {
        byte[] frame = neighbour(name).fragments.join(bytes);
        if (frame == null) {
            return _ -> true;
        }
        Decoder in = new Decoder(frame, 1);
        if (frame[0] == Hello.KIND) {
            Hello hello = Hello.read(in);
            return current -> current.hear(current.neighbour(name), hello);
        }
        checkArgument(frame[0] == Envelope.KIND);
        Envelope envelope = Envelope.read(in);
        LongSupplier rest = in.hasMore() ? completion.read(name, in, escort) : () -> 0;
        return current -> {
            if (current.hasForgotten) {
                return false;
            }
            if (envelope.session() == current.start.session()) {
                take(neighbour(name), envelope, rest);
            }
            return true;
        };
    }

    public boolean isRecovering() {
        return isRebuilding() || curtain.isDown();
    }

    public List<String> waitingFor() {
        return isRebuilding() ? rebuild.waitingFor() : names(curtain.awaited()::contains);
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
        return revision.isUnderWay();
    }

    public long onOneDisk() {
        return depositor.onOneDisk();
    }

    public long activity() {
        return activity;
    }

    /** Whether there is work that waits for no input. */
    public boolean isDue() {
        return rebuild.isDue()
                || isRevisionDue()
                || neighbours.values().stream().anyMatch(supply::isDue);
    }

    public boolean isIdle() {
        return !isDue()
                && neighbours.values().stream()
                        .map(Neighbour::open)
                        .allMatch(session -> session == null || session.unconfirmed.isEmpty());
    }

    public void work(long wallMs) {
        if (rebuild.work(wallMs)) {
            changed();
        }
        if (isRevisionDue()) {
            revision.next(wallMs);
            changed();
        }
        if (!isRecovering()) {
            excuses.prune(wallMs, seals);
        }
        for (Neighbour neighbour : neighbours.values()) {
            if (neighbour.session != null && !neighbour.session.isOpen) {
                follow(neighbour, neighbour.session);
            }
            if (supply.isDue(neighbour)) {
                supply.next(neighbour);
                changed();
            }
        }
    }

    /** The next of the rows that a recovery has brought back or a change of definition has altered, or null. */
    public Gates.@Nullable Opening sweep() {
        if (!isRebuilding()
                && !gatekeeper.hasDue()
                && curtain.raise(completion, () -> gatekeeper.hasCaughtUp(rebuild.repair()))) {
            changed();
        }
        return isRebuilding() ? rebuild.sweep() : revision.open();
    }

    /** Sends what is due, and returns whether the turn's writes must be durable before that leaves. */
    public boolean flush(boolean isSynced, Wire wire) {
        keepers.leave(gatekeeper.takeExcused());
        mustSync |= completion.flush(
                log.clock(),
                escort,
                (name, frame) -> requireNonNull(neighbour(name).open()).frames.add(frame.toBytes()));
        if (rebuild.stage() != Stage.GATHERING) {
            depositor.offerTheRest();
        }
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
                wrap(neighbour, session, frame -> Fragments.cut(frame, send));
            }
        }
        return syncs;
    }

    private boolean hear(Neighbour neighbour, Hello hello) {
        Session session = requireNonNull(neighbour.session);
        if (session.heard != null && session.heard.session() != hello.session()) {
            connected(neighbour.name, session.connection);
            return hear(neighbour, hello);
        }
        if (rebuild.stage() == Stage.GATHERING && !neighbour.is(Fact.HAS_GREETED)) {
            neighbour.set(Fact.HAS_GREETED, 1);
            lineage.forgive(hello.seen());
            neighbour.port.leapPast(hello.taken());
            changed();
        } else if (!lineage.hasHad(hello.seen()) || Reset.isRestored(batch)) {
            return false;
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
            completion.connected(neighbour.name);
        }
        Hello.Progress progress = hello.progress();
        revision.heard(neighbour, progress.request());
        if (progress.stage() != Stage.READY) {
            neighbour.setRecovering(true);
        }
        if (progress.stage() == Stage.GATHERING && progress.life() != neighbour.get(Fact.LIFE)) {
            supply.begin(neighbour, progress.life());
            rebuild.addFellow(neighbour);
            revision.startedOver(neighbour);
            changed();
        }
        neighbour.set(Fact.SUPPLY_ENDS_AT, progress.suppliedLife() == rebuild.life() ? progress.suppliedUpTo() : 0);
    }

    private void take(Neighbour neighbour, Envelope envelope, LongSupplier rest) {
        Session session = neighbour.open();
        if (session != null) {
            neighbour.set(Fact.SEEN_RUN, requireNonNull(session.heard).run());
            neighbour.set(Fact.SEEN_TURN, envelope.turn());
            depositor.confirmed(neighbour, session, envelope.confirmed());
            for (Deposit deposit : envelope.deposits()) {
                depositor.keep(neighbour, session, deposit);
                changed();
            }
            log.observe(rest.getAsLong());
            // Only now, since the seal of its repair comes in the same frame.
            neighbour.setRecovering(envelope.isRecovering());
            curtain.heard(neighbour, envelope);
        }
    }

    private void greet(Neighbour neighbour, Session session, Consumer<byte[]> send) {
        Hello.Progress progress = new Hello.Progress(
                rebuild.life(),
                neighbour.get(Fact.ASKED),
                rebuild.stage(),
                rebuild.calm(),
                neighbour.get(Fact.LIFE),
                neighbour.get(Fact.SUPPLIED_UP_TO));
        if (!progress.equals(session.told)) {
            session.told = progress;
            send.accept(new Hello(
                            start.session(),
                            definition,
                            start.nonce(),
                            neighbour.seen(),
                            neighbour.port.taken(),
                            progress)
                    .toBytes());
        }
    }

    private void wrap(Neighbour neighbour, Session session, Consumer<byte[]> send) {
        boolean isRecovering = isRebuilding();
        boolean withholds = neighbour.port.isKeptInTheDark();
        boolean hasNews = !session.deposits.isEmpty()
                || session.kept != session.keptTold
                || session.toldRecovering != isRecovering
                || (session.toldWithholding && !withholds);
        if (session.isOpen && session.frames.isEmpty() && hasNews) {
            session.frames.add(Batch.NOTHING);
        }
        for (byte[] frame : session.frames) {
            long theirs = requireNonNull(session.heard).session();
            send.accept(new Envelope(
                            theirs, lineage.current().turn(), isRecovering, withholds, session.kept, session.deposits)
                    .wrap(frame));
            session.deposits.clear();
            session.keptTold = session.kept;
            session.toldRecovering = isRecovering;
            session.toldWithholding = withholds;
        }
        session.frames.clear();
    }

    private boolean isRebuilding() {
        return rebuild.stage() != Stage.READY;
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

    private boolean isRevisionDue() {
        return !isRebuilding() && revision.isDue();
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
        public void accompany(String name, Stamp own) {
            depositor.accompany(requireNonNull(neighbour(name).open()), own.clock());
        }

        /** The neighbour that brings it may not have heard from this peer since the copy was made. */
        @Override
        public void cameHome(Stamp own) {
            hasForgotten |= !isRebuilding() && !own.isRepair() && log.find(own.clock()) == null;
        }

        @Override
        public Errand read(String name, Stamp carrier, byte[] errand) {
            return errands.read(neighbour(name), carrier, new Decoder(errand));
        }
    }
}
