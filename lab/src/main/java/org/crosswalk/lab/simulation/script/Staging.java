package org.crosswalk.lab.simulation.script;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.crosswalk.model.network.Mapping;

/** Draws the episodes of the {@linkplain Feature#STAGED staged} features. Each has at most one fault, and ends quietly. */
final class Staging {
    private static final List<Feature> EPISODES =
            List.of(Feature.ID_CHURN, Feature.CONTESTS, Feature.JOIN_UPDATES, Feature.KEY_REUSE, Feature.LEG_OUTAGES);

    /** What the origin sends by way of the relay and the next peer also has a route that avoids the relay. */
    private record Leg(String origin, String relay, String next) {}

    private final Dice dice;
    private final List<String> peers;
    private final List<Feature> episodes;
    private final List<Mapping> mappings;

    Staging(Dice dice, Blueprint blueprint) {
        this.dice = dice;
        peers = blueprint.peers();
        episodes = EPISODES.stream().filter(dice::has).toList();
        mappings = episodes.isEmpty() ? List.of() : blueprint.read().mappings();
    }

    void drawSome(List<Action> script) {
        if (!episodes.isEmpty() && dice.chance(20)) {
            draw(dice.oneOf(episodes), script);
        }
    }

    /** For the end of a script, when there are most rows. */
    void drawEach(List<Action> script) {
        episodes.forEach(feature -> draw(feature, script));
    }

    private void draw(Feature feature, List<Action> script) {
        String origin = dice.oneOf(peers);
        if (feature == Feature.LEG_OUTAGES || dice.uses(Feature.LEG_OUTAGES, 60)) {
            origin = breakLeg(script);
        } else if (!Harm.allowedBy(dice).isEmpty() && dice.chance(feature == Feature.ID_CHURN ? 90 : 50)) {
            script.add(new Action.Fault(
                    dice.oneOf(Harm.allowedBy(dice)), dice.oneOf(peers), dice.oneOf(peers), 1L << dice.between(8, 16)));
        }
        switch (feature) {
            case ID_CHURN -> churnIds(origin, script);
            case CONTESTS ->
                repeat(3, 6, () -> {
                    Aim aim = dice.chance(85) ? Aim.UPDATE_THE_HOT_ROW : Aim.DELETE_THE_HOT_ROW;
                    edit(dice.oneOf(peers), aim, script);
                });
            case JOIN_UPDATES ->
                repeat(2, 4, () -> {
                    String peer = peerOf(mapping -> mapping.body().size() > 1, Mapping::source);
                    edit(peer, dice.chance(75) ? Aim.UPDATE_A_JOINED_COLUMN : Aim.ANYTHING, script);
                });
            case KEY_REUSE -> reuseKey(origin, script);
            default -> editDuringOutage(origin, script);
        }
        script.add(new Action.Settle());
    }

    /** An undo takes the real id back, or now and then an edit that came after it. */
    private void churnIds(String origin, List<Action> script) {
        String host = peerOf(Staging::invents, Mapping::target);
        repeat(1, 2, () -> {
            script.add(new Action.Draw(host, Aim.GIVE_A_REAL_ID, dice.seed(), null));
            script.add(Action.Wait.drawn(dice));
            if (dice.chance(60)) {
                edit(origin, dice.among(Aim.UPDATE_THE_HOT_ROW, Aim.ANYTHING, Aim.GIVE_A_REAL_ID), script);
            }
            if (dice.chance(75)) {
                // Only a transaction that has been answered can be undone.
                script.add(new Action.Wait(100));
                script.add(new Action.Undo(host, 0, true));
                script.add(Action.Wait.drawn(dice));
            }
        });
    }

