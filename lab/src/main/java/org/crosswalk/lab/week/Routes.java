package org.crosswalk.lab.week;

import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the routes of new students, and the campuses at which students enrol later. */
final class Routes {
    private static final double ROUND_THE_RING = 0.03;
    private static final double FAR = 0.18;
    private static final int[] NEAR_SIZES = {2, 2, 3, 3, 3, 4, 4, 4};
    private static final int SHORTEST_FAR = 5;
    private static final int ATTEMPTS = 30;

    private final Consortium consortium;
    private final List<Route> homes;

    Routes(Consortium consortium) {
        this.consortium = consortium;
        homes = consortium.campuses().stream()
                .map(campus -> new Route(consortium, campus.index()))
                .toList();
    }

    Route home(int campus) {
        return homes.get(campus);
    }

    Route draw(int home, RandomGenerator random) {
        double kind = random.nextDouble();
        if (kind < ROUND_THE_RING && consortium.partnerships().ringFrom(home).size() == Partnerships.RING) {
            Route route = home(home);
            for (int campus : consortium.partnerships().ringFrom(home).subList(1, Partnerships.RING)) {
                route = route.with(campus);
            }
            return route;
        }
        boolean far = kind >= 1 - FAR;
        int size =
                far ? random.nextInt(SHORTEST_FAR, Route.LONGEST + 1) : NEAR_SIZES[random.nextInt(NEAR_SIZES.length)];
        Route best = home(home);
        for (int attempt = 0; attempt < ATTEMPTS && best.size() < size; attempt++) {
            Route route = home(home);
            for (int step = 0; step < 2 * size && route.size() < size; step++) {
                // A far route is a chain. A near one may also fork.
                route = far ? branch(route, route.size() - 1, random) : extend(route, random);
            }
            best = route.size() > best.size() ? route : best;
        }
        return best;
    }

    /** The route with one more campus, or the same route if the campus that was drawn does not fit. */
    Route extend(Route route, RandomGenerator random) {
        return branch(route, random.nextInt(route.size()), random);
    }

    private Route branch(Route route, int place, RandomGenerator random) {
        List<Integer> onward = consortium.partnerships().onward(route.at(place).index());
        if (onward.isEmpty()) {
            return route;
        }
        int campus = onward.get(random.nextInt(onward.size()));
        return route.canBranchTo(campus) ? route.with(campus) : route;
    }
}
