package org.crosswalk.delivery;

import java.security.GeneralSecurityException;
import java.util.*;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.crosswalk.meaning.Tau;
import org.crosswalk.store.*;

/**
 * The own log, and its encrypted copies. Two neighbours get each transaction; if only one can be reached, that passes it on. It is not
 * sealed until then, and what is still short of copies goes ahead of every backlog.
 */
public final class Deposits {
    /** How much of a log a neighbour has returned: what it had, or also what it had passed on before it lost its own disk. */
    static final int SOME = 1, ALL = 2;
    private static final int MOST_BYTES = 256 << 10;
    private static final int MOST_UNKEPT = 2_000;
    private static final long PATIENCE_MS = 1_500;

    /** What one neighbour has of a trail: all that was not safe yet, up to {@code kept}. */
    private static final class Copy {
        long kept;
        long sent;
        /** The neighbour has lost its disk, and gets what is safe too. */
        boolean isOwed;
        final Deque<Long> unkept = new ArrayDeque<>(2);
        long dueMs;
    }

    /** One origin's transactions, to be copied: this peer's own, or those that a neighbour has asked it to pass on. */
    private final class Trail {
        int origin;
        long last;
        /** All up to here have enough copies. */
        long safe;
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
    private final SecretKeySpec key;
    private final Map<Integer, Trail> trails = new TreeMap<>();
    private final Set<Trail> changed = new LinkedHashSet<>();
    private final Trail own;
    /** The latest entries, encrypted, by their predecessors, to spare a scan. */
    private final LinkedHashMap<Long, Map.Entry<Long, byte[]>> recent = new LinkedHashMap<>();
    /** The only neighbour that could be reached has passed on all up to here, or has nobody to pass it to. */
    private long passed;
    private long firstOfThisRun = Long.MAX_VALUE;
    private Cipher cipher;
    long nowMs;

