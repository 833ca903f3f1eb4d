package org.crosswalk.core.delivery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.crosswalk.core.delivery.Refinements.Refinement;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Tells the neighbours of pages. A connection follows an origin once one of its stamps has been mentioned on it. It is told when that stamp
 * is sealed, and from then on of all notices.
 *
 * <p>A peer that has had nothing of an origin should list what is stuck on its way too. So all other neighbours are told as <i>guests</i>,
 * but only while this peer knows of few notices in all. However large an outage is, that is the most that it costs a peer which it does not
 * concern.
 *
 * <p>After a few faults most neighbours follow an origin only because of a hello or a request. While peers are busy with a large outage, those
 * are told only once a second, unless they lack a seal. And a late answer then goes at once only by the links that have carried its wave,
 * since that is where the wave has writes. The other followers get it later, if the wave is still stuck by then.
 */
final class Followers {
    static final int FEW_BYTES = 16 << 10;

    /** Notices that no seal takes along are gathered for so long, since each goes to all followers. */
    private static final long NOTICES_EVERY_MS = 300;

    /** Peers may have stopped being busy. */
    private static final long LOOK_EVERY_MS = 1_000;

    /** What one connection is known to have of one page, and what it waits for. */
    private final class Follower {
        final Link link;
        final PriorityQueue<Tau> wants = new PriorityQueue<>(2);
        Tau mark = Tau.NONE;
        long version;
        /** It has asked to hear of every move of the mark up to here. */
        Tau asked = Tau.NONE;
        /** How far a laptop with a backlog may be told. */
        Tau allowed = Tau.NONE;

        /** It is sent no message until it has been told this. */
        Tau owed = Tau.NONE;

        /** A transaction waits there, or beyond it, for a seal up to this one. */
        Tau urgent = Tau.NONE;

        /** It gets changes of the origin by this connection, or keeps the page for its writer. */
        boolean isDirect;

        /** It may lack the late answers of the waves from this one on. */
        Tau answersFrom = Tau.NONE;

        /** Since when it has lacked them, if they can all wait. */
        long answersSinceMs = Long.MIN_VALUE;

        /** Since when it has had news to be told. */
        long behindSinceMs = Long.MAX_VALUE;

        boolean isGuest = true;
        boolean hasName;

        Follower(Link link) {
            this.link = link;
        }

        boolean isDue(Tau sealed) {
            while (!wants.isEmpty() && wants.peek().isAtMost(mark)) {
                wants.remove();
            }
            return (!wants.isEmpty() && wants.peek().isAtMost(sealed))
                    || (mark.isBefore(asked) && mark.isBefore(sealed));
        }

        boolean isInAHurry(boolean isDue) {
            return isDirect || link.isLaptop || (isDue && mark.isBefore(urgent));
        }

        boolean awaitsRoom(Page page) {
            return (version < page.version() || answersFrom.isBefore(Tau.NEVER)) && link.room() == 0;
        }

        /** A laptop is told only what it has been sent all of, since nothing for it is ever stuck. */
        boolean isPutOff() {
            return link.isLaptop && (link.hasBacklog() || meta.isRecovering) && !link.isRecovering;
        }
    }

    final Crowding crowding = new Crowding(this);

    private final Meta meta;
    private final List<Link> links;
    private final Refinements refinements;
    private final Map<Page, List<Follower>> byPage = new HashMap<>();

    /** The pages that have something to tell, and when each is looked at next. */
    private final Map<Page, Long> toTell = new LinkedHashMap<>();

    private long noticeBytes;
    private long nextNoticesMs;
    private boolean isIdle = true;

    Followers(Meta meta, List<Link> links, Refinements refinements) {
        this.refinements = refinements;
        this.meta = meta;
        this.links = links;
    }

    private List<Follower> of(Page page) {
        return byPage.computeIfAbsent(page, _ -> new ArrayList<>(2));
    }

    private Follower guest(Link link, Page page) {
        List<Follower> followers = of(page);
        for (int i = 0; i < followers.size(); i++) {
            if (followers.get(i).link == link) {
                return followers.get(i);
            }
        }
        followers.add(new Follower(link));
        changed(page);
        return followers.getLast();
    }

    private Follower follower(Link link, Page page) {
        Follower follower = guest(link, page);
        if (follower.isGuest) {
            follower.isGuest = false;
            changed(page);
        }
        return follower;
    }

    /** Returns the mark that the neighbour is known to have. */
    Tau follow(Link link, Page page) {
        Follower follower = follower(link, page);
        follower.isDirect = true;
        return follower.mark;
    }

