package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One entry of a row, with all the adverts that bring it and the times that follow from them. */
public final class Candidate {
    final Entry entry;
    final List<Advert> adverts = new ArrayList<>(2);
    /** The life of each advert. */
    final List<Lifetime> lives = new ArrayList<>(2);
    /** When it arrives and is not cut. */
    Lifetime live = Lifetime.NONE;
    /** When a better entry with the same source is live. */
    Lifetime outdone = Lifetime.NONE;
    /** When it is live and no echo of a better entry. */
    Lifetime standing = Lifetime.NONE;
    /** The own transactions whose markers cut it, and when. A binding may bring a marker late, and an undo ends its cut. */
    Map<Stamp, Lifetime> overriders = Map.of();

    Lifetime carries = Lifetime.NONE;
    Lifetime joins = Lifetime.NONE;

    Candidate(Entry entry) {
        this.entry = entry;
    }

    /** The adverts are kept by birth, and then by the length of their witness. */
    void add(Advert advert, Lifetime life) {
        int at = adverts.size();
        while (at > 0 && precedes(advert, adverts.get(at - 1))) {
            at--;
        }
        adverts.add(at, advert);
        lives.add(at, life);
        live = live.or(life);
    }

    private static boolean precedes(Advert a, Advert b) {
        int order = a.born.compareTo(b.born);
        return order != 0 ? order < 0 : a.witness.length < b.witness.length;
    }

    public Entry entry() {
        return entry;
    }

    public Lifetime standing() {
        return standing;
    }

    /** The own transactions whose markers still cut it. */
    public List<Stamp> overriders() {
        return overriders.keySet().stream()
                .filter(editor -> requireNonNull(overriders.get(editor)).end(0).equals(Time.NEVER))
                .toList();
    }

    public boolean wasOverriddenBy(Stamp transaction) {
        Lifetime cut = overriders.get(transaction);
        return cut != null && cut.start(0).stamp().equals(transaction);
    }

    /** The advert of the shortest way by which it last came. */
    public Advert lastAdvert() {
        int best = 0;
        for (int i = 1; i < adverts.size(); i++) {
            int order = lives.get(i).end(0).compareTo(lives.get(best).end(0));
            best = order > 0
                            || (order == 0
                                    && adverts.get(i).route.size()
                                            < adverts.get(best).route.size())
                    ? i
                    : best;
        }
        return adverts.get(best);
    }

    /** Whether a derivation of it lasts, cut or not. */
    public boolean stillArrives() {
        return lives.stream().anyMatch(life -> life.end(0).equals(Time.NEVER));
    }

    public boolean isEnteredHere() {
        return adverts.stream().anyMatch(advert -> advert.way == Advert.Way.LOGGED);
    }

    /** Whether it is what an edit of its source had become when that transaction ended. Bindings may make it so earlier or later. */
    public boolean wasEnteredAsSuch() {
        for (int i = 0; i < adverts.size(); i++) {
            if (adverts.get(i).way == Advert.Way.LOGGED
                    && lives.get(i).start(0).stamp().equals(entry.source())
                    && entry.source().isBefore(lives.get(i).end(0).stamp())) {
                return true;
            }
        }
        return false;
    }

    /** When it should pass in all of these roles. Whatever joins also carries. */
    Lifetime passing(int roles) {
        return (roles & Pass.JOINS) != 0 ? joins : carries;
    }
}
