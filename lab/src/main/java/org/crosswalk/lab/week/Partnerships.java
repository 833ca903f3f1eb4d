package org.crosswalk.lab.week;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Who sends students to whom: regional rings of six campuses, tied together through hubs. The peers after the campuses
 * are laptops, each with one partner.
 */
final class Partnerships {
    static final int RING = 6;

    record Link(int from, int to) {}

    private final List<Link> links = new ArrayList<>();
    private final List<List<Integer>> onward = new ArrayList<>();
    private final List<BitSet> partners = new ArrayList<>();
    private final List<List<Integer>> rings = new ArrayList<>();
    private final int[] ringOf;

    Partnerships(int campuses, List<Link> ofLaptops, int wantedLinks, RandomGenerator random) {
        for (int peer = 0; peer < campuses + ofLaptops.size(); peer++) {
            onward.add(new ArrayList<>());
            partners.add(new BitSet());
        }
        ringOf = new int[campuses];
        layRings(random);
        ofLaptops.forEach(link -> add(link.from(), link.to()));

        Zipf hubs = new Zipf(campuses, Consortium.SKEW);
        for (int ring = 1; ring < rings.size(); ring++) {
            int hub = hubs.draw(random);
            while (ringOf[hub] >= ring) {
                hub = hubs.draw(random);
            }
            addEitherWay(hub, rings.get(ring).getFirst(), random);
        }
        while (links.size() < wantedLinks) {
            int hub = hubs.draw(random);
            int spoke = random.nextInt(campuses);
            // A shortcut inside a ring of six would keep any grade from going all the way round it.
            boolean shortcut =
                    ringOf[hub] == ringOf[spoke] && rings.get(ringOf[hub]).size() == RING;
            if (hub != spoke && !shortcut && !linked(hub, spoke)) {
                addEitherWay(hub, spoke, random);
            }
        }
    }

    /** The last ring also takes the campuses that are left over. */
    private void layRings(RandomGenerator random) {
        List<Integer> order =
                new ArrayList<>(IntStream.range(0, ringOf.length).boxed().toList());
        Collections.shuffle(order, random);
        int count = order.size() / RING;
        for (int index = 0; index < count; index++) {
            List<Integer> ring = order.subList(index * RING, index == count - 1 ? order.size() : (index + 1) * RING);
            rings.add(List.copyOf(ring));
            for (int place = 0; place < ring.size(); place++) {
                ringOf[ring.get(place)] = index;
                add(ring.get(place), ring.get((place + 1) % ring.size()));
            }
        }
    }

    private void addEitherWay(int one, int other, RandomGenerator random) {
        if (random.nextBoolean()) {
            add(one, other);
        } else {
            add(other, one);
        }
    }

    private void add(int from, int to) {
        links.add(new Link(from, to));
        onward.get(from).add(to);
        partners.get(from).set(to);
        partners.get(to).set(from);
    }

    List<Link> links() {
        return links;
    }

    List<Integer> onward(int campus) {
        return onward.get(campus);
    }

    /** Whether grades pass between the two, which they do in both directions or in neither. */
    boolean linked(int one, int other) {
        return partners.get(one).get(other);
    }

    int partnerCount(int campus) {
        return partners.get(campus).cardinality();
    }

    List<List<Integer>> rings() {
        return rings;
    }

    /** The campus's ring in the order of travel, starting with itself. The laptop is on none. */
    List<Integer> ringFrom(int campus) {
        if (campus >= ringOf.length) {
            return List.of();
        }
        List<Integer> ring = new ArrayList<>(rings.get(ringOf[campus]));
        Collections.rotate(ring, -ring.indexOf(campus));
        return ring;
    }
}