    /** A hello has listed the page. */
    void admit(Link link, Page page, boolean isFollowed) {
        if (isFollowed) {
            follower(link, page);
        } else {
            guest(link, page);
        }
    }

    void mention(Link link, Page page, Tau stamp) {
        Follower follower = follower(link, page);
        follower.isDirect = true;
        link.carried.add(stamp);
        want(follower, page, stamp);
    }

    /** A hello has said that the neighbour waits for this seal. */
    void await(Link link, Page page, Tau stamp) {
        Follower follower = follower(link, page);
        follower.urgent = Tau.max(follower.urgent, stamp);
        want(follower, page, stamp);
    }

    private void want(Follower follower, Page page, Tau stamp) {
        if (stamp.isAfter(follower.mark)) {
            follower.wants.add(stamp);
            changed(page);
        }
    }

    void owe(Link link, Page page) {
        mention(link, page, Tau.max(page.mark(), Tau.NONE.next()));
        follower(link, page).owed = page.mark();
    }

    boolean owes(Link link) {
        return byPage.values().stream()
                .flatMap(List::stream)
                .anyMatch(follower -> follower.link == link && follower.mark.isBefore(follower.owed));
    }

    void asked(Link link, Page page, Tau upTo, boolean isUrgent) {
        Follower follower = follower(link, page);
        follower.urgent = isUrgent ? Tau.max(follower.urgent, upTo) : follower.urgent;
        follower.asked = Tau.max(follower.asked, upTo);
        changed(page);
    }

    void allow(Link laptop, Page page, Tau upTo) {
        Follower follower = follower(laptop, page);
        follower.allowed = Tau.max(follower.allowed, upTo);
    }

    /** The neighbour has this much of the page, and need not be told it. */
    void has(Link link, Page page, Tau mark, long version) {
        for (Follower follower : of(page)) {
            if (follower.link == link) {
                follower.mark = Tau.max(follower.mark, mark);
                follower.version = Math.max(follower.version, version);
                follower.behindSinceMs = follower.version >= page.version() ? Long.MAX_VALUE : follower.behindSinceMs;
            }
        }
    }

    void forget(Link link) {
        byPage.values().forEach(followers -> followers.removeIf(follower -> follower.link == link));
    }

    void changed(Page page) {
        toTell.put(page, Long.MIN_VALUE);
    }

    void grown(long bytes) {
        noticeBytes += bytes;
    }

    /** Of all pages. */
    long noticeBytes() {
        return noticeBytes;
    }

    void inviteGuests(Page page) {
        for (Link link : noticeBytes <= FEW_BYTES ? links : List.<Link>of()) {
            if (link.isGreeted && !link.isLaptop) {
                guest(link, page);
            }
        }
    }

    boolean isFollower(Link link, Page page) {
        return of(page).stream().anyMatch(follower -> follower.link == link && !follower.isGuest);
    }

    /** Tells a late answer to all but its teller. Those that cannot hear it now, or can wait for it, are told later. */
    void pass(Page page, Refinement answer, @Nullable Link teller, long nowMs) {
        for (Follower follower : of(page)) {
            if (follower.link == teller) {
                continue;
            }
            boolean canWait = crowding.latePatienceMs() > 0 && !follower.link.carried.mayHave(answer.wave());
            if (!canWait && mayHearAnswers(follower, page)) {
                answer.tell(follower.link);
            } else {
                follower.answersSinceMs = Math.min(follower.answersSinceMs, canWait ? nowMs : Long.MIN_VALUE);
                follower.answersFrom = Tau.min(follower.answersFrom, answer.wave());
                changed(page);
            }
        }
    }

    private boolean mayHearAnswers(Follower follower, Page page) {
        return !follower.isPutOff() && mayHear(follower, page) && follower.link.room() > 0;
    }

    /** Returns when to look again. */
    private long tellMissedAnswers(Page page, Follower follower, long nowMs) {
        if (follower.answersFrom.equals(Tau.NEVER)) {
            return Long.MAX_VALUE;
        } else if (nowMs < follower.answersSinceMs + crowding.latePatienceMs()) {
            return Math.min(follower.answersSinceMs + crowding.latePatienceMs(), nowMs + LOOK_EVERY_MS);
        }
        while (follower.answersFrom.isBefore(Tau.NEVER) && mayHearAnswers(follower, page)) {
            Tau wave = refinements.firstFrom(page.origin, follower.answersFrom);
            if (wave.equals(Tau.NEVER)) {
                follower.answersFrom = wave;
                follower.answersSinceMs = Long.MAX_VALUE;
            } else {
                refinements.of(wave, Refinements.Kind.SPREAD).forEach(answer -> answer.tell(follower.link));
                follower.answersFrom = wave.next();
            }
        }
        return Long.MAX_VALUE;
    }

