package org.crosswalk.core.delivery;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * Finds another way for a page whose usual way may be broken. A request goes along one shortest path to the page's writer, and each peer on
 * it then follows the next. It lists the broken links that it has met, so it goes round them, and ends when no path is left. It is never
 * flooded, and never repeated by the clock: a peer on its path asks anew when one of its own links goes or comes.
 */
final class PageRequests {
    /** Peers with different editions may disagree about the way. */
    private static final int MOST_HOPS = 1_000;

    /** A request for an overdue seal is urgent for so many hops. After those it is most likely trying each link of a partition. */
    private static final int URGENT_HOPS = 12;

    /** Links come and go together. */
    private static final long EVERY_MS = 500;

    /** Under overload every wave is overdue, and none needs another way. */
    private static final long ONE_ORIGIN_EVERY_MS = 3_000;

    record Request(Tau wave, int hopsLeft, Set<Long> broken) {
        boolean isUrgent() {
            return hopsLeft >= MOST_HOPS - URGENT_HOPS;
        }

        void write(Encoder out) {
            out.tau(wave).number(hopsLeft).list(broken, out::number);
        }

        static Request read(Decoder in) {
            return new Request(in.tau(), Math.min(in.integer(), MOST_HOPS), new TreeSet<>(in.list(in::number)));
        }
    }

    private final Plan plan;
    private final List<Link> links;
    private final IntFunction<Page> pages;
    private final Routes routes;

    /** By origin, the latest wave that was asked for here. */
    private final Map<Integer, Tau> sought = new TreeMap<>();

    /** The same of the urgent requests. */
    private final Map<Integer, Tau> urgent = new HashMap<>();

    private final Set<Integer> toAsk = new TreeSet<>();

    /** The origins that each neighbour has told of, since this peer started. */
    private final Map<Link, Set<Integer>> toldBy = new HashMap<>();

    /** By index, the links that were present at the last look, and those that have been given up on since they were. */
    private final BitSet present = new BitSet();

    private final BitSet lost = new BitSet();

    /** When each origin may be asked for again, while no link changes. */
    private final Map<Integer, Long> againAtMs = new HashMap<>();

    private long nextMs;

    PageRequests(Plan plan, List<Link> links, IntFunction<Page> pages) {
        this.plan = plan;
        this.links = links;
        this.pages = pages;
        routes = new Routes(plan.peers.size(), plan.atlas.numbers.neighbours()::get);
    }

    void ask(Tau wave, boolean isUrgent) {
        seek(wave, isUrgent);
        toAsk.add(wave.origin());
    }

    void pass(Request request) {
        seek(request.wave, request.isUrgent());
        send(request);
    }

    private void seek(Tau wave, boolean isUrgent) {
        sought.merge(wave.origin(), wave, Tau::max);
        if (isUrgent) {
            urgent.merge(wave.origin(), wave, Tau::max);
        }
    }

    /** The neighbour has forgotten what it was asked, even if it is back within this turn. */
    void disconnected(Link link) {
        present.clear(link.index);
    }

    void told(Link link, int origin) {
        toldBy.computeIfAbsent(link, _ -> new HashSet<>()).add(origin);
    }

    boolean hasTold(Link link, int origin) {
        return toldBy.getOrDefault(link, Set.of()).contains(origin);
    }

    /** Asks anew if a neighbour has come, or has been given up on. */
    void watchLinks(Iterable<Page> known) {
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            if (link.isPresent() && !present.get(i)) {
                present.set(i);
                lost.clear(i);
                askForStuck(link, known);
                toldBy.putIfAbsent(link, new HashSet<>());
                askAgain();
            } else if (!link.isPresent()) {
                present.clear(i);
                if (link.isBehind() && !lost.get(i)) {
                    lost.set(i);
                    lost(link, known);
                }
            }
        }
    }

    /**
     * It can no longer say what of its origins is stuck on the way here, nor close what was. Before its first word, it may have told of
     * anything that is stuck.
     */
    private void lost(Link link, Iterable<Page> known) {
        Set<Integer> told = toldBy.get(link);
        for (Page page : known) {
            if (told == null ? page.hasStuck() : told.contains(page.origin)) {
                askForNews(page);
            }
        }
        askAgain();
    }

    /** In a power cut it may have lost a page that it had told of, and then no longer follows that. */
    private void askForStuck(Link link, Iterable<Page> known) {
        Set<Integer> told = toldBy.get(link);
        for (Page page : known) {
            if (page.hasStuck() && (told == null || told.contains(page.origin))) {
                askForNews(page);
            }
        }
    }

    /** A peer on the way whose copy is older takes this to be missing too, so it keeps the request. */
    private void askForNews(Page page) {
        ask(Tau.stamp(page.mark().clock() + 1, page.origin), false);
    }

    private void askAgain() {
        sought.values().removeIf(wave -> !isMissing(wave));
        toAsk.addAll(sought.keySet());
        againAtMs.clear();
    }

    private boolean isMissing(Tau wave) {
        Page page = pages.apply(wave.origin());
        return !page.isSealed(wave) || page.hasStuck();
    }

    boolean isIdle() {
        return toAsk.isEmpty();
    }

    /** Returns when to look again. */
    long send(long nowMs) {
        if (toAsk.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowMs < nextMs) {
            return nextMs;
        }
        nextMs = nowMs + EVERY_MS;
        for (Iterator<Integer> origins = toAsk.iterator(); origins.hasNext(); ) {
            int origin = origins.next();
            if (!(sought.get(origin) instanceof Tau wave && isMissing(wave))) {
                origins.remove();
            } else if (nowMs >= againAtMs.getOrDefault(origin, nowMs)) {
                origins.remove();
                againAtMs.put(origin, nowMs + ONE_ORIGIN_EVERY_MS);
                boolean isUrgent = urgent.get(origin) instanceof Tau overdue
                        && !pages.apply(origin).isSealed(overdue);
                send(new Request(wave, isUrgent ? MOST_HOPS : MOST_HOPS - URGENT_HOPS, Set.of()));
            }
        }
        return toAsk.isEmpty() ? Long.MAX_VALUE : nextMs;
    }

    private void send(Request request) {
        int origin = request.wave.origin();
        if (request.hopsLeft <= 0) {
            return;
        }
        if (origin >= plan.peers.size()) {
            // This peer need not have the edition that added it. It can only ask those next to it.
            links.stream()
                    .filter(Link::isPresent)
                    .forEach(link -> new Request(request.wave, 0, Set.of()).write(link.say(Section.WANT)));
            return;
        }
        Set<Long> broken = new TreeSet<>(request.broken);
        links.stream().filter(link -> !link.isPresent()).forEach(link -> broken.add(Routes.link(plan.self, link.peer)));
        int next = routes.next(plan.self, writer(origin), broken);
        links.stream()
                .filter(link -> link.peer == next)
                .forEach(link -> new Request(request.wave, request.hopsLeft - 1, broken).write(link.say(Section.WANT)));
    }

    private int writer(int origin) {
        String name = plan.peers.get(origin);
        return plan.atlas.numbers.isLaptop(name)
                ? plan.peer(plan.atlas.numbers.linksOf(name).keySet().iterator().next())
                : origin;
    }
}
