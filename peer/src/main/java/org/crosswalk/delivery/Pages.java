package org.crosswalk.delivery;

import java.util.*;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.crosswalk.replay.Change;
import org.crosswalk.store.*;
import org.crosswalk.value.Tau;

/**
 * For each origin a watermark, up to which its waves are sealed, and a log of its notices by version. One peer writes a page, and anybody
 * may pass on a suffix of it. A link is told when a stamp that was mentioned on it is sealed, and from then on of every notice.
 */
public final class Pages {
    public interface Listener {
        void noticed(Tau wave);

        /** A wave that was settled has notices again. Its sealer has lost the last answers in a power cut. */
        void reopened(Tau wave);

        void sealed(int origin, Tau upTo);

        Collection<Tau> awaited();

        /** No wave before this one waits here. */
        Tau firstHidden();

        /** The notice of a change that is stuck on its way to a neighbour, or null. */
        Notice describe(int to, Tau wave, Tau insert, Change change);
    }

    private static final int MOST_BYTES = 256 << 10;

    /** Notices that no seal takes along are gathered for so long, since each goes to all followers. */
    private static final long NOTICES_EVERY_MS = 300;
    /** While an origin has so few stuck waves, even peers that have never had anything of it are told. */
    private static final int FEW_STUCK = 4;

    private static final class Page {
        int origin;
        boolean isEnded;
        Tau mark = Tau.NONE;
        long version;
        /** How many waves have open notices, and a stamp before which none has. */
        long stuck;
        Tau firstStuck = Tau.NEVER;
        final List<Follower> followers = new ArrayList<>(2);
    }

    static final class Follower {
        private Page page;
        private Link link;
        private Tau mark = Tau.NONE;
        private long version;
        /** How far a laptop with a backlog may be told. */
        private Tau allowed = Tau.NONE;
        /** Nothing of this origin has been mentioned on the link. */
        private boolean isGuest;
        private final PriorityQueue<Tau> wants = new PriorityQueue<>(2);

        void leave() {
            page.followers.remove(this);
        }
    }

    public Listener listener;
    public final Words words;
    Consumer<Tau> onStuckOrFree;
    private final Batch batch;
    private final Map<Integer, Page> pages = new HashMap<>();
    private final List<Link> links;
    /** The origins whose pages nobody writes: all of theirs is sealed, and nothing stuck. */
    private final IntPredicate isEnded;
    private final Set<Page> changed = new LinkedHashSet<>();
    private final Set<Page> toTell = new LinkedHashSet<>();
    private long nextNoticesMs;
    boolean isIdle = true;
    long activity;

    Pages(Batch batch, List<Link> links, IntPredicate isEnded) {
        this.isEnded = isEnded;
        this.batch = batch;
        this.links = links;
        words = new Words(batch, links);
        batch.forEach(Space.PAGE.key(), (key, value) -> {
            Decoder in = new Decoder(value);
            Page page = page(Decoder.ofKey(key).integer());
            page.mark = in.tau();
            page.version = in.number();
        });
        forEachOpen(wave -> {
            Page page = page(wave.origin());
            page.stuck++;
            page.firstStuck = Tau.min(page.firstStuck, wave);
        });
    }

    private Page page(int origin) {
        Page page = pages.get(origin);
        if (page == null) {
            pages.put(origin, page = new Page());
            page.origin = origin;
            page.isEnded = isEnded.test(origin);
        }
        return page;
    }

    private Follower follower(Link link, int origin) {
        Follower follower = link.follows.get(origin);
        if (follower == null) {
            link.follows.put(origin, follower = new Follower());
            follower.link = link;
            (follower.page = page(origin)).followers.add(follower);
            toTell.add(follower.page);
        }
        follower.isGuest = false;
        return follower;
    }

    Tau markAt(Link link, int origin) {
        return follower(link, origin).mark;
    }

    public Tau mark(int origin) {
        return page(origin).mark;
    }

    public boolean isSealed(Tau wave) {
        return wave.isAtMost(page(wave.origin()).mark) || page(wave.origin()).isEnded;
    }

    public boolean isStuck(Tau wave) {
        return versionOf(wave) != 0 && !page(wave.origin()).isEnded;
    }

    /** Of its open notices, or 0. */
    private long versionOf(Tau wave) {
        return wave.isAtLeast(page(wave.origin()).firstStuck) && batch.get(stuckKey(wave)) instanceof byte[] version ? new Decoder(version).number() : 0;
    }

    /** All of an origin's waves up to this one have arrived everywhere. */
    Tau lastWhole(int origin) {
        return Tau.min(page(origin).mark, page(origin).firstStuck.previous());
    }

    public byte[] notices(Tau wave) {
        byte[] record = batch.get(key(page(wave.origin()), versionOf(wave)));
        return Arrays.copyOfRange(record, new Encoder().tau(wave).size(), record.length);
    }

    public void forEachOpen(Consumer<Tau> visitor) {
        batch.forEach(Space.STUCK.key(), (key, _) -> visitor.accept(Decoder.ofKey(key).tau()));
    }

    /** Puts the addressee's answer in place of one message's notices. Both are true, so the version stays, and only the writer closes it. */
    void refine(Tau wave, long token, byte[] by) {
        if (isStuck(wave) && Notice.replace(notices(wave), token, by) instanceof byte[] refined) {
            Page page = page(wave.origin());
            batch.put(key(page, versionOf(wave)), new Encoder().tau(wave).raw(refined.length > 0 ? refined : Notice.NONE));
            activity++;
            listener.noticed(wave);
            page.followers.stream().filter(follower -> !isPutOff(follower.link))
                    .forEach(follower -> follower.link.say(Link.REFINE).tau(wave).fixed64(token).bytes(by));
        }
    }

