package org.crosswalk.lab.simulation.script;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A network and a script. Its seed also gives every delay of the run, and the network's key. */
public record Case(long seed, Set<Feature> features, Blueprint blueprint, List<Action> script) {
    private static final long YEAR_MS = 365L * 24 * 3_600_000;
    private static final long ABSENCE_MS = 120_000;
    private static final int LONG_STRETCHES = 30;

    public static Case drawn(long seed, Menu menu) {
        Dice dice = Dice.swarm(seed, menu);
        Blueprint blueprint = Blueprint.drawn(dice);
        List<Action> script = new ArrayList<>();
        Staging staging = new Staging(dice, blueprint);
        if (dice.has(Feature.CAMPUSES)) {
            drawOpening(dice, blueprint, script);
        }
        for (int left = dice.has(Feature.HOT_ROWS) ? dice.between(40, 70) : dice.between(2, 14); left > 0; ) {
            int transactions = Math.min(left, dice.has(Feature.CONCURRENCY) ? dice.between(1, 6) : 1);
            if (dice.has(Feature.HOT_ROWS) && dice.uses(Feature.OFFLINE, 25)) {
                // What the absent peer enters meanwhile arrives behind a long history.
                script.add(new Action.Fault(Harm.OFFLINE, dice.oneOf(blueprint.peers()), "", ABSENCE_MS));
                transactions = Math.min(left, dice.between(15, 35));
            }
            drawEpisode(dice, blueprint.peers(), transactions, script);
            left -= transactions;
            staging.drawSome(script);
        }
        staging.drawEach(script);
        return new Case(seed, dice.features(), blueprint, script);
    }

    /** The same network and script under other delays. Edits that name a placeholder then miss it. */
    public Case with(long otherSeed) {
        return new Case(otherSeed, features, blueprint, script);
    }

    public Case with(List<Action> other) {
        return new Case(seed, features, blueprint, other);
    }

    /** Cases that lack a stretch of the script, a part of the definition, or one edit. Not all of them make sense. */
    public List<Case> smaller() {
        List<Case> all = new ArrayList<>();
        for (Class<?> kind : List.of(Action.Fault.class, Action.Skew.class, Action.Wait.class)) {
            all.add(with(
                    script.stream().filter(action -> !kind.isInstance(action)).toList()));
        }
        all.add(with(script.stream().map(Case::unmarked).toList()));
        all.removeIf(this::equals);
        Lists.withoutStretches(script).map(this::with).limit(LONG_STRETCHES).forEach(all::add);
        blueprint.smaller().forEach(less -> all.add(new Case(seed, features, less, script)));
        Lists.smaller(script, Case::smaller).map(this::with).forEach(all::add);
        return all;
    }

    @Override
    public String toString() {
        return blueprint + script.stream().map(action -> "> " + action + "\n").collect(Collectors.joining());
    }

    /** Campuses first enter their grade scales, and the one that most routes start from its students. */
    private static void drawOpening(Dice dice, Blueprint blueprint, List<Action> script) {
        List<String> peers = new ArrayList<>();
        blueprint.read().peers().values().stream()
                .filter(peer -> peer.tables().containsKey("scale") && dice.chance(85))
                .forEach(peer -> peers.add(peer.name()));
        peers.add(blueprint.peers().getFirst());
        for (String peer : peers) {
            script.add(new Action.Draw(peer, Aim.ANYTHING, dice.seed(), null));
            script.add(new Action.Settle());
        }
    }

    private static void drawEpisode(Dice dice, List<String> peers, int transactions, List<Action> script) {
        List<Harm> harms = Harm.allowedBy(dice);
        int faultPercent = harms.isEmpty() ? 0 : dice.among(0, 30, 60);
        String busiest = dice.uses(Feature.CAMPUSES, 60) ? peers.getFirst() : dice.oneOf(peers);
        for (int i = 0; i <= transactions; i++) {
            while (dice.chance(faultPercent)) {
                script.add(new Action.Fault(
                        dice.oneOf(harms), dice.oneOf(peers), dice.oneOf(peers), 1L << dice.between(3, 16)));
                script.add(Action.Wait.drawn(dice));
            }
            if (dice.uses(Feature.WRONG_CLOCKS, 15)) {
                script.add(new Action.Skew(dice.oneOf(peers), dice.among(YEAR_MS, -YEAR_MS, 20_000L, -20_000L, 0L)));
            }
            if (i < transactions) {
                Mark mark = dice.uses(Feature.MARKS, 85) ? Mark.drawn(dice, script.size()) : null;
                String peer = dice.chance(40) ? busiest : dice.oneOf(peers);
                script.add(new Action.Draw(peer, Aim.ANYTHING, dice.seed(), mark));
                script.add(Action.Wait.drawn(dice));
                while (dice.uses(Feature.UNDOS, 35)) {
                    script.add(new Action.Undo(
                            dice.chance(70) ? peer : dice.oneOf(peers), dice.among(0, 0, 1, 2, 9), dice.chance(60)));
                    script.add(Action.Wait.drawn(dice));
                }
            }
        }
        script.add(new Action.Settle());
    }

    private static Action unmarked(Action action) {
        return action instanceof Action.Commit commit
                ? new Action.Commit(commit.peer(), commit.changes(), null)
                : action;
    }

    private static Stream<Action> smaller(Action action) {
        if (!(action instanceof Action.Commit(String peer, List<Change> changes, Mark mark))) {
            return Stream.empty();
        }
        return Stream.concat(
                Stream.of(unmarked(action)).filter(_ -> mark != null),
                Lists.smaller(changes, Change::smaller).map(fewer -> new Action.Commit(peer, fewer, mark)));
    }
}
