package org.crosswalk.delivery;

import java.util.*;
import java.util.function.LongConsumer;
import org.crosswalk.meaning.Tau;
import org.crosswalk.store.*;

/**
 * For each origin a watermark, up to which its waves are sealed, and a log of its notices by version. One peer writes a page, and anybody
 * may pass on a suffix of it. A link is told when a stamp that was mentioned on it is sealed, and from then on of every notice.
 */
public final class Pages {
    public interface Listener {
        void noticed(long wave);

        void sealed(int origin, long upTo);

        Collection<Long> awaited();

        void overruled();

        /** The messages of this link that do not show yet. */
        Collection<Long> hidden(Link link);
    }

    private static final int MOST_BYTES = 256 << 10;

    /** Notices that no seal takes along are gathered for so long, since each goes to all followers. */
    private static final long NOTICES_EVERY_MS = 300;

    private static final class Page {
        int origin;
        long mark;
        long version;
        /** No notice before this version is left. */
        long floor;
        long droppedUpTo;
        long firstStuck = Long.MAX_VALUE;
        final List<Follower> followers = new ArrayList<>(2);
    }

    static final class Follower {
        private Page page;
        private Link link;
        private long mark;
        private long version;
        /** How far a laptop with a backlog may be told. */
        private long allowed;
        private final PriorityQueue<Long> wants = new PriorityQueue<>(2);

        void leave() {
            page.followers.remove(this);
        }
    }

    public Listener listener;
    /** The tables of the network in which some row has had another value than a mapping's constant gave it. All peers hear of those. */
    public final Set<Integer> overruled = new TreeSet<>();
    private final Batch batch;
    private final Page[] pages;
    private final List<Link> links;
    private final Set<Page> changed = new LinkedHashSet<>();
    private final Set<Page> toTell = new LinkedHashSet<>();
    private long nextNoticesMs;
    boolean isIdle = true;
    long activity;

    Pages(Batch batch, int peers, List<Link> links) {
        this.batch = batch;
        this.links = links;
        pages = new Page[peers];
        batch.forEach(Space.PAGE.key(), (key, value) -> {
            Decoder in = new Decoder(value);
            Page page = page(Decoder.ofKey(key).integer());
            page.mark = in.number();
            page.version = in.number();
        });
        batch.forEach(Space.OVERRULED.key(), (key, _) -> overruled.add(Decoder.ofKey(key).integer()));
        forEachOpen(wave -> {
            Page page = page(Tau.origin(wave));
            page.firstStuck = Math.min(page.firstStuck, wave);
        });
    }

    private Page page(int origin) {
        if (pages[origin] == null) {
            (pages[origin] = new Page()).origin = origin;
        }
        return pages[origin];
    }

    private Follower follower(Link link, int origin) {
        Follower follower = link.follows.get(origin);
        if (follower == null) {
            link.follows.put(origin, follower = new Follower());
            follower.link = link;
            (follower.page = page(origin)).followers.add(follower);
            toTell.add(follower.page);
        }
        return follower;
    }

    /** The word goes ahead of every later seal, on every link. */
    public void overrule(int table) {
        if (overruled.add(table)) {
            batch.put(Space.OVERRULED.key().number(table), Batch.NOTHING);
            links.stream().filter(link -> link.isGreeted).forEach(link -> link.say(Link.OVERRULED).number(table));
            listener.overruled();
        }
    }

    public boolean isClosed(long wave) {
        return isSealed(wave) && !isStuck(wave);
    }

    public boolean isSealed(long wave) {
        return wave <= page(Tau.origin(wave)).mark;
    }

    public boolean isStuck(long wave) {
        return versionOf(wave) != 0;
    }

    /** Of its open notices, or 0. */
    private long versionOf(long wave) {
        return wave >= page(Tau.origin(wave)).firstStuck && batch.get(stuckKey(wave)) instanceof byte[] version ? new Decoder(version).number() : 0;
    }

    /** All of an origin's waves up to this one have arrived everywhere. */
    public long lastWhole(int origin) {
        return Math.min(page(origin).mark, page(origin).firstStuck - 1);
    }

    public byte[] notices(long wave) {
        byte[] record = batch.get(key(page(Tau.origin(wave)), versionOf(wave)));
        return Arrays.copyOfRange(record, Long.BYTES, record.length);
    }

    public void forEachOpen(LongConsumer visitor) {
        batch.forEach(Space.STUCK.key(), (key, _) -> visitor.accept(lastOf(key)));
    }

    private static long lastOf(byte[] key) {
        return new Decoder(key, key.length - Long.BYTES).fixed64();
    }

