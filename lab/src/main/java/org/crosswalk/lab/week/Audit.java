package org.crosswalk.lab.week;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;

/** Records what every peer shows during a run, and judges it afterwards, so that judging takes nothing from the load. */
final class Audit implements AutoCloseable {
    /** Each peer has all its tables read about this often. */
    private static final Duration READ_EVERY = Duration.ofSeconds(30);

    private static final Duration STREAMS_CATCH_UP = Duration.ofSeconds(3);
    private static final int READS_AT_ONCE = 16;

    private final List<Dossier> dossiers = new ArrayList<>();
    private final List<Transaction> sent = new ArrayList<>();
    private final Path record;
    private long startNanos;
    private final ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();

    /** The network must be at rest from now until the streams are open. */
    Audit(Site site, Consortium consortium, Peers peers) throws IOException, InterruptedException {
        record = site.record();
        Network network = NetworkReader.read(site.network());
        for (Campus campus : consortium.campuses()) {
            dossiers.add(new Dossier(campus, network.peer(campus.name()), peers));
        }
        forAll(Dossier::begin);
    }

    void start() {
        startNanos = System.nanoTime();
        for (Dossier dossier : dossiers) {
            Duration offset = READ_EVERY.multipliedBy(dossier.campus.index()).dividedBy(dossiers.size());
            var _ = readers.submit(() -> keepReading(dossier, offset));
        }
    }

    private static Void keepReading(Dossier dossier, Duration offset) throws InterruptedException {
        Thread.sleep(offset);
        while (true) {
            readOnceItAnswers(dossier);
            Thread.sleep(READ_EVERY);
        }
    }

    /** The first answer of a peer that has been away is the one most worth judging. */
    private static void readOnceItAnswers(Dossier dossier) throws InterruptedException {
        while (true) {
            try {
                dossier.read();
                return;
            } catch (IOException _) {
                Thread.sleep(Duration.ofSeconds(1));
            }
        }
    }

    void sent(Transaction transaction) {
        sent.add(transaction);
    }

    void step(Campus campus, byte[] json) {
        dossiers.get(campus.index()).step(json);
    }

    /** The campus's stream has had to start afresh, so only a read can tell where it now stands. */
    void gap(Campus campus) {
        Dossier dossier = dossiers.get(campus.index());
        dossier.gap();
        if (!readers.isShutdown()) {
            var _ = readers.submit(() -> {
                while (dossier.hasOpenGap()) {
                    readOnceItAnswers(dossier);
                }
                return null;
            });
        }
    }

    /** Returns those of the unnamed deliveries that a step should have named. */
    List<Tracker.Lost> judge(List<Tracker.Lost> unnamed, Report report) throws IOException, InterruptedException {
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
        RecordFolder folder = new RecordFolder(record, startNanos);
        folder.write(sent);
        forAll(folder::write);
        Writes writes = new Writes(sent);
        Queue<Breach> breaches = new ConcurrentLinkedQueue<>();
        Map<Campus, Hearing> hearings = new ConcurrentHashMap<>();
        forAll(dossier -> {
            Hearing hearing = new Hearing(dossier.campus, dossier.replay(breaches::add), writes, breaches::add);
            hearing.judge();
            hearings.put(dossier.campus, hearing);
        });
        folder.write(breaches);
        report.figure(
                "audited",
                "%s steps, %s reads and %s deliveries of several edits"
                        .formatted(
                                sum(dossiers, Dossier::steps),
                                sum(dossiers, Dossier::reads),
                                sum(hearings.values(), hearing -> hearing.withSeveralWrites)));
        report.figure(
                "streams that could not be resumed",
                dossiers.stream()
                        .filter(dossier -> dossier.gaps() > 0)
                        .map(dossier -> dossier.campus.name())
                        .toList()
                        .toString());
        for (Breach.Kind kind : Breach.Kind.values()) {
            report.faults(
                    kind.label,
                    breaches.stream()
                            .filter(breach -> breach.kind() == kind)
                            .map(Breach::evidence)
                            .toList());
        }
        List<Tracker.Lost> lost = unnamed.stream()
                .filter(delivery -> !Objects.requireNonNull(hearings.get(delivery.campus()))
                        .rightlyUnnamed
                        .contains(delivery.transaction()))
                .toList();
        report.figure("overwritten unseen, or in a gap", Report.count(unnamed.size() - lost.size()) + " deliveries");
        return lost;
    }

    private static <T> String sum(Collection<T> parts, ToLongFunction<T> count) {
        return Report.count(parts.stream().mapToLong(count).sum());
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
