package org.crosswalk.lab.week;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** The laptop makes a backlog behind a partition, while other campuses correct some of the same grades, and returns under load. */
final class LaptopReturn implements Trouble {
    private static final long AWAY_SECONDS = Duration.ofDays(3).toSeconds();
    private static final int EDITS_UNANSWERED = 2000;

    private final Stage stage;
    private final int edits;
    private final int transactionSize;
    private final Campus laptop;
    private final Lane backlog = new Lane();
    private final Partition partition;
    private int conflicts;
    private long returnNanos;

    LaptopReturn(Stage stage, int edits, int transactionSize) throws IOException, InterruptedException {
        this.stage = stage;
        this.edits = edits;
        this.transactionSize = transactionSize;
        laptop = stage.registers().consortium.laptop();
        partition = new Partition(stage, laptop, stage.registers().consortium.campus(Consortium.LARGEST));
    }

    @Override
    public void prepare() throws IOException {
        partition.setCut(true);
        stage.closed().set(laptop.index());
        List<List<Transaction>> rivals = rivals();
        conflicts = rivals.size();
        send(rivals.stream().map(List::getFirst).toList());

        Mix mix = new Mix(stage.registers().habits);
        AtomicLong made = new AtomicLong();
        try (var _ = stage.report().progress(() -> Report.count(made.get()) + " edits made on the laptop")) {
            while (mix.total() < edits) {
                List<Transaction> batch = new ArrayList<>();
                while (mix.total() < Math.min(edits, made.get() + EDITS_UNANSWERED)) {
                    batch.add(write(stage.registers(), mix, edits, transactionSize, stage.random()));
                }
                send(batch);
                made.set(mix.total());
            }
        }
        send(rivals.stream().map(List::getLast).toList());
    }

    /** The next transaction of a backlog of so many edits, of which the mix has counted the earlier ones. */
    static Transaction write(Registers registers, Mix mix, int edits, int transactionSize, RandomGenerator random)
            throws IOException {
        int second = (int) (AWAY_SECONDS * mix.total() / edits - AWAY_SECONDS - 60);
        int size = (int) Math.min(transactionSize, edits - mix.total());
        Transaction transaction = new Clerk(registers, registers.consortium.laptop(), second, random).write(size, mix);
        if (transaction.size() == 0) {
            throw new IOException("the laptop has too few students for this backlog");
        }
        return transaction;
    }

    /** Half of the laptop's grades are left for the backlog and the live edits to share. */
    private List<List<Transaction>> rivals() {
        long grades = stage.registers().own(laptop).stream()
                .mapToLong(student -> student.grades.size())
                .sum();
        long wanted = Math.min((long) (edits * stage.registers().habits.conflicts()), grades / 2);
        Corrections corrections = new Corrections(stage.registers(), stage.random());
        List<List<Transaction>> pairs = new ArrayList<>();
        for (long attempt = 0; attempt < Clerk.TRIES * wanted && pairs.size() < wanted; attempt++) {
            List<Transaction> pair = corrections.conflict(laptop, stage.closed());
            if (!pair.isEmpty()) {
                pairs.add(pair);
            }
        }
        return pairs;
    }

    private void send(List<Transaction> transactions) {
        transactions.stream()
                .map(transaction -> stage.sender().send(transaction, System.nanoTime(), backlog))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** The partition ends as the load starts. Nobody tells the laptop, and the time until it finds out counts. */
    @Override
    public void at(int second) {
        if (second == 0) {
            returnNanos = System.nanoTime();
            partition.setCut(false);
        }
    }

    @Override
    public boolean busy() {
        return backlog.underWay.get() > 0;
    }

    @Override
    public void finish(Tracker.Verdict verdict, Lane live) throws IOException, InterruptedException {
        String absorbed = busy()
                ? "not absorbed"
                : "absorbed in " + Report.decimal((backlog.lastEndNanos - returnNanos) / 1e9) + " s";
        stage.report()
                .figure(
                        "the laptop's backlog",
                        "%s edits, %s to a transaction, and %s in conflict: %s"
                                .formatted(
                                        Report.count(edits),
                                        Report.count(transactionSize),
                                        Report.count(conflicts),
                                        absorbed));
        stage.report().figure("live edits through its campus", live.shownOnLaptopRoute.summary());
        partition.remove();
    }
}
