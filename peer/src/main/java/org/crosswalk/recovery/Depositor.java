package org.crosswalk.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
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
    private static final String REVOCATIONS = Reset.KEPT + "revocations";

    private final Batch batch;
    private final Log log;
    private final Vault vault;
    private final DepositRoutes routes;
    private final Collection<Neighbour> neighbours;
    /** What this turn has sealed, since a transaction often goes to several neighbours. */
    private final Map<Long, Deposit> sealed = new HashMap<>();

    Depositor(Batch batch, Log log, Vault vault, DepositRoutes routes, Collection<Neighbour> neighbours) {
        this.routes = routes;
        this.batch = batch;
        this.log = log;
        this.vault = vault;
        this.neighbours = neighbours;
        for (Neighbour neighbour : neighbours) {
            if (neighbour.is(Fact.REFILL_LEFT)) {
                neighbour.set(Fact.REFILL_LEFT, 0);
                refill(neighbour);
            }
        }
    }

    /** Has the whole log deposited again, since a neighbour that may have kept some of it is gone. */
    static void distrustAll(Batch batch) {
        batch.setCounter(SAFE, 0);
        batch.setCounter(SAFE_COUNT, 0);
    }

    /** A neighbour whose key is revoked or replaced has taken its deposits with it. Returns whether one is. */
    boolean noteKeys(long revocations, ToLongFunction<String> keyOf) {
        boolean isAnyGone = false;
        for (Neighbour neighbour : neighbours) {
            long key = keyOf.applyAsLong(neighbour.name);
            isAnyGone |= revocations > batch.counter(REVOCATIONS) && (key == 0 || key != neighbour.get(Fact.KEY));
            neighbour.set(Fact.KEY, key);
            if (key == 0 && revocations > batch.counter(REVOCATIONS)) {
                neighbour.set(Fact.IS_REFILLING, 0);
            }
        }
        batch.setCounter(REVOCATIONS, revocations);
        if (isAnyGone) {
            distrustAll(batch);
            neighbours.stream().map(Neighbour::open).filter(Objects::nonNull).forEach(Session::rewind);
        }
        return isAnyGone;
    }

    /** Those that no neighbour has confirmed, and those that one has lost and does not have again. */
    long onOneDisk() {
        long safe = batch.counter(SAFE_COUNT);
        RangeSet<Long> inDoubt = TreeRangeSet.create();
        for (Neighbour neighbour : neighbours) {
            if (neighbour.is(Fact.IS_REFILLING)) {
                long needed = Math.min(safe, neighbour.get(Fact.REFILL_NEEDED));
                inDoubt.add(Range.closedOpen(Math.min(needed, neighbour.get(Fact.REFILL_DONE)), needed));
            }
        }
        return log.size()
                - safe
                + inDoubt.asRanges().stream()
                        .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                        .sum();
    }

    /** Sends a neighbour what no other is known to have, as far as the window allows. Returns whether that is all sent. */
    boolean offer(Neighbour neighbour, Session session) {
        long after = Math.max(
                session.sent, neighbour.is(Fact.IS_REFILLING) ? neighbour.get(Fact.REFILLED) : batch.counter(SAFE));
        if (after < log.last() && session.unconfirmedBytes < WINDOW_BYTES) {
            session.sentAfter = after > session.sent ? after : session.sentAfter;
            log.scan(after, page -> {
                add(page, session);
                session.sent = page.clock();
                session.unconfirmed.add(new Session.InFlight(session.deposited, page.clock(), page.bytes().length));
                session.unconfirmedBytes += page.bytes().length;
                return session.unconfirmedBytes < WINDOW_BYTES;
            });
        }
        return Math.max(after, session.sent) >= log.last();
    }

    /** A transaction that is safe elsewhere still goes wherever its messages go, so that it outlives two disks. */
    void accompany(Neighbour neighbour, Session session, long clock) {
        if (clock != session.accompanied && (clock <= session.sentAfter || clock > session.sent)) {
            session.accompanied = clock;
            routes.noteOwn(clock, neighbour);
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
                offerDefaults(session);
                if (neighbour.is(Fact.IS_REFILLING)) {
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
        while (!session.unconfirmed.isEmpty() && session.unconfirmed.element().number() <= upTo) {
            Session.InFlight deposit = session.unconfirmed.remove();
            session.unconfirmedBytes -= deposit.bytes();
            routes.noteOwn(deposit.clock(), neighbour);
            if (deposit.clock() > batch.counter(SAFE)) {
                batch.setCounter(SAFE, deposit.clock());
                batch.count(SAFE_COUNT, 1);
            }
            if (neighbour.is(Fact.IS_REFILLING)) {
                long done = neighbour.get(Fact.REFILL_DONE) + 1;
                neighbour.set(Fact.REFILL_DONE, done);
                neighbour.set(Fact.REFILLED, deposit.clock());
                if (done >= neighbour.get(Fact.REFILL_NEEDED) && deposit.clock() == batch.counter(SAFE)) {
                    neighbour.set(Fact.IS_REFILLING, 0);
                }
            }
        }
    }

    /** What was noted of a neighbour may have gone with this peer's disk, so one that has started over is sent them all. */
    void refill(Neighbour neighbour) {
        neighbour.set(Fact.IS_REFILLING, log.size() > 0 ? 1 : 0);
        neighbour.set(Fact.REFILL_NEEDED, batch.counter(SAFE_COUNT));
        neighbour.set(Fact.REFILL_DONE, 0);
        neighbour.set(Fact.REFILLED, 0);
        Session session = neighbour.open();
        if (session != null) {
            session.rewind();
        }
    }

    /** The log is whole again. What was owed to whom went with the disk, so it goes to every neighbour that has ever started over. */
    void gathered() {
        neighbours.stream().filter(neighbour -> neighbour.is(Fact.KNOWN_LIFE)).forEach(this::refill);
    }

    /** Notes that a neighbour has given back a transaction. */
    void returned(Neighbour keeper, long clock, boolean wasLacking) {
        routes.noteOwn(clock, keeper);
        if (!wasLacking) {
            return;
        }
        boolean wasAllSafe = log.size() - 1 == batch.counter(SAFE_COUNT);
        if (wasAllSafe || clock <= batch.counter(SAFE)) {
            batch.setCounter(SAFE, Math.max(clock, batch.counter(SAFE)));
            batch.count(SAFE_COUNT, 1);
        }
    }

    void keep(Neighbour owner, Session session, Deposit deposit) {
        batch.put(Deposit.key(owner.id, deposit.clock()), deposit.sealed());
        session.kept++;
    }

    /** The next of the deposits that are kept for a neighbour, as many as make one message. */
    List<Deposit> keptFor(int owner, long afterClock) {
        List<Deposit> found = new ArrayList<>();
        long[] bytes = {0};
        batch.scan(Space.DEPOSIT.key().fixed32(owner), Deposit.key(owner, afterClock + 1), (key, value) -> {
            found.add(new Deposit(new Decoder(key, key.length - Long.BYTES).fixed64(), value));
            bytes[0] += value.length;
            return bytes[0] < WINDOW_BYTES / 8;
        });
        return found;
    }

    /** They change only when the peer starts, and every neighbour has a new session then. */
    private void offerDefaults(Session session) {
        Log.Page defaults = session.hasDefaults ? null : GivenDefaults.page(batch);
        session.hasDefaults = true;
        if (defaults != null) {
            add(defaults, session);
        }
    }

    private void add(Log.Page page, Session session) {
        session.deposited++;
        session.deposits.add(sealed.computeIfAbsent(page.clock(), _ -> vault.seal(page)));
    }
}
