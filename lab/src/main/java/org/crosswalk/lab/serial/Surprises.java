package org.crosswalk.lab.serial;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.lab.editions.Editions;
import org.crosswalk.lab.sequential.Contrast;
import org.crosswalk.lab.sequential.FreshEngines;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sequential.SequentialRun;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.check.Scene;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;

/** Finds what changes of definition do that their user might not expect. */
record Surprises(Scene scene, Map<Tau, Editions.Kind> kindAt) implements FreshEngines.Redefinition {
    /** These should leave all tables as they are. */
    private static final Set<Editions.Kind> IDLE =
            Set.of(Editions.Kind.KEEP, Editions.Kind.RETIRE_KEEP, Editions.Kind.LAPTOP, Editions.Kind.RENAME);

    @Override
    public void apply(Bench bench, Network next) {
        Edition edition = requireNonNull(next.edition());
        Set<String> staying = Sets.intersection(
                edition.earlier().peers().keySet(), next.peers().keySet());
        Set<String> before = rows(bench, edition.earlier(), staying);
        PLAIN.apply(bench, next);
        Editions.Kind kind = kindAt.get(edition.stamp());
        if (IDLE.contains(kind)) {
            requireSame(kind + " changed tables", before, rows(bench, next, staying));
        }
    }

    /** Compares the rows with those that there would be if all changes had come before the first transaction. */
    void compareWithAlways(Log log, SequentialRun run) {
        Log early = new Log(Editions.fromTheStart(log.network()), log.cluster(), log.entries());
        SequentialRun always = new SequentialRun(early);
        always.catchUp(early);
        requireSame("not as if always", rows(always), rows(run));
    }

    private static void requireSame(String what, Set<String> expected, Set<String> actual) {
        Contrast.of(what, expected, actual).ifPresent(difference -> {
            throw new AssertionError(difference);
        });
    }

    private static Set<String> rows(Bench bench, Network network, Set<String> peers) {
        return peers.stream()
                .flatMap(peer -> named(Tables.readFrom(bench.engine(peer), network.peer(peer))))
                .collect(Collectors.toSet());
    }

    private Set<String> rows(SequentialRun run) {
        return scene.hosts().stream()
                .flatMap(host -> named(run.at(host.name()).now().shown()))
                .collect(Collectors.toSet());
    }

    private static Stream<String> named(Tables tables) {
        return Contrast.rows(tables).stream().map(row -> tables.peer().name() + "." + row);
    }
}