    /** Puts the addressee's answer in place of one message's notices. Both are true, so the version stays, and only the writer closes it. */
    void refine(long wave, long token, byte[] by) {
        if (isStuck(wave) && Notice.replace(notices(wave), token, by) instanceof byte[] refined) {
            Page page = page(Tau.origin(wave));
            batch.put(key(page, versionOf(wave)), new Encoder().fixed64(wave).raw(refined.length > 0 ? refined : Notice.NONE));
            activity++;
            listener.noticed(wave);
            page.followers.stream().filter(follower -> !isPutOff(follower.link))
                    .forEach(follower -> follower.link.say(Link.REFINE).fixed64(wave).fixed64(token).bytes(by));
        }
    }

    /** With version 0 the wave is closed. */
    private void setStuck(Page page, long wave, long version) {
        long old = versionOf(wave);
        if (old != 0) {
            batch.delete(key(page, old));
            batch.delete(stuckKey(wave));
        }
        if (version != 0) {
            batch.put(stuckKey(wave), new Encoder().number(version));
            page.firstStuck = Math.min(page.firstStuck, wave);
        } else if (wave == page.firstStuck) {
            page.firstStuck = Long.MAX_VALUE;
            batch.scan(Space.STUCK.key().number(page.origin), stuckKey(wave), (key, _) -> (page.firstStuck = lastOf(key)) < 0);
        }
        listener.noticed(wave);
        note(page);
    }

    /** That a wave is closed need not be kept once all before it are: {@link #lastWhole} says so. */
    private void dropClosed(Page page) {
        List<byte[]> closed = new ArrayList<>();
        long from = page.floor;
        page.floor = page.version + 1;
        batch.scan(Space.NOTICE.key().number(page.origin), key(page, from), (key, value) -> {
            boolean isSpent = value.length == Long.BYTES && new Decoder(value).fixed64() <= lastWhole(page.origin);
            page.floor = isSpent ? page.floor : lastOf(key);
            return isSpent && closed.add(key);
        });
        closed.forEach(batch::delete);
    }

    private static Encoder stuckKey(long wave) {
        return Space.STUCK.key().number(Tau.origin(wave)).fixed64(wave);
    }

    private static Encoder key(Page page, long version) {
        return Space.NOTICE.key().number(page.origin).fixed64(version);
    }

    /** For the page's writer. After the loss of its disk it has the page back from its neighbours. A closed wave stays so. Returns whether it is news. */
    boolean publish(long wave, byte[] notices, long clock) {
        if (isStuck(wave) ? notices.length > 0 && Arrays.equals(notices, notices(wave)) : notices.length == 0 || isSealed(wave)) {
            return false;
        }
        Page page = page(Tau.origin(wave));
        enter(page, Math.max(page.version + 1, clock << 12), new Encoder().fixed64(wave).raw(notices).toBytes());
        return true;
    }

    private void enter(Page page, long version, byte[] record) {
        long wave = new Decoder(record).fixed64();
        batch.put(key(page, page.version = version), record);
        setStuck(page, wave, record.length > Long.BYTES ? version : 0);
    }

    void seal(int origin, long upTo) {
        Page page = page(origin);
        if (upTo > page.mark) {
            listener.sealed(origin, page.mark = upTo);
            note(page);
        }
    }

    private void note(Page page) {
        activity++;
        changed.add(page);
        toTell.add(page);
    }

    void mention(Link link, long stamp) {
        Follower follower = follower(link, Tau.origin(stamp));
        if (stamp > follower.mark) {
            follower.wants.add(stamp);
            toTell.add(follower.page);
        }
    }

    void allow(Link laptop, long wave, long upTo) {
        Follower follower = follower(laptop, Tau.origin(wave));
        follower.allowed = Math.max(follower.allowed, upTo);
    }

    private static boolean isPutOff(Link link) {
        return link.isLaptop && link.sent < link.lastSeq;
    }

    boolean hasTold(Link link) {
        return !isPutOff(link) && link.follows.values().stream().allMatch(follower -> follower.version >= follower.page.version);
    }

    void follow(Link link, int origin) {
        follower(link, origin);
    }

    void mentionAll(Link link) {
        Arrays.stream(pages).filter(Objects::nonNull).forEach(page -> {
            follower(link, page.origin).wants.add(Math.max(1, page.mark));
            toTell.add(page);
        });
    }

    /** For a seal that is overdue, since the neighbour that would bring it may be away. */
    public void askAround(long wave) {
        links.stream().filter(link -> link.isGreeted).forEach(link -> link.say(Link.WANT).fixed64(wave));
    }

