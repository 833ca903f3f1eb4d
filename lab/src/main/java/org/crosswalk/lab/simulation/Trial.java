package org.crosswalk.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.lab.simulation.check.Checker;
import org.crosswalk.lab.simulation.check.Insides;
import org.crosswalk.lab.simulation.check.Scene;
import org.crosswalk.lab.simulation.script.Action;
import org.crosswalk.lab.simulation.script.Aim;
import org.crosswalk.lab.simulation.script.AimedEdits;
import org.crosswalk.lab.simulation.script.Case;
import org.crosswalk.lab.simulation.script.Change;
import org.crosswalk.lab.simulation.script.Dice;
import org.crosswalk.lab.simulation.script.Mark;
import org.crosswalk.lab.simulation.script.Menu;
import org.crosswalk.lab.simulation.script.RandomEdits;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Network;

/** Plays one case under all checkers. */
final class Trial {
    private static final long ANSWER_WITHIN_MS = 120_000;

    private final Case plan;
    private final Cluster cluster;
    private final List<Checker> checkers = new ArrayList<>();
    private final Scene scene;
    private final Clients clients;
    private final Saboteur saboteur;
    private final List<Action> played = new ArrayList<>();

    private Trial(Case plan, Network network) {
        this.plan = plan;
        cluster =
                new Cluster(network, plan.seed(), Timing.drawn(new SplittableRandom(~plan.seed())), new Jury(checkers));
        scene = new Scene(network, cluster);
        Insides insides = new Insides(scene);
        checkers.addAll(Checker.all(scene, insides));
        clients = new Clients(network, cluster, scene.attempts(), checkers);
        saboteur = new Saboteur(network, cluster, scene.attempts(), insides);
    }

    static Verdict play(long seed, Menu menu) {
        return play(Case.drawn(seed, menu));
    }

    static Verdict play(Case plan) {
        return play(plan, plan.blueprint().read(), WorkLimit.USUAL);
    }

    static Verdict play(Case plan, Network network, WorkLimit limit) {
        Trial trial = new Trial(plan, network);
        return limit.run(trial::play);
    }

    private Verdict play() {
        Throwable failure = null;
        try {
            cluster.startAll();
            settle();
            plan.script().forEach(this::act);
            if (played.isEmpty() || !(played.getLast() instanceof Action.Settle)) {
                settle();
            }
        } catch (WorkLimit.Exceeded e) {
            return new Verdict(plan.with(played), List.of(), e, Map.of());
        } catch (AssertionError | RuntimeException | StackOverflowError e) {
            failure = e;
        }
        long committed = scene.attempts().stream()
                .filter(attempt -> attempt.transaction().isPresent())
                .count();
        count("transactions committed", committed);
        count("transactions refused", scene.attempts().size() - committed);
        return new Verdict(plan.with(played), scene.attempts(), failure, scene.tally());
    }

    private void act(Action action) {
        if (!(action instanceof Action.Draw)) {
            played.add(action);
        }
        switch (action) {
            case Action.Draw(String peer, Aim aim, long seed, Mark mark) ->
                act(new Action.Commit(peer, draw(peer, aim, new Dice(seed, plan.features())), mark));
            case Action.Commit commit -> clients.send(commit, !saboteur.hasLostItsDisk(commit.peer()));
            case Action.Undo undo -> clients.undo(undo);
            case Action.Fault fault -> {
                count("faults", 1);
                checkers.forEach(Checker::disturbed);
                saboteur.begin(fault);
            }
            case Action.Skew(String peer, long aheadMs) -> cluster.host(peer).skewClock(aheadMs);
            case Action.Wait(long durationMs) -> cluster.runFor(durationMs);
            case Action.Settle _ -> settle();
        }
    }

    private List<Change> draw(String peer, Aim aim, Dice dice) {
        Tables shown = cluster.host(peer).tables();
        List<Change> past = scene.attempts().stream()
                .flatMap(attempt -> attempt.changes().stream())
                .toList();
        List<Change> aimed = AimedEdits.drawn(aim, dice, scene.network(), shown, past);
        if (aimed.isEmpty()) {
            return RandomEdits.drawn(dice, scene.network(), shown);
        }
        count("transactions drawn to " + aim, 1);
        return aimed;
    }

    private void settle() {
        saboteur.waitUntilAllHaveEnded();
        if (!cluster.runUntil(clients::areAnswered, ANSWER_WITHIN_MS)) {
            throw new AssertionError("a transaction is still unanswered, long after the last fault");
        }
        long workMs = cluster.runUntilQuiet();
        WorkLimit.USUAL.runAside(() -> checkers.forEach(checker -> checker.settled(workMs)));
        saboteur.settled();

        List<Status> statuses =
                cluster.hosts().stream().map(host -> host.engine().status()).toList();
        count("quiet phases", 1);
        count("quiet phases with holds", statuses.stream().anyMatch(status -> status.held() > 0) ? 1 : 0);
        count(
                "quiet phases with placeholders",
                statuses.stream().anyMatch(status -> status.placeholders() > 0) ? 1 : 0);
    }

    private void count(String what, long more) {
        scene.count(what, more);
    }
}
