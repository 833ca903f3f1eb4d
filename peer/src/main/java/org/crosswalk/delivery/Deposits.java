package org.crosswalk.delivery;

import java.security.GeneralSecurityException;
import java.util.*;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.crosswalk.store.*;

/** The own log, and its encrypted copy. One neighbour gets each transaction, and it is not sealed, so shows nowhere, until that one has it. */
public final class Deposits {
    private static final int MOST_BYTES = 256 << 10;
    private static final int MOST_UNKEPT = 2_000;
    private static final long PATIENCE_MS = 1_500;

    private final Batch batch;
    private final Meta meta;
    private final List<Link> links;
    private final SecretKeySpec key;
    private Cipher cipher;
    /** The latest entries by their predecessors, to spare a scan. */
    private final LinkedHashMap<Long, Map.Entry<Long, byte[]>> recent = new LinkedHashMap<>();
    private Link keeper;
    private long askedMs;

    Deposits(Batch batch, Meta meta, List<Link> links, byte[] peerKey) {
        this.batch = batch;
        this.meta = meta;
        this.links = links;
        key = new SecretKeySpec(peerKey, "AES");
    }

    public void log(long stamp, byte[] entry) {
        batch.put(Space.LOG.key().fixed64(stamp), entry);
        recent.put(meta.lastLogged, Map.entry(stamp, entry));
        if (recent.size() > 64) {
            recent.pollFirstEntry();
        }
        meta.lastLogged = stamp;
        meta.logged++;
    }

    long lastSealable() {
        return meta.safe >= meta.logged ? meta.lastStamp : meta.lastSafe;
    }

    /** Prefers a link that has a frame this turn anyway. Returns when to look again. */
    long send(long nowMs) {
        if (meta.isRecovering || meta.safe >= meta.logged) {
            return Long.MAX_VALUE;
        }
        boolean isAsked = keeper != null && keeper.isGreeted && keeper.deposited > meta.lastSafe;
        if (!isAsked || nowMs >= askedMs + PATIENCE_MS) {
            Link best = null;
            for (int i = 1; i <= links.size(); i++) {
                Link link = links.get(((keeper == null ? 0 : keeper.index) + i) % links.size());
                best = link.isGreeted && (best == null || merit(link) > merit(best)) ? link : best;
            }
            keeper = best;
            askedMs = nowMs;
        }
        if (keeper != null && (links.size() > 1 || keeper.sent == keeper.lastSeq)) {
            sendUpTo(keeper, Long.MAX_VALUE);
        }
        return keeper == null ? Long.MAX_VALUE : askedMs + PATIENCE_MS;
    }

    private int merit(Link link) {
        return (link.depositedCount > link.keptCount ? 0 : 8) + (link.isLaptop ? 0 : 4) + (link.isBehind ? 0 : 2) + (link.messages != null ? 1 : 0);
    }

    /** Returns whether all up to this stamp is safe or on its way. */
    boolean sendUpTo(Link link, long upTo) {
        if (!link.isOwedLog && link.deposited < meta.lastSafe) {
            link.keptCount += meta.safe - link.depositedCount;
            link.deposited = meta.lastSafe;
            link.depositedCount = meta.safe;
        }
        long last = Math.min(upTo, meta.lastLogged);
        while (link.deposited < last && hasRoom(link) && recent.remove(link.deposited) instanceof Map.Entry<Long, byte[]> next) {
            send(link, next.getKey(), next.getValue());
        }
        if (link.deposited < last && hasRoom(link)) {
            batch.scan(Space.LOG.key(), Space.LOG.key().fixed64(link.deposited + 1), (key, entry) -> {
                send(link, Decoder.ofKey(key).fixed64(), entry);
                return link.deposited < last && hasRoom(link);
            });
        }
        return link.deposited >= last;
    }

    private static boolean hasRoom(Link link) {
        return link.depositedCount - link.keptCount < MOST_UNKEPT && (link.out == null || link.out.size() < MOST_BYTES || link.depositedCount == link.keptCount);
    }

    private void send(Link link, long stamp, byte[] entry) {
        link.say(Link.DEPOSIT).fixed64(link.deposited = stamp).number(++link.depositedCount).bytes(crypt(stamp, entry));
    }

    void keep(Link link, Decoder in) {
        link.owedKept = in.fixed64();
        link.owedKeptCount = in.number();
        batch.put(Space.DEPOSIT.key().number(link.peer).fixed64(link.owedKept), in.bytes());
    }

    void kept(Link link, long stamp, long count, long nowMs) {
        link.keptCount = Math.max(link.keptCount, count);
        if (stamp > meta.lastSafe) {
            meta.lastSafe = stamp;
            meta.safe = count;
            askedMs = nowMs;
        }
        if (link.isOwedLog && stamp >= meta.lastSafe) {
            link.isOwedLog = false;
            link.isChanged = true;
        }
    }

    /** Gives a neighbour that has lost its disk some more of its log. */
    void giveBack(Link link) {
        long from = link.returning;
        batch.scan(Space.DEPOSIT.key().number(link.peer), Space.DEPOSIT.key().number(link.peer).fixed64(from), (key, entry) -> {
            link.returning = new Decoder(key, key.length - Long.BYTES).fixed64() + 1;
            return link.say(Link.RETURN).fixed64(link.returning - 1).bytes(entry).size() < MOST_BYTES;
        });
        if (link.returning == from) {
            link.say(Link.RETURNED);
            link.returning = -1;
        }
    }

    void takeBack(Decoder in) {
        long stamp = in.fixed64();
        byte[] entry = crypt(stamp, in.bytes());
        if (meta.isRecovering && meta.repair == 0) {
            batch.put(Space.LOG.key().fixed64(stamp), entry);
        }
    }

    public long onOneDisk() {
        for (int i = 0; i < links.size(); i++) {
            if (links.get(i).isOwedLog) {
                return meta.logged;
            }
        }
        return meta.logged - meta.safe;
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