    private void reuseKey(String origin, List<Action> script) {
        edit(dice.oneOf(peers), Aim.UPDATE_THE_HOT_ROW, script);
        edit(origin, dice.among(Aim.DELETE_THE_HOT_ROW, Aim.RENAME_THE_HOT_ROW), script);
        edit(dice.chance(75) ? origin : dice.oneOf(peers), Aim.REUSE_A_KEY, script);
        if (dice.chance(50)) {
            edit(dice.oneOf(peers), dice.among(Aim.UPDATE_THE_HOT_ROW, Aim.RENAME_THE_HOT_ROW), script);
        }
    }

    /** Some come while the first is in flight, and some when it is known to be stuck. */
    private void editDuringOutage(String origin, List<Action> script) {
        repeat(2, 5, () -> {
            edit(
                    dice.chance(70) ? origin : dice.oneOf(peers),
                    dice.among(Aim.ANYTHING, Aim.UPDATE_THE_HOT_ROW),
                    script);
            if (dice.chance(40)) {
                script.add(new Action.Wait(dice.between(1_000, 10_000)));
            }
        });
    }

    /** Stops a relay, or its one link to the next peer. Returns an origin whose edits go that way. */
    private String breakLeg(List<Action> script) {
        List<Leg> legs = legs();
        Leg leg = legs.isEmpty() ? anyLeg() : dice.oneOf(legs);
        Harm harm = dice.among(Harm.CUT, Harm.CUT, Harm.OFFLINE, Harm.PAUSE, Harm.KILL);
        script.add(new Action.Fault(harm, leg.relay(), leg.next(), dice.between(15_000, 60_000)));
        script.add(Action.Wait.drawn(dice));
        return leg.origin();
    }

    private List<Leg> legs() {
        List<Leg> legs = new ArrayList<>();
        for (String origin : peers) {
            for (String relay : peers) {
                if (!relay.equals(origin) && reachable(origin, "").contains(relay)) {
                    Set<String> otherwise = new HashSet<>(reachable(origin, relay));
                    otherwise.remove(origin);
                    mappings.stream()
                            .filter(mapping -> mapping.source().equals(relay))
                            .map(Mapping::target)
                            .distinct()
                            .filter(next ->
                                    !next.equals(relay) && !Collections.disjoint(reachable(next, origin), otherwise))
                            .forEach(next -> legs.add(new Leg(origin, relay, next)));
                }
            }
        }
        return legs;
    }

    /** For a network in which no two routes meet. */
    private Leg anyLeg() {
        Mapping mapping = dice.oneOf(mappings);
        return new Leg(mapping.source(), mapping.target(), mapping.source());
    }

    /** The peers that mappings lead to from one, itself included, without passing another. */
    private Set<String> reachable(String from, String avoided) {
        MutableGraph<String> routes =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        peers.forEach(routes::addNode);
        mappings.stream()
                .filter(mapping ->
                        !mapping.source().equals(avoided) && !mapping.target().equals(avoided))
                .forEach(mapping -> routes.putEdge(mapping.source(), mapping.target()));
        return Graphs.reachableNodes(routes, from);
    }

    /** One end of a mapping of some kind, or any peer if there is none. */
    private String peerOf(Predicate<Mapping> kind, Function<Mapping, String> end) {
        List<String> found = mappings.stream().filter(kind).map(end).toList();
        return dice.oneOf(found.isEmpty() ? peers : found);
    }

    private static boolean invents(Mapping mapping) {
        long bound = mapping.body().stream()
                .flatMap(atom -> atom.terms().stream())
                .flatMap(term -> term.value().slots().stream())
                .distinct()
                .count();
        return bound < mapping.variables().size();
    }

    private void edit(String peer, Aim aim, List<Action> script) {
        Mark mark = dice.uses(Feature.MARKS, 85) ? Mark.drawn(dice, script.size()) : null;
        script.add(new Action.Draw(peer, aim, dice.seed(), mark));
        script.add(Action.Wait.drawn(dice));
    }

    private void repeat(int least, int most, Runnable action) {
        for (int left = dice.between(least, most); left > 0; left--) {
            action.run();
        }
    }
}