    Deposits(int self, Batch batch, Meta meta, List<Link> links, byte[] peerKey) {
        this.self = self;
        this.batch = batch;
        this.meta = meta;
        this.links = links;
        key = new SecretKeySpec(peerKey, "AES");
        batch.forEach(Space.TRAIL.key(), (name, record) -> {
            Trail trail = trail(Decoder.ofKey(name).integer());
            Decoder in = new Decoder(record);
            trail.last = in.number();
            trail.safe = in.number();
            while (in.hasMore()) {
                Copy copy = trail.at(links.get(in.integer()));
                copy.sent = copy.kept = in.number();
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
        Encoder out = new Encoder().number(trail.last).number(trail.safe);
        for (int i = 0; i < trail.copies.length; i++) {
            if (trail.copies[i] instanceof Copy copy && (copy.isOwed || copy.kept > trail.safe)) {
                out.number(i).number(copy.kept).flag(copy.isOwed);
            }
        }
        batch.put(Space.TRAIL.key().number(trail.origin), out);
    }

    private static Encoder shelf(int giver, int origin) {
        return Space.DEPOSIT.key().number(giver).number(origin);
    }

    private long last(Trail trail) {
        return trail == own ? meta.lastLogged : trail.last;
    }

    public void log(long stamp, byte[] entry) {
        batch.put(Space.LOG.key().fixed64(stamp), entry);
        recent.put(meta.lastLogged, Map.entry(stamp, crypt(stamp, entry)));
        if (recent.size() > 64) {
            recent.pollFirstEntry();
        }
        meta.lastLogged = stamp;
        meta.logged++;
        firstOfThisRun = Math.min(firstOfThisRun, stamp);
    }

    boolean isOfThisRun(long stamp) {
        return stamp >= firstOfThisRun && stamp <= meta.lastLogged;
    }

    long lastSealable(int origin) {
        Trail trail = trails.get(origin);
        long cleared = trail == null || trail != own && trail.hasNoKeeper ? Long.MAX_VALUE : Math.max(trail.safe, trail == own ? passed : 0);
        return trail == null || cleared >= last(trail) ? Long.MAX_VALUE : cleared;
    }

    /** Returns when to look again. */
    long send() {
        long wakeAtMs = Long.MAX_VALUE;
        for (Trail trail : trails.values()) {
            for (int i = 0; i < trail.copies.length; i++) {
                if (trail.copies[i] instanceof Copy copy && copy.isOwed && links.get(i).isGreeted) {
                    sendUpTo(trail, links.get(i), Long.MAX_VALUE);
                }
            }
            wakeAtMs = trail.safe >= last(trail) ? wakeAtMs : Math.min(wakeAtMs, send(trail));
        }
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            long cleared = link.toPass > link.toldPassed ? Math.min(link.toPass, lastSealable(link.peer)) : 0;
            if (cleared > link.toldPassed) {
                link.say(Link.PASSED).fixed64(link.toldPassed = cleared);
            }
        }
        changed.forEach(this::save);
        changed.clear();
        return wakeAtMs;
    }

    private long send(Trail trail) {
        List<Link> keepers = new ArrayList<>();
        for (Link link : links) {
            if (link.isGreeted && link.peer != trail.origin && (trail.at(link).unkept.isEmpty() || nowMs < trail.at(link).dueMs)) {
                keepers.add(link);
            }
        }
        long wakeAtMs = keepers.isEmpty() && !trail.hasNoKeeper ? nowMs : Long.MAX_VALUE;
        trail.hasNoKeeper = keepers.isEmpty();
        keepers.sort(Comparator.comparingInt(link -> -merit(trail, link)));
        for (Link link : keepers.subList(0, Math.min(keepers.size(), trail == own ? 2 : 1))) {
            // A ward's log keeps pace with its backlog.
            if (links.size() > 1 || link.sent == link.lastSeq) {
                sendUpTo(trail, link, Long.MAX_VALUE);
            }
            wakeAtMs = trail.at(link).unkept.isEmpty() ? wakeAtMs : Math.min(wakeAtMs, trail.at(link).dueMs);
        }
        Link only = trail != own ? null : links.size() == 1 ? links.getFirst() : keepers.size() == 1 ? keepers.getFirst() : null;
        if (only != null && only.isGreeted && own.at(only).sent > only.askedToPass) {
            only.say(Link.PASS).number(own.safe).number(only.askedToPass = own.at(only).sent);
        }
        return wakeAtMs;
    }

    /** Prefers a link that is at it already, and then one that has a frame this turn anyway. */
    private static int merit(Trail trail, Link link) {
        return (link.isLaptop ? 0 : 8) + (trail.at(link).sent > trail.safe ? 4 : 0) + (link.isBehind ? 0 : 2) + (link.messages != null ? 1 : 0);
    }

    /** Returns whether all of its origin up to this stamp is safe, or on its way over this link, or no business of this peer's. */
    boolean sendAhead(Link link, long stamp) {
        Trail trail = trails.get(Tau.origin(stamp));
        return trail == null || trail.origin == link.peer || stamp <= trail.safe || sendUpTo(trail, link, stamp);
    }

    boolean sendOwnUpTo(Link link, long upTo) {
        return sendUpTo(own, link, upTo);
    }

    private boolean sendUpTo(Trail trail, Link link, long upTo) {
        Copy copy = trail.at(link);
        copy.sent = copy.isOwed ? copy.sent : Math.max(copy.sent, trail.safe);
        long last = Math.min(upTo, last(trail));
        while (trail == own && copy.sent < last && hasRoom(link, copy) && recent.get(copy.sent) instanceof Map.Entry<Long, byte[]> next) {
            send(link, copy, next.getKey(), next.getValue());
        }
        if (copy.sent < last && hasRoom(link, copy)) {
            Encoder prefix = trail == own ? Space.LOG.key() : shelf(trail.origin, trail.origin);
            batch.scan(prefix, new Encoder().raw(prefix.toBytes()).fixed64(copy.sent + 1), (name, entry) -> {
                send(link, copy, stampOf(name), trail == own ? crypt(stampOf(name), entry) : entry);
                return copy.sent < last && hasRoom(link, copy);
            });
        }
        return copy.sent >= last;
    }

    private static long stampOf(byte[] name) {
        return new Decoder(name, name.length - Long.BYTES).fixed64();
    }

    private static boolean hasRoom(Link link, Copy copy) {
        return copy.unkept.isEmpty() || copy.unkept.size() < MOST_UNKEPT && (link.out == null || link.out.size() < MOST_BYTES);
    }

    private void send(Link link, Copy copy, long stamp, byte[] sealed) {
        copy.dueMs = copy.unkept.isEmpty() ? nowMs + PATIENCE_MS : copy.dueMs;
        copy.unkept.add(copy.sent = stamp);
        link.say(Link.DEPOSIT).fixed64(stamp).bytes(sealed);
    }

    void keep(Link link, long stamp, byte[] sealed) {
        link.owedKept.put(Tau.origin(stamp), stamp);
        batch.put(shelf(link.peer, Tau.origin(stamp)).fixed64(stamp), sealed);
    }

    void kept(Link link, long stamp) {
        Trail trail = trail(Tau.origin(stamp));
        Copy copy = trail.at(link);
        while (!copy.unkept.isEmpty() && copy.unkept.peek() <= stamp) {
            copy.kept = copy.unkept.remove();
            if (trail == own && copy.kept > meta.lastSafe) {
                meta.lastSafe = copy.kept;
                meta.safe++;
            }
        }
        copy.dueMs = nowMs + PATIENCE_MS;
        for (Copy other : trail.copies) {
            if (other != null && (other != copy || trail != own)) {
                trail.safe = Math.max(trail.safe, Math.min(copy.kept, other.kept));
            }
        }
        copy.isOwed &= copy.kept < (trail == own ? meta.lastSafe : trail.safe);
        changed.add(trail);
    }

    /** The neighbour can reach nobody else. */
    void pass(Link link, long after, long upTo) {
        Trail trail = trail(link.peer);
        trail.safe = Math.max(trail.safe, after);
        trail.last = Math.max(trail.last, upTo);
        trail.hasNoKeeper = false;
        link.toPass = link.isWard ? 0 : upTo;
        changed.add(trail);
    }

    void passed(long upTo) {
        passed = Math.max(passed, upTo);
    }

    void disconnected(Link link) {
        for (Trail trail : trails.values()) {
            trail.at(link).sent = trail.at(link).kept;
            trail.at(link).unkept.clear();
        }
    }

    /** The neighbour has lost its copies, and will deposit its own log anew. */
    void lost(Link link) {
        changed.remove(trails.remove(link.peer));
        batch.delete(Space.TRAIL.key().number(link.peer));
        for (Trail trail : trails.values()) {
            (trail.copies[link.index] = new Copy()).isOwed = (trail == own ? meta.lastSafe : trail.safe) > 0;
            changed.add(trail);
        }
    }

    /** Gives a neighbour that has lost its disk some more of what it has left here. Returns whether it has. */
    boolean giveBack(Link link) {
        int level = meta.isRecovering && links.stream().anyMatch(other -> other != link && other.returned < SOME) ? SOME : ALL;
        if (link.givenBack >= level) {
            return false;
        }
        Encoder prefix = Space.DEPOSIT.key().number(link.peer);
        byte[] from = link.lastGivenBack = link.givingBack == level ? link.lastGivenBack : null;
        link.givingBack = level;
        batch.scan(prefix, from == null ? prefix : new Encoder().raw(from).octet(0), (name, entry) ->
                link.say(Link.RETURN).fixed64(stampOf(link.lastGivenBack = name)).bytes(entry).size() < MOST_BYTES);
        if (link.lastGivenBack == from) {
            link.say(Link.RETURNED).number(link.givenBack = level);
        }
        return true;
    }

    void takeBack(long stamp, byte[] sealed) {
        if (Tau.origin(stamp) != self) {
            batch.put(shelf(Tau.origin(stamp), Tau.origin(stamp)).fixed64(stamp), sealed);
        } else if (meta.isRecovering && meta.repair == 0) {
            batch.put(Space.LOG.key().fixed64(stamp), crypt(stamp, sealed));
        }
    }

    public long onOneDisk() {
        boolean isOwed = Arrays.stream(own.copies).anyMatch(copy -> copy != null && copy.isOwed);
        return isOwed && own.safe < meta.lastSafe ? meta.logged : meta.logged - meta.safe;
    }

    private byte[] crypt(long stamp, byte[] bytes) {
        try {
            cipher = cipher == null ? Cipher.getInstance("AES/CTR/NoPadding") : cipher;
            cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(new Encoder().fixed64(stamp).fixed64(0).toBytes()));
            return cipher.doFinal(bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