    /** A guest also hears that nothing is stuck any more, which the floor says in a few bytes. */
    private boolean mayHear(Follower follower, Page page) {
        return !follower.isGuest || noticeBytes <= FEW_BYTES || !page.hasStuck();
    }

    boolean isIdle() {
        return isIdle;
    }

    /** Returns when to look again. */
    long tell(long nowMs) {
        long patienceMs = crowding.isBusy() ? crowding.shortPatienceMs() : 0;
        long wakeAtMs = Long.MAX_VALUE;
        boolean tellsNotices = nowMs >= nextNoticesMs;
        for (Iterator<Map.Entry<Page, Long>> pages = toTell.entrySet().iterator(); pages.hasNext(); ) {
            Map.Entry<Page, Long> next = pages.next();
            if (nowMs < next.getValue()) {
                wakeAtMs = Math.min(wakeAtMs, next.getValue());
                continue;
            }
            Page page = next.getKey();
            long againAtMs = Long.MAX_VALUE;
            boolean awaitsALink = false;
            for (Follower follower : of(page)) {
                againAtMs = Math.min(againAtMs, tell(page, follower, nowMs, tellsNotices, patienceMs));
                againAtMs = Math.min(againAtMs, tellMissedAnswers(page, follower, nowMs));
                awaitsALink |= follower.isPutOff() || follower.awaitsRoom(page);
            }
            wakeAtMs = Math.min(wakeAtMs, againAtMs);
            if (awaitsALink || againAtMs < Long.MAX_VALUE) {
                next.setValue(awaitsALink ? Long.MIN_VALUE : againAtMs);
            } else {
                pages.remove();
            }
        }
        isIdle = wakeAtMs == Long.MAX_VALUE;
        return wakeAtMs;
    }

    private long tell(Page page, Follower follower, long nowMs, boolean tellsNotices, long patienceMs) {
        if (follower.isPutOff()) {
            if (follower.isDue(follower.allowed)) {
                follower.mark = follower.allowed;
                begin(page, follower).flag(false).tau(follower.mark);
            }
            return Long.MAX_VALUE;
        }
        boolean isDue = follower.isDue(page.mark());
        if ((!isDue && follower.version >= page.version())
                || !mayHear(follower, page)
                || (follower.version < page.version() && follower.link.room() == 0)) {
            return Long.MAX_VALUE;
        }
        // A guest may hear nothing more, and would then ask for the seals of the notices that it has.
        if (follower.isGuest && page.mayHaveUnsealed()) {
            return Long.MAX_VALUE;
        }
        follower.behindSinceMs = Math.min(follower.behindSinceMs, nowMs);
        if (!follower.isInAHurry(isDue) && nowMs < follower.behindSinceMs + patienceMs && page.hasStuck()) {
            return Math.min(follower.behindSinceMs + patienceMs, nowMs + LOOK_EVERY_MS);
        }
        if (!isDue && !tellsNotices) {
            return nextNoticesMs;
        }
        if (!isDue) {
            nextNoticesMs = nowMs + NOTICES_EVERY_MS;
        }
        boolean wasOwed = follower.mark.isBefore(follower.owed);
        write(page, follower);
        return wasOwed ? nowMs : Long.MAX_VALUE;
    }

    private static Encoder begin(Page page, Follower follower) {
        String name = follower.hasName ? "" : page.name();
        follower.hasName = !page.name().isEmpty();
        return follower.link.say(Section.PAGE).number(page.origin).text(name).flag(follower.isGuest);
    }

    /** Unless that is all, it leaves no room. */
    private static void write(Page page, Follower follower) {
        boolean hasNews = follower.version < page.version();
        Encoder out = begin(page, follower).flag(hasNews);
        if (hasNews) {
            Page.Stretch stretch = page.after(follower.version, follower.link.room());
            stretch.write(out);
            Tau told = stretch.reached() >= page.version() ? page.mark() : follower.mark;
            for (Page.Entry entry : stretch.entries()) {
                if (entry.wave().isAfter(told)) {
                    follower.wants.add(entry.wave());
                }
            }
            follower.version = stretch.reached();
        }
        boolean isAll = follower.version >= page.version();
        out.tau(isAll ? page.mark() : Tau.NONE);
        if (isAll) {
            follower.behindSinceMs = Long.MAX_VALUE;
            follower.mark = Tau.max(follower.mark, page.mark());
        }
    }
}
