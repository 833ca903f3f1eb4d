package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.FACULTY_ON_EXAM;
import static org.crosswalk.lab.week.Family.Trait.NO_BONUS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The campuses at which a student is enrolled, and so the registries that hold the student's grades. Each has a
 * <em>place</em>: home is 0, and a later enrolment never moves an earlier one. Equal routes are one object.
 */
final class Route {
    static final int HOME = 0;
    static final int LONGEST = 7;

    private final Consortium consortium;
    private final int[] campuses;
    private final boolean cyclic;
    private final boolean twoReadings;
    private final Reach[] reaches;
    private final Map<Integer, Route> longer = new HashMap<>();

    Route(Consortium consortium, int home) {
        this(consortium, new int[] {home}, false, false);
    }

    private Route(Consortium consortium, int[] campuses, boolean cyclic, boolean twoReadings) {
        this.consortium = consortium;
        this.campuses = campuses;
        this.cyclic = cyclic;
        this.twoReadings = twoReadings;
        reaches = IntStream.range(0, campuses.length)
                .mapToObj(place -> Reach.among(campuses, place, consortium.partnerships()))
                .toArray(Reach[]::new);
    }

    Route with(int campus) {
        return longer.computeIfAbsent(campus, _ -> {
            int[] more = Arrays.copyOf(campuses, size() + 1);
            more[size()] = campus;
            boolean closes = partnersOf(campus) > 1;
            boolean lossy = Arrays.stream(more).anyMatch(consortium.lettered()::get);
            return new Route(consortium, more, cyclic || closes, twoReadings || (closes && lossy));
        });
    }

    /** Whether the campus can be added without opening a second way to any registry. */
    boolean canBranchTo(int campus) {
        return size() < LONGEST && placeOf(campus) < 0 && partnersOf(campus) == 1;
    }

    private int partnersOf(int campus) {
        int count = 0;
        for (int member : campuses) {
            count += consortium.partnerships().linked(member, campus) ? 1 : 0;
        }
        return count;
    }

    int size() {
        return campuses.length;
    }

    Campus at(int place) {
        return consortium.campus(campuses[place]);
    }

    /** The campus's place, or -1 if the student is not enrolled there. */
    int placeOf(int campus) {
        for (int place = 0; place < campuses.length; place++) {
            if (campuses[place] == campus) {
                return place;
            }
        }
        return -1;
    }

    Reach reachFrom(int place) {
        return reaches[place];
    }

    /** The way of an edit that stays with one campus and its laptop. */
    Reach reachAmongCopies(Campus origin) {
        int[] copies = IntStream.concat(IntStream.of(origin.index()), Arrays.stream(campuses))
                .filter(campus -> consortium.campus(campus).owner() == origin.owner())
                .distinct()
                .toArray();
        return Reach.among(copies, 0, consortium.partnerships());
    }

    boolean cyclic() {
        return cyclic;
    }

    /**
     * Whether a clerk at this place may enter only the middle of a band. That is so where letters are used, and on a
     * ring with letters on it, where any other score would read differently by its two ways round.
     */
    boolean onlyMiddles(int place) {
        return twoReadings || consortium.lettered().get(campuses[place]);
    }

    /** What a score that was entered at one place has become when it arrives at another. */
    int arriving(int score, int enteredAt, int place) {
        return reaches[enteredAt].passes(place, consortium.lettered()) ? Scale.middle(Scale.band(score)) : score;
    }

    /** Whether the registry at this place holds a transaction that enters this score at home. */
    boolean refuses(int score, int place) {
        return at(place).family().has(NO_BONUS) && arriving(score, HOME, place) > Scale.FULL_MARKS;
    }

    /** Whether the faculty gets here on student rows alone. Past a campus that keeps it on exams, it takes a grade. */
    boolean knowsFacultyWithoutGrades(int place) {
        if (at(place).family().has(FACULTY_ON_EXAM)) {
            return false;
        }
        return place == HOME
                || IntStream.range(0, place)
                        .anyMatch(earlier -> consortium
                                        .partnerships()
                                        .onward(campuses[earlier])
                                        .contains(campuses[place])
                                && knowsFacultyWithoutGrades(earlier));
    }
}