    private void setStuck(Page page, Tau wave, boolean wasStuck, long version) {
        if (version != 0) {
            batch.put(stuckKey(wave), new Encoder().number(version));
        } else if (wasStuck) {
            batch.delete(stuckKey(wave));
        }
        page.stuck += (version != 0 ? 1 : 0) - (wasStuck ? 1 : 0);
        page.firstStuck = page.stuck == 0 ? Tau.NEVER : version != 0 ? Tau.min(page.firstStuck, wave) : page.firstStuck;
    }

    private static Encoder stuckKey(Tau wave) {
        return Space.STUCK.key().tau(wave);
    }

    private static Encoder key(Page page, long version) {
        return Space.NOTICE.key().number(page.origin).fixed64(version);
    }

    /** For the page's writer. After the loss of its disk it has the page back from its neighbours. Returns whether it is news. */
    boolean publish(Tau wave, byte[] notices, long clock) {
        if (isStuck(wave) ? notices.length > 0 && Arrays.equals(notices, notices(wave)) : notices.length == 0) {
            return false;
        }
        Page page = page(wave.origin());
        enter(page, Math.max(page.version + 1, clock % Tau.FIRST_NEW_CLOCK << 10), new Encoder().tau(wave).raw(notices).toBytes());
        return true;
    }

    private void enter(Page page, long version, byte[] record) {
        Tau wave = new Decoder(record).tau();
        boolean hasNotices = record.length > new Encoder().tau(wave).size();
        long old = versionOf(wave);
        if (old != 0) {
            batch.delete(key(page, old));
        } else if (wave.isAtMost(page.mark) && hasNotices) {
            listener.reopened(wave);
        }
        batch.put(key(page, page.version = version), record);
        setStuck(page, wave, old != 0, hasNotices ? version : 0);
        if (old != 0 != hasNotices) {
            onStuckOrFree.accept(wave);
        }
        for (Link link : page.stuck > 0 && page.stuck <= FEW_STUCK ? links : List.<Link>of()) {
            if (link.isGreeted && !link.isLaptop && !link.follows.containsKey(page.origin)) {
                follower(link, page.origin).isGuest = true;
            }
        }
        listener.noticed(wave);
        note(page);
    }

    void seal(int origin, Tau upTo) {
        Page page = page(origin);
        if (upTo.isAfter(page.mark)) {
            listener.sealed(origin, page.mark = upTo);
            note(page);
        }
    }

    private void note(Page page) {
        activity++;
        changed.add(page);
        toTell.add(page);
    }

    void mention(Link link, Tau stamp) {
        Follower follower = follower(link, stamp.origin());
        if (stamp.isAfter(follower.mark)) {
            follower.wants.add(stamp);
            toTell.add(follower.page);
        }
    }

    void allow(Link laptop, Tau wave, Tau upTo) {
        Follower follower = follower(laptop, wave.origin());
        follower.allowed = Tau.max(follower.allowed, upTo);
    }

    private static boolean isPutOff(Link link) {
        return link.isLaptop && link.sent < link.lastSeq && !link.isRecovering;
    }

    void follow(Link link, int origin) {
        follower(link, origin);
    }

    void mentionAll(Link link) {
        pages.values().forEach(page -> follower(link, page.origin).wants.add(Tau.NONE.next()));
    }

    /** For a seal that is overdue, since the neighbour that would bring it may be away. */
    public void askAround(Tau wave) {
        links.stream().filter(link -> link.isGreeted).forEach(link -> link.say(Link.WANT).tau(wave));
    }

    void writeHello(Encoder out) {
        out.list(pages.values().stream().filter(page -> page.mark.isSome() || page.version > 0).toList(),
                page -> out.number(page.origin).tau(page.mark).number(page.version));
        out.list(listener.awaited(), out::tau);
    }

    void readHello(Link link, Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            Follower follower = follower(link, in.integer());
            follower.mark = Tau.max(follower.mark, in.tau());
            follower.version = Math.max(follower.version, in.number());
        }
        in.list(in::tau).forEach(wave -> mention(link, wave));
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
        Tau mark = in.tau();
        seal(page.origin, mark);
        if (follower != null) {
            follower.mark = Tau.max(follower.mark, mark);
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
                while (!follower.wants.isEmpty() && follower.wants.peek().isAtMost(follower.mark)) {
                    follower.wants.remove();
                }
                Tau mark = isPutOff(follower.link) ? follower.allowed : page.mark;
                boolean isDue = !follower.wants.isEmpty() && follower.wants.peek().isAtMost(mark);
                if (isPutOff(follower.link)) {
                    isTold = false;
                    if (isDue) {
                        follower.link.say(Link.PAGE).number(page.origin).flag(false).tau(follower.mark = mark);
                    }
                } else if ((isDue || follower.version < page.version) && (!follower.isGuest || page.stuck <= FEW_STUCK)) {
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
            batch.put(Space.PAGE.key().number(page.origin), new Encoder().tau(page.mark).number(page.version));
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
                follower.wants.add(new Decoder(value).tau());
                return out.flag(true).number(follower.version).bytes(value).size() < MOST_BYTES;
            });
        }
        follower.mark = follower.version >= page.version ? Tau.max(follower.mark, page.mark) : follower.mark;
        out.flag(false).tau(follower.version >= page.version ? page.mark : Tau.NONE);
        return follower.version >= page.version;
    }
}