    void writeHello(Encoder out) {
        out.list(Arrays.stream(pages).filter(page -> page != null && (page.mark > 0 || page.version > 0)).toList(),
                page -> out.number(page.origin).number(page.mark).number(page.version));
        out.list(listener.awaited(), out::fixed64);
    }

    void readHello(Link link, Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            Follower follower = follower(link, in.integer());
            follower.mark = Math.max(follower.mark, in.number());
            follower.version = Math.max(follower.version, in.number());
        }
        in.list(in::fixed64).forEach(wave -> mention(link, wave));
        if (link.isWard) {
            follower(link, link.peer).wants.add(page(link.peer).mark);
            mention(link, Math.max(link.heardOf, Tau.stamp(0, link.peer)));
        }
        overruled.forEach(table -> link.say(Link.OVERRULED).number(table));
    }

    void read(Link link, Decoder in) {
        Page page = page(in.integer());
        Follower follower = link.follows.get(page.origin);
        long version = 0;
        while (in.flag()) {
            version = in.number();
            byte[] record = in.bytes();
            if (version > page.version) {
                enter(page, version, record);
            }
        }
        long mark = in.number();
        version = Math.max(version, in.number());
        for (long whole = in.number(); page.firstStuck <= whole; ) {
            setStuck(page, page.firstStuck, 0);
        }
        if (version > page.version) {
            page.version = version;
            note(page);
        }
        seal(page.origin, mark);
        if (follower != null) {
            follower.mark = Math.max(follower.mark, mark);
            follower.version = Math.max(follower.version, version);
        }
    }

    /** Returns when to look again. A laptop is told only what it has been sent all of, since nothing for it is ever stuck. */
    long tell(long nowMs) {
        long wakeAtMs = Long.MAX_VALUE;
        boolean tellsNotices = nowMs >= nextNoticesMs;
        for (Iterator<Page> all = toTell.iterator(); all.hasNext(); ) {
            Page page = all.next();
            boolean isTold = true;
            for (int i = 0; i < page.followers.size(); i++) {
                Follower follower = page.followers.get(i);
                while (!follower.wants.isEmpty() && follower.wants.peek() <= follower.mark) {
                    follower.wants.remove();
                }
                long mark = isPutOff(follower.link) ? follower.allowed : page.mark;
                boolean isDue = !follower.wants.isEmpty() && follower.wants.peek() <= mark;
                if (isPutOff(follower.link)) {
                    isTold = false;
                    if (isDue) {
                        follower.link.say(Link.PAGE).number(page.origin).flag(false).number(follower.mark = mark).number(0).number(mark);
                    }
                } else if (isDue || follower.version < page.version) {
                    nextNoticesMs = !isDue && tellsNotices ? nowMs + NOTICES_EVERY_MS : nextNoticesMs;
                    if (!isDue && !tellsNotices || !tell(page, follower)) {
                        isTold = false;
                        wakeAtMs = Math.min(wakeAtMs, isDue ? nowMs : nextNoticesMs);
                    }
                }
            }
            if (isTold) {
                all.remove();
            }
        }
        for (Page page : changed) {
            if (page.floor <= page.version && (page.firstStuck == Long.MAX_VALUE || lastWhole(page.origin) > page.droppedUpTo)) {
                page.droppedUpTo = lastWhole(page.origin);
                dropClosed(page);
            }
            batch.put(Space.PAGE.key().number(page.origin), new Encoder().number(page.mark).number(page.version));
        }
        changed.clear();
        isIdle = wakeAtMs == Long.MAX_VALUE;
        return wakeAtMs;
    }

    private boolean tell(Page page, Follower follower) {
        Encoder out = follower.link.say(Link.PAGE).number(page.origin);
        if (follower.version < page.version) {
            batch.scan(Space.NOTICE.key().number(page.origin), key(page, follower.version + 1), (key, value) -> {
                follower.version = new Decoder(key, key.length - Long.BYTES).fixed64();
                follower.wants.add(new Decoder(value).fixed64());
                return out.flag(true).number(follower.version).bytes(value).size() < MOST_BYTES;
            });
        }
        if (follower.version < page.version && out.size() >= MOST_BYTES) {
            out.flag(false).number(lastWhole(page.origin)).number(0).number(lastWhole(page.origin));
            return false;
        }
        follower.mark = Math.max(follower.mark, page.mark);
        follower.version = Math.max(follower.version, page.version);
        out.flag(false).number(page.mark).number(page.version).number(lastWhole(page.origin));
        return true;
    }
}
