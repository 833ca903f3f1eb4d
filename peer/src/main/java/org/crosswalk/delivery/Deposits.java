package org.crosswalk.delivery;

import java.security.GeneralSecurityException;
import java.util.*;
import java.util.function.LongSupplier;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.crosswalk.store.*;
import org.crosswalk.value.Tau;

/**
 * The own log, and its encrypted copies. Two neighbours get each transaction; if only one can be reached, that passes it on. It is not
 * sealed until then, and what is still short of copies goes ahead of every backlog.
 */
public final class Deposits {
    public static final String LAST_REPAIR = "last repair";

    /** How much of a log a neighbour has returned: what it had, or also what it had passed on before it lost its own disk. */
    static final int SOME = 1, ALL = 2;
    private static final int MOST_BYTES = 256 << 10;
    private static final int MOST_UNKEPT = 2_000;
    private static final long PATIENCE_MS = 1_500;

    /** What one neighbour has of a trail: all that was not safe yet, up to {@code kept}. */
    private static final class Copy {
        Tau kept = Tau.NONE;
        Tau sent = Tau.NONE;
        /** The neighbour has lost its disk, and gets what is safe too. */
        boolean isOwed;
        final Deque<Tau> unkept = new ArrayDeque<>(2);
        long dueMs;
    }

    /** One origin's transactions, to be copied: this peer's own, or those that a neighbour has asked it to pass on. */
    private final class Trail {
        int origin;
        Tau last = Tau.NONE;
        /** All up to here have enough copies. */
        Tau safe = Tau.NONE;
        boolean hasNoKeeper;
        final Copy[] copies = new Copy[links.size()];

        Copy at(Link link) {
            return copies[link.index] != null ? copies[link.index] : (copies[link.index] = new Copy());
        }
    }

    private final int self;
    private final Batch batch;
    private final Meta meta;
    private final List<Link> links;
    private final boolean isAlone;
    private final SecretKeySpec key;
    private final Map<Integer, Trail> trails = new TreeMap<>();
    private final Set<Trail> changed = new LinkedHashSet<>();
    private final Trail own;
    /** The latest entries, encrypted, by their predecessors, to spare a scan. */
    private final LinkedHashMap<Tau, Map.Entry<Tau, byte[]>> recent = new LinkedHashMap<>();
    /** The only neighbour that could be reached has passed on all up to here, or has nobody to pass it to. */
    private Tau passed = Tau.NONE;
    private Cipher cipher;
    private final LongSupplier clockMs;

    Deposits(int self, Batch batch, Meta meta, List<Link> links, byte[] peerKey, LongSupplier clockMs) {
        this.clockMs = clockMs;
        this.self = self;
        this.batch = batch;
        this.meta = meta;
        this.links = links;
        isAlone = links.stream().allMatch(link -> link.isClosed);
        key = new SecretKeySpec(peerKey, "AES");
        batch.forEach(Space.TRAIL.key(), (name, record) -> {
            Trail trail = trail(Decoder.ofKey(name).integer());
            Decoder in = new Decoder(record);
            trail.last = in.tau();
            trail.safe = in.tau();
            while (in.hasMore()) {
                Copy copy = trail.at(links.get(in.integer()));
                copy.sent = copy.kept = in.tau();
                copy.isOwed = in.flag();
            }
        });
        own = trail(self);
    }

    private Trail trail(int origin) {
        Trail trail = trails.computeIfAbsent(origin, _ -> new Trail());
        trail.origin = origin;
        return trail;
    }

    private void save(Trail trail) {
        Encoder out = new Encoder().tau(trail.last).tau(trail.safe);
        for (int i = 0; i < trail.copies.length; i++) {
            if (trail.copies[i] instanceof Copy copy && (copy.isOwed || copy.kept.isAfter(trail.safe))) {
                out.number(i).tau(copy.kept).flag(copy.isOwed);
            }
        }
        batch.put(Space.TRAIL.key().number(trail.origin), out);
    }

    private static Encoder shelf(int giver, int origin) {
        return Space.DEPOSIT.key().number(giver).number(origin);
    }

    private Tau last(Trail trail) {
        return trail == own ? meta.lastLogged : trail.last;
    }

    public void log(Tau stamp, byte[] entry) {
        batch.put(Space.LOG.key().tau(stamp), entry);
        recent.put(meta.lastLogged, Map.entry(stamp, crypt(stamp, entry)));
        if (recent.size() > 64) {
            recent.pollFirstEntry();
        }
        meta.lastLogged = stamp;
        meta.logged++;
    }

    /** No seal names a transaction that was refused, so each seal can be checked against the log. */
    static Tau lastWave(Batch batch, Meta meta) {
        return meta.lastStamp.equals(meta.lastLogged) ? meta.lastLogged : Tau.max(meta.lastLogged, batch.tau(LAST_REPAIR));
    }

    /** Whether this peer's page has been sealed up to a transaction that its disk does not know. */
    boolean hasForgotten(Tau mark) {
        return mark.isAfter(batch.tau(LAST_REPAIR)) && batch.get(Space.LOG.key().tau(mark)) == null && batch.get(Space.LOG.key().tau(mark.next())) == null;
    }

