package org.crosswalk.lab.week;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.network.Network;

/** Records what every peer shows during a run, and judges it afterwards, so that judging takes nothing from the load. */
final class Audit implements AutoCloseable {
    /** Each peer has all its tables read about this often. */
    private static final Duration READ_EVERY = Duration.ofSeconds(30);

    private static final Duration STREAMS_CATCH_UP = Duration.ofSeconds(3);
    private static final int READS_AT_ONCE = 16;

    private final List<Dossier> dossiers = new ArrayList<>();
    private final GradeEdits edits = new GradeEdits();
    private final ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();

    /** The network must be at rest from now until the streams are open. */
    Audit(Site site, Consortium consortium, Peers peers) throws IOException, InterruptedException {
        Network network = NetworkReader.read(site.network());
        for (Campus campus : consortium.campuses()) {
            dossiers.add(new Dossier(campus, network.peer(campus.name()), peers.at(campus.index())));
        }
        forAll(Dossier::begin);
    }

    void start() {
        for (Dossier dossier : dossiers) {
            Duration offset = READ_EVERY.multipliedBy(dossier.campus.index()).dividedBy(dossiers.size());
            var _ = readers.submit(() -> keepReading(dossier, offset));
        }
    }

    private static Void keepReading(Dossier dossier, Duration offset) throws InterruptedException {
        Thread.sleep(offset);
        while (true) {
            try {
                dossier.read();
                Thread.sleep(READ_EVERY);
            } catch (IOException _) {
                // The peer is away, and its first answer on returning is the one most worth judging.
                Thread.sleep(Duration.ofSeconds(1));
            }
        }
    }

    void sent(Transaction transaction) {
        edits.add(transaction);
    }

    void step(Campus campus, byte[] json) {
        dossiers.get(campus.index()).step(json);
    }

    void judge(Report report) throws IOException, InterruptedException {
        close();
        forAll(dossier -> {
            try {
                dossier.read();
            } catch (IOException problem) {
                report.fault(dossier.campus.name() + " gave no last read: " + problem.getMessage());
            }
        });
        Thread.sleep(STREAMS_CATCH_UP);
        report.heading("Auditing every step and read");
        LongAdder deliveries = new LongAdder();
        Queue<Breach> breaches = new ConcurrentLinkedQueue<>();
        forAll(dossier -> deliveries.add(edits.judge(dossier.campus, dossier.replay(breaches::add), breaches::add)));
        report.figure(
                "audited",
                "%s steps, %s reads and %s deliveries of several grades"
                        .formatted(
                                Report.count(dossiers.stream()
                                        .mapToLong(Dossier::steps)
                                        .sum()),
                                Report.count(dossiers.stream()
                                        .mapToLong(Dossier::reads)
                                        .sum()),
                                Report.count(deliveries.sum())));
        for (Breach.Kind kind : Breach.Kind.values()) {
            report.faults(
                    kind.label,
                    breaches.stream()
                            .filter(breach -> breach.kind() == kind)
                            .map(Breach::evidence)
                            .toList());
        }
    }

    private interface Task {
        void run(Dossier dossier) throws IOException;
    }

    private void forAll(Task task) throws IOException, InterruptedException {
        Parallel jobs = new Parallel();
        dossiers.forEach(dossier -> jobs.add(() -> task.run(dossier)));
        jobs.run(READS_AT_ONCE);
    }

    @Override
    public void close() {
        readers.shutdownNow();
    }
}
