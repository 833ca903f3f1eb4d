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
    }

    private static final int MOST_BYTES = 256 << 10;

    /** Notices that no seal takes along are gathered for so long, since each goes to all followers. */
    private static final long NOTICES_EVERY_MS = 300;

    private static final class Page {
        int origin;
        long mark;
        long version;
        /** How many waves have open notices, and a stamp before which none has. */
        long stuck;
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
        forEachOpen(wave -> {
            Page page = page(Tau.origin(wave));
            page.stuck++;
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
    long lastWhole(int origin) {
        return Math.min(page(origin).mark, page(origin).firstStuck - 1);
    }

    public byte[] notices(long wave) {
        byte[] record = batch.get(key(page(Tau.origin(wave)), versionOf(wave)));
        return Arrays.copyOfRange(record, Long.BYTES, record.length);
    }

    public void forEachOpen(LongConsumer visitor) {
        batch.forEach(Space.STUCK.key(), (key, _) -> visitor.accept(Decoder.ofKey(key).fixed64()));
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

    private void setStuck(Page page, long wave, boolean wasStuck, long version) {
        if (version != 0) {
            batch.put(stuckKey(wave), new Encoder().number(version));
        } else if (wasStuck) {
            batch.delete(stuckKey(wave));
        }
        page.stuck += (version != 0 ? 1 : 0) - (wasStuck ? 1 : 0);
        page.firstStuck = page.stuck == 0 ? Long.MAX_VALUE : version != 0 ? Math.min(page.firstStuck, wave) : page.firstStuck;
    }

    private static Encoder stuckKey(long wave) {
        return Space.STUCK.key().fixed64(wave);
    }

    private static Encoder key(Page page, long version) {
        return Space.NOTICE.key().number(page.origin).fixed64(version);
    }

    /** For the page's writer. After the loss of its disk it has the page back from its neighbours. Returns whether it is news. */
    boolean publish(long wave, byte[] notices, long clock) {
        if (isStuck(wave) ? notices.length > 0 && Arrays.equals(notices, notices(wave)) : notices.length == 0) {
            return false;
        }
        Page page = page(Tau.origin(wave));
        enter(page, Math.max(page.version + 1, clock << 12), new Encoder().fixed64(wave).raw(notices).toBytes());
        return true;
    }

    private void enter(Page page, long version, byte[] record) {
        long wave = new Decoder(record).fixed64();
        long old = versionOf(wave);
        if (old != 0) {
            batch.delete(key(page, old));
        }
        batch.put(key(page, page.version = version), record);
        setStuck(page, wave, old != 0, record.length > Long.BYTES ? version : 0);
        listener.noticed(wave);
        note(page);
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
        return link.isLaptop && link.sent < link.lastSeq && !link.isRecovering;
    }

    void follow(Link link, int origin) {
        follower(link, origin);
    }

    void mentionAll(Link link) {
        Arrays.stream(pages).filter(Objects::nonNull).forEach(page -> follower(link, page.origin).wants.add(1L));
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
                        follower.link.say(Link.PAGE).number(page.origin).flag(false).number(follower.mark = mark);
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
        follower.mark = follower.version >= page.version ? Math.max(follower.mark, page.mark) : follower.mark;
        out.flag(false).number(follower.version >= page.version ? page.mark : 0);
        return follower.version >= page.version;
    }
}