    Tau lastSealable(int origin) {
        Trail trail = trails.get(origin);
        Tau cleared = trail == null || isAlone || trail != own && trail.hasNoKeeper ? Tau.NEVER : Tau.max(trail.safe, trail == own ? passed : Tau.NONE);
        return trail == null || cleared.isAtLeast(last(trail)) ? Tau.NEVER : cleared;
    }

    /** Returns when to look again. */
    long send() {
        long wakeAtMs = Long.MAX_VALUE;
        for (Trail trail : trails.values()) {
            for (int i = 0; i < trail.copies.length; i++) {
                if (trail.copies[i] instanceof Copy copy && copy.isOwed && links.get(i).isGreeted) {
                    sendUpTo(trail, links.get(i), Tau.NEVER);
                }
            }
            wakeAtMs = trail.safe.isAtLeast(last(trail)) || trail == own && meta.isRecovering ? wakeAtMs : Math.min(wakeAtMs, send(trail));
        }
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            Tau cleared = link.toPass.isAfter(link.toldPassed) ? Tau.min(link.toPass, lastSealable(link.peer)) : Tau.NONE;
            if (cleared.isAfter(link.toldPassed)) {
                link.say(Link.PASSED).tau(link.toldPassed = cleared);
            }
        }
        changed.forEach(this::save);
        changed.clear();
        return wakeAtMs;
    }

    private long send(Trail trail) {
        List<Link> keepers = new ArrayList<>();
        for (Link link : links) {
            if (link.isGreeted && link.peer != trail.origin && (trail.at(link).unkept.isEmpty() || clockMs.getAsLong() < trail.at(link).dueMs)) {
                keepers.add(link);
            }
        }
        long wakeAtMs = keepers.isEmpty() && !trail.hasNoKeeper ? clockMs.getAsLong() : Long.MAX_VALUE;
        trail.hasNoKeeper = keepers.isEmpty();
        keepers.sort(Comparator.comparingInt(link -> -merit(trail, link)));
        for (Link link : keepers.subList(0, Math.min(keepers.size(), trail == own ? 2 : 1))) {
            // A ward's log keeps pace with its backlog.
            if (links.size() > 1 || link.sent == link.lastSeq) {
                sendUpTo(trail, link, Tau.NEVER);
            }
            wakeAtMs = trail.at(link).unkept.isEmpty() ? wakeAtMs : Math.min(wakeAtMs, trail.at(link).dueMs);
        }
        Link only = trail != own ? null : links.size() == 1 ? links.getFirst() : keepers.size() == 1 ? keepers.getFirst() : null;
        if (only != null && only.isGreeted && own.at(only).sent.isAfter(only.askedToPass)) {
            only.say(Link.PASS).tau(own.safe).tau(only.askedToPass = own.at(only).sent);
        }
        return wakeAtMs;
    }

    /** Prefers a link that is at it already, and then one that has a frame this turn anyway. */
    private static int merit(Trail trail, Link link) {
        return (link.isLaptop ? 0 : 8) + (trail.at(link).sent.isAfter(trail.safe) ? 4 : 0) + (link.isBehind ? 0 : 2) + (link.messages != null ? 1 : 0);
    }

    /** Returns whether all of its origin up to this stamp is safe, or on its way over this link, or no business of this peer's. */
    boolean sendAhead(Link link, Tau stamp) {
        Trail trail = trails.get(stamp.origin());
        return trail == null || trail.origin == link.peer || stamp.isAtMost(trail.safe) || sendUpTo(trail, link, stamp);
    }

    /** Returns whether the neighbour has been sent all the copies that went with its disk. */
    boolean sendOwed(Link link) {
        return !own.at(link).isOwed || sendUpTo(own, link, meta.lastSafe);
    }

    boolean sendOwnUpTo(Link link, Tau upTo) {
        return sendUpTo(own, link, upTo);
    }

    private boolean sendUpTo(Trail trail, Link link, Tau upTo) {
        Copy copy = trail.at(link);
        copy.sent = copy.isOwed ? copy.sent : Tau.max(copy.sent, trail.safe);
        Tau last = Tau.min(upTo, last(trail));
        while (trail == own && copy.sent.isBefore(last) && hasRoom(link, copy) && recent.get(copy.sent) instanceof Map.Entry<Tau, byte[]> next) {
            send(link, copy, next.getKey(), next.getValue());
        }
        if (copy.sent.isBefore(last) && hasRoom(link, copy)) {
            Encoder prefix = trail == own ? Space.LOG.key() : shelf(trail.origin, trail.origin);
            batch.scan(prefix, new Encoder().raw(prefix.toBytes()).tau(copy.sent.next()), (name, entry) -> {
                send(link, copy, stampOf(name), trail == own ? crypt(stampOf(name), entry) : entry);
                return copy.sent.isBefore(last) && hasRoom(link, copy);
            });
        }
        return copy.sent.isAtLeast(last);
    }

    private static Tau stampOf(byte[] name) {
        Decoder in = Decoder.ofKey(name);
        if (name[0] == Space.DEPOSIT.code) {
            in.number();
            in.number();
        }
        return in.tau();
    }

    private static boolean hasRoom(Link link, Copy copy) {
        return copy.unkept.isEmpty() || copy.unkept.size() < MOST_UNKEPT && (link.out == null || link.out.size() < MOST_BYTES);
    }

    private void send(Link link, Copy copy, Tau stamp, byte[] sealed) {
        copy.dueMs = copy.unkept.isEmpty() ? clockMs.getAsLong() + PATIENCE_MS : copy.dueMs;
        copy.unkept.add(copy.sent = stamp);
        link.say(Link.DEPOSIT).tau(stamp).bytes(sealed);
    }

    void keep(Link link, Tau stamp, byte[] sealed) {
        link.owedKept.put(stamp.origin(), stamp);
        batch.put(shelf(link.peer, stamp.origin()).tau(stamp), sealed);
    }

    void kept(Link link, Tau stamp) {
        Trail trail = trail(stamp.origin());
        Copy copy = trail.at(link);
        while (!copy.unkept.isEmpty() && copy.unkept.peek().isAtMost(stamp)) {
            copy.kept = copy.unkept.remove();
            if (trail == own && copy.kept.isAfter(meta.lastSafe)) {
                meta.lastSafe = copy.kept;
                meta.safe++;
            }
        }
        copy.dueMs = clockMs.getAsLong() + PATIENCE_MS;
        for (Copy other : trail.copies) {
            if (other != null && (other != copy || trail != own)) {
                trail.safe = Tau.max(trail.safe, Tau.min(copy.kept, other.kept));
            }
        }
        copy.isOwed &= copy.kept.isBefore(trail == own ? meta.lastSafe : trail.safe);
        changed.add(trail);
    }

    /** The neighbour can reach nobody else. */
    void pass(Link link, Tau after, Tau upTo) {
        Trail trail = trail(link.peer);
        trail.safe = Tau.max(trail.safe, after);
        trail.last = Tau.max(trail.last, upTo);
        trail.hasNoKeeper = false;
        link.toPass = link.isWard ? Tau.NONE : upTo;
        changed.add(trail);
    }

    void passed(Tau upTo) {
        passed = Tau.max(passed, upTo);
    }

    void disconnected(Link link) {
        for (Trail trail : trails.values()) {
            trail.at(link).sent = trail.at(link).kept;
            trail.at(link).unkept.clear();
        }
    }

    /** Another keeper is retired, so this one gets all of the own log. */
    void owe(Link link) {
        (own.copies[link.index] = new Copy()).isOwed = meta.lastSafe.isSome();
        changed.add(own);
    }

    /** The neighbour has lost its copies, and will deposit its own log anew. */
    void lost(Link link) {
        changed.remove(trails.remove(link.peer));
        batch.delete(Space.TRAIL.key().number(link.peer));
        for (Trail trail : trails.values()) {
            (trail.copies[link.index] = new Copy()).isOwed = (trail == own ? meta.lastSafe : trail.safe).isSome();
            changed.add(trail);
        }
    }

    /** Gives a neighbour that has lost its disk some more of what it has left here. Returns whether it has. */
    boolean giveBack(Link link) {
        int level = meta.isRecovering && links.stream().anyMatch(other -> other != link && !other.isClosed && other.returned < SOME) ? SOME : ALL;
        if (link.givenBack >= level) {
            return false;
        }
        Encoder prefix = Space.DEPOSIT.key().number(link.peer);
        byte[] from = link.lastGivenBack = link.givingBack == level ? link.lastGivenBack : null;
        link.givingBack = level;
        batch.scan(prefix, from == null ? prefix : new Encoder().raw(from).octet(0), (name, entry) ->
                link.say(Link.RETURN).tau(stampOf(link.lastGivenBack = name)).bytes(entry).size() < MOST_BYTES);
        if (link.lastGivenBack == from) {
            link.say(Link.RETURNED).number(link.givenBack = level);
        }
        return true;
    }

    void takeBack(Tau stamp, byte[] sealed) {
        if (stamp.origin() != self) {
            batch.put(shelf(stamp.origin(), stamp.origin()).tau(stamp), sealed);
        } else if (meta.isRecovering && meta.repair.isNone()) {
            batch.put(Space.LOG.key().tau(stamp), crypt(stamp, sealed));
        }
    }

    public long onOneDisk() {
        boolean isOwed = Arrays.stream(own.copies).anyMatch(copy -> copy != null && copy.isOwed);
        return isOwed && own.safe.isBefore(meta.lastSafe) ? meta.logged : meta.logged - meta.safe;
    }

    private byte[] crypt(Tau stamp, byte[] bytes) {
        try {
            cipher = cipher == null ? Cipher.getInstance("AES/CTR/NoPadding") : cipher;
            cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(new Encoder().fixed64(stamp.clock()).fixed32(stamp.origin()).fixed32(0).toBytes()));
            return cipher.doFinal(bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
