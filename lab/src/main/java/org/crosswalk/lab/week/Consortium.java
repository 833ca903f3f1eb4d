package org.crosswalk.lab.week;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.crosswalk.lab.week.Rule.Invents;

/** The campuses and their mappings, fixed by the number of peers and a seed. */
final class Consortium {
    /** The Zipf exponent by which campuses attract partners and make edits. */
    static final double SKEW = 0.9;

    /** The largest campus, which also keeps the catalogue. */
    static final int LARGEST = 0;

    private static final int MAPPINGS_FOR_300_PEERS = 2000;
    private static final int DEALS = 300;

    private final boolean surrogate;
    private final int homes;
    private final Partnerships partnerships;
    private final Reach everyone;
    private final List<Campus> campuses;
    private final BitSet lettered = new BitSet();

    /**
     * In the standard week the last peer is a laptop with students of its own, who all visit the largest campus. In the
     * surrogate week half of the peers are lecturers' laptops, one for each campus.
     */
    Consortium(int peers, long seed, boolean surrogate) {
        this.surrogate = surrogate;
        homes = surrogate ? peers / 2 : peers;
        RandomGenerator random = new SplittableRandom(seed);
        int mappings = Math.ceilDiv(homes * MAPPINGS_FOR_300_PEERS, 300);
        int links = Math.ceilDiv(mappings - (homes - 1), 3) + peers - homes;
        List<Partnerships.Link> ofLaptops = surrogate
                ? IntStream.range(0, homes)
                        .mapToObj(campus -> new Partnerships.Link(campus, homes + campus))
                        .toList()
                : List.of(new Partnerships.Link(peers - 1, LARGEST));
        partnerships = new Partnerships(peers - ofLaptops.size(), ofLaptops, links, random);
        everyone = Reach.among(IntStream.range(0, peers).toArray(), LARGEST, partnerships);

        // Which family a hub gets moves the shares of the mappings, so deal until they are what the workload states.
        List<Campus> best = deal(peers, random);
        double bestShortfall = shortfall(rules(best));
        for (int attempt = 1; attempt < DEALS && bestShortfall > 0; attempt++) {
            List<Campus> dealt = deal(peers, random);
            double shortfall = shortfall(rules(dealt));
            if (shortfall < bestShortfall) {
                best = dealt;
                bestShortfall = shortfall;
            }
        }
        campuses = best;
        campuses.forEach(campus -> lettered.set(campus.index(), campus.family().scale() == Scale.LETTER));
    }

    private List<Campus> deal(int peers, RandomGenerator random) {
        List<Family> families = new ArrayList<>();
        for (int index = 0; index < (surrogate ? homes : peers - 1); index++) {
            Family family = Family.ALL.get(index % Family.ALL.size());
            families.add(surrogate ? family.withSurrogates() : family);
        }
        Collections.shuffle(families.subList(LARGEST + 1, families.size()), random);
        List<Campus> dealt = new ArrayList<>();
        families.forEach(family -> dealt.add(new Campus(dealt.size(), "c%03d".formatted(dealt.size()), family)));
        if (surrogate) {
            for (Campus owner : List.copyOf(dealt)) {
                dealt.add(new Campus(dealt.size(), owner.name() + "_laptop", owner.family(), owner.index()));
            }
        } else {
            dealt.add(new Campus(dealt.size(), "laptop", Family.CLASSIC));
        }
        return dealt;
    }

    private static double shortfall(List<Rule> rules) {
        return Math.max(0, 1 / 3.0 - Rule.share(rules, Rule::converts))
                + Math.max(0, 0.1 - Rule.share(rules, rule -> rule.invents() == Invents.KEYS))
                + Math.max(0, 0.1 - Rule.share(rules, rule -> rule.invents() == Invents.VALUES));
    }

    List<Rule> rules() {
        return rules(campuses);
    }

    private List<Rule> rules(List<Campus> dealt) {
        List<Rule> rules = new ArrayList<>();
        for (Partnerships.Link link : partnerships.links()) {
            Campus from = dealt.get(link.from());
            Campus to = dealt.get(link.to());
            rules.addAll(to.isCopy() ? new LaptopRules(from, to).all() : Rules.ofPartnership(from, to));
        }
        for (Campus campus : dealt.subList(LARGEST + 1, dealt.size())) {
            rules.add(Rules.catalogue(dealt.get(everyone.sender(campus.index())), campus));
        }
        return rules;
    }

    List<Campus> campuses() {
        return campuses;
    }

    Campus campus(int index) {
        return campuses.get(index);
    }

    int size() {
        return campuses.size();
    }

    Campus laptop() {
        return campuses.getLast();
    }

    /** How many peers have students of their own. They come first. */
    int homes() {
        return homes;
    }

    /** In the surrogate week. */
    int laptopOf(int campus) {
        return homes + campus;
    }

    Partnerships partnerships() {
        return partnerships;
    }

    /** The way that a catalogue edit takes. */
    Reach everyone() {
        return everyone;
    }

    /** The campuses at which a score loses everything but its band. */
    BitSet lettered() {
        return lettered;
    }
}
