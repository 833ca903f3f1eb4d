package org.crosswalk.lab.serial;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.crosswalk.core.storage.Format;
import org.crosswalk.core.store.Batch;
import org.crosswalk.lab.sequential.Contrast;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.simulation.check.Scene;

/** What an operator may do to one peer of a quiet network. None may change an answer of any peer. */
enum Ordeal {
    RESTART,

    /** It recovers from an empty disk. */
    LOST_DISK,

    /** Its rows are derived again, as those of an earlier format are. */
    UPGRADE;

    private static final ImmutableMap<String, Function<Host, Set<String>>> QUESTIONS = ImmutableMap.of(
            "tables", Answers::tables, "status", Answers::status, "history", Answers::history, "why", Answers::why);

    void requireSameAnswers(Scene scene, Host struck) {
        Map<String, Set<String>> before = answers(scene);
        strike(struck);
        struck.start();
        scene.cluster().runFor(RandomFaults.LONGEST_MS);
        scene.cluster().runUntilQuiet();
        scene.count("ordeals", 1);
        answers(scene)
                .forEach((question, now) -> Contrast.of(
                                this + " of " + struck.name() + " changed " + question,
                                requireNonNull(before.get(question)),
                                now)
                        .ifPresent(difference -> {
                            throw new AssertionError(difference);
                        }));
    }

    private void strike(Host host) {
        host.kill();
        switch (this) {
            case RESTART -> {}
            case LOST_DISK -> host.wipe();
            case UPGRADE -> {
                Batch batch = new Batch(host.disk());
                batch.setCounter(Format.MEANING_OF_STORE, Format.LAST_CHANGE_OF_MEANING - 1);
                batch.commit();
            }
        }
    }

    private static Map<String, Set<String>> answers(Scene scene) {
        Map<String, Set<String>> answers = new LinkedHashMap<>();
        QUESTIONS.forEach((name, question) ->
                scene.hosts().forEach(host -> answers.put(name + " at " + host.name(), question.apply(host))));
        return answers;
    }
}
