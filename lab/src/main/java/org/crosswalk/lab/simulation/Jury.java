package org.crosswalk.lab.simulation;

import java.util.List;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.check.Checker;
import org.crosswalk.model.api.Step;

/** Passes what a cluster does to every checker. */
record Jury(List<Checker> checkers) implements Observer {
    @Override
    public void turned(String peer, Engine engine, List<Step> steps) {
        checkers.forEach(checker -> checker.turned(peer, engine, steps));
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        checkers.forEach(checker -> checker.stepped(peer, step, tables));
    }

    @Override
    public void startedOver(String peer, Tables tables) {
        checkers.forEach(checker -> checker.startedOver(peer, tables));
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        checkers.forEach(checker -> checker.sent(from, to, frame));
    }
}
