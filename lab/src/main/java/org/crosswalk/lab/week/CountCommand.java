package org.crosswalk.lab.week;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.Callable;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.http.Bodies;
import org.crosswalk.lab.third.Bench;
import org.crosswalk.network.Network;
import org.crosswalk.protocol.Outcome;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Grading week in one JVM, without a host. It judges nothing. */
@Command(name = "count", description = "Counts reads, writes, bytes and claims for each derived row of grading week.")
public final class CountCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true) Path folder;
    @Option(names = "--peers") int peers = 24;
    @Option(names = "--rows") int rows = 150_000;
    @Option(names = "--rate") int rate = 800;
    @Option(names = "--seconds") int seconds = 60;
    private Network network;
    private Bench bench;
    private long entered;
    private long sent;

    @Override
    public Integer call() throws Exception {
        Registers registers = Intake.generate(new Plan(peers, rows, 1, List.of("127.0.0.1"), 20_000), Habits.STANDARD);
        NetworkFolder.write(registers.plan, registers.consortium, folder);
        bench = new Bench(network = NetworkReader.read(folder), new byte[32]);
        registers.consortium.campuses().forEach(campus -> commit(campus, Loader.courses(new Rows(registers, campus)), null));
        bench.settle();
        for (Campus campus : registers.consortium.campuses()) {
            Rows of = new Rows(registers, campus);
            Lists.partition(registers.own(campus), 50).forEach(some -> commit(campus, some.stream().flatMap(s -> Loader.edits(of, s).stream()).toList(), null));
        }
        bench.settle();
        System.out.println("stored bytes for each of " + bench.changes + " visible rows: " + bench.storedBySpace(bench.changes));
        report("loading");
        SplittableRandom random = new SplittableRandom(1);
        Traffic traffic = new Traffic(registers, 2000, random);
        Schedule schedule = new Schedule(Habits.STANDARD, rate, random);
        long startMs = bench.nowMs();
        for (int second = 0; second < seconds; second++) {
            for (Schedule.Slot slot : schedule.second(second)) {
                while (bench.nowMs() < startMs + slot.dueNanos() / 1_000_000) {
                    bench.tick();
                }
                traffic.write(slot).forEach(transaction -> commit(transaction.origin, transaction.edits, transaction));
            }
        }
        bench.settle();
        report("running");
        return 0;
    }

    private void report(String what) {
        long derived = bench.changes - entered;
        System.out.println(what + ", puts " + bench.putsBySpace(derived) + "\n  for each of " + derived + " derived rows: " + bench.report(derived));
        entered = 0;
    }

    private void commit(Campus campus, List<Edit> edits, Transaction transaction) {
        entered += edits.size();
        bench.submit(campus.name(), "t" + sent++, Bodies.edits(Commits.body("any", edits), network.peer(campus.name())), outcome -> {
            Outcome.Committed done = (Outcome.Committed) outcome;
            if (transaction != null) {
                transaction.onAnswer.accept(transaction.answer = new Transaction.Answer(done.transaction(), done.stamp()));
            }
        });
    }
}
