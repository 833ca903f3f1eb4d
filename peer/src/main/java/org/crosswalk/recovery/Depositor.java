package org.crosswalk.recovery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.log.Log;
import org.crosswalk.recovery.Neighbour.Fact;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;

/**
 * Keeps this peer's log with its neighbours, and theirs here. No message leaves before every transaction that is on this disk
 * alone, so whatever has had an effect elsewhere can be recovered, with all that came before it.
 */
final class Depositor {
    private static final int WINDOW_BYTES = 512 * 1024;
    /** All transactions up to this clock are on another disk. */
    private static final String SAFE = Reset.KEPT + "safe";

    private static final String SAFE_COUNT = Reset.KEPT + "safe count";

    private final Batch batch;
    private final Log log;
    private final Vault vault;
    private final Collection<Neighbour> neighbours;
    /** What this turn has sealed, since a transaction often goes to several neighbours. */
    private final Map<Long, Deposit> sealed = new HashMap<>();

    Depositor(Batch batch, Log log, Vault vault, Collection<Neighbour> neighbours) {
        this.batch = batch;
        this.log = log;
        this.vault = vault;
        this.neighbours = neighbours;
    }

    /** Has the whole log deposited again, since a neighbour that may have kept some of it is gone. */
    static void distrustAll(Batch batch) {
        batch.setCounter(SAFE, 0);
        batch.setCounter(SAFE_COUNT, 0);
    }

    long onOneDisk() {
        long count = log.size() - batch.counter(SAFE_COUNT);
        for (Neighbour neighbour : neighbours) {
            count = Math.max(count, neighbour.get(Fact.REFILL_LEFT));
        }
        return count;
    }

    /** Sends a neighbour what no other is known to have, as far as the window allows. Returns whether that is all sent. */
    boolean offer(Neighbour neighbour, Session session) {
        long after = Math.max(
                session.sent, neighbour.is(Fact.REFILL_LEFT) ? neighbour.get(Fact.REFILLED) : batch.counter(SAFE));
        if (after < log.last() && session.unconfirmedBytes < WINDOW_BYTES) {
            session.sentAfter = after > session.sent ? after : session.sentAfter;
            log.scan(after, page -> {
                add(page, session);
                session.sent = page.clock();
                session.unconfirmed.add(new Session.InFlight(page.clock(), page.bytes().length));
                session.unconfirmedBytes += page.bytes().length;
                return session.unconfirmedBytes < WINDOW_BYTES;
            });
        }
        return Math.max(after, session.sent) >= log.last();
    }

    /** A transaction that is safe elsewhere still goes wherever its messages go, so that it outlives two disks. */
    void accompany(Session session, long clock) {
        if (clock != session.accompanied && (clock <= session.sentAfter || clock > session.sent)) {
            session.accompanied = clock;
            add(log.page(clock), session);
        }
    }

    /** Finds a neighbour for what no message has taken along: best one that is at it already, and then one that stays online. */
    void offerTheRest() {
        Neighbour keeper = null;
        long best = -1;
        for (Neighbour neighbour : neighbours) {
            Session session = neighbour.open();
            if (session != null) {
                if (neighbour.is(Fact.REFILL_LEFT)) {
                    offer(neighbour, session);
                }
                long worth = session.sent > batch.counter(SAFE) ? session.sent : neighbour.isLaptop ? 0 : 1;
                keeper = worth > best ? neighbour : keeper;
                best = Math.max(best, worth);
            }
        }
        if (keeper != null) {
            offer(keeper, requireNonNull(keeper.open()));
        }
        sealed.clear();
    }

    void confirmed(Neighbour neighbour, Session session, long upTo) {
        while (!session.unconfirmed.isEmpty() && session.unconfirmed.element().clock() <= upTo) {
            Session.InFlight deposit = session.unconfirmed.remove();
            session.unconfirmedBytes -= deposit.bytes();
            if (deposit.clock() > batch.counter(SAFE)) {
                batch.setCounter(SAFE, deposit.clock());
                batch.count(SAFE_COUNT, 1);
            }
            if (neighbour.is(Fact.REFILL_LEFT)) {
                boolean hasCaughtUp = deposit.clock() == batch.counter(SAFE);
                neighbour.set(Fact.REFILLED, deposit.clock());
                neighbour.set(Fact.REFILL_LEFT, hasCaughtUp ? 0 : Math.max(1, neighbour.get(Fact.REFILL_LEFT) - 1));
            }
        }
    }

    /** Nobody notes which neighbour has which transaction, so one that has started over is sent them all. */
    void refill(Neighbour neighbour) {
        neighbour.set(Fact.REFILLED, 0);
        neighbour.set(Fact.REFILL_LEFT, log.size());
    }

    /** Notes that a neighbour has given back a transaction which the log lacked. */
    void returned(long clock) {
        boolean wasAllSafe = log.size() - 1 == batch.counter(SAFE_COUNT);
        if (wasAllSafe || clock <= batch.counter(SAFE)) {
            batch.setCounter(SAFE, Math.max(clock, batch.counter(SAFE)));
            batch.count(SAFE_COUNT, 1);
        }
    }

    void keep(Neighbour owner, Session session, Deposit deposit) {
        batch.put(Space.DEPOSIT.key().fixed32(owner.id).fixed64(deposit.clock()), deposit.sealed());
        session.kept = Math.max(session.kept, deposit.clock());
    }

    /** The next of the deposits that are kept for a neighbour, as many as make one message. */
    List<Deposit> keptFor(Neighbour owner, long afterClock) {
        List<Deposit> found = new ArrayList<>();
        long[] bytes = {0};
        batch.scan(
                Space.DEPOSIT.key().fixed32(owner.id),
                Space.DEPOSIT.key().fixed32(owner.id).fixed64(afterClock + 1),
                (key, value) -> {
                    found.add(new Deposit(new Decoder(key, key.length - Long.BYTES).fixed64(), value));
                    bytes[0] += value.length;
                    return bytes[0] < WINDOW_BYTES / 8;
                });
        return found;
    }

    private void add(Log.Page page, Session session) {
        session.deposits.add(sealed.computeIfAbsent(page.clock(), _ -> vault.seal(page)));
    }
}
