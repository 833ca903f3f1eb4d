package org.crosswalk.lab.week;

import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Turns the schedule's slots into transactions, and counts what it made. It never looks at a peer or a clock. */
final class Traffic {
    private static final int ONE_ON_A_LAPTOP_IN = 8;

    /** The campuses at which no clerk works just now. */
    final BitSet closed = new BitSet();

    /** The campuses that hear nothing during the whole run. */
    final BitSet down = new BitSet();

    final Mix mix;
    final Renumberings renumberings;
    final FanOuts fanOuts;
    final long[] editsAt;
    final IntSummaryStatistics sheets = new IntSummaryStatistics();
    long transactions;
    long singles;
    long conflicts;
    long holds;

    private final Registers registers;
    private final RandomGenerator random;
    private final Zipf origins;
    private final Corrections corrections;
    private final RealIds realIds;

    Traffic(Registers registers, int fanOutRows, RandomGenerator random) {
        this.registers = registers;
        this.random = random;
        mix = new Mix(registers.habits);
        origins = new Zipf(registers.consortium.homes(), Consortium.SKEW);
        corrections = new Corrections(registers, random);
        realIds = new RealIds(registers, random);
        renumberings = new Renumberings(registers, random);
        fanOuts = new FanOuts(registers, fanOutRows);
        editsAt = new long[registers.consortium.size()];
    }

    List<Transaction> write(Schedule.Slot slot) {
        List<Transaction> written = switch (slot.job()) {
            case SINGLE, SHEET -> somewhere(campus -> everyday(campus, slot));
            case CONFLICT -> counted(somewhere(campus -> corrections.conflict(campus, closed)));
            case HOLD -> counted(somewhere(corrections::hold));
            case LIFT -> counted(corrections.lift());
            case CATALOGUE -> counted(List.of(reviseCatalogue(slot.second())));
            case FAN_OUT -> counted(fanOuts.next(closed));
            case REAL_IDS -> counted(somewhere(campus -> realIds.give(campus, slot.second())));
            case WITHDRAWAL -> counted(realIds.withdraw(slot.second(), closed));
            case NEW_NUMBER -> counted(somewhere(campus -> renumberings.give(campus, down, closed)));
        };
        conflicts += slot.job() == Schedule.Job.CONFLICT && !written.isEmpty() ? 1 : 0;
        for (Transaction transaction : written) {
            editsAt[transaction.origin.index()] += transaction.size();
            holds += transaction.heldAt.isEmpty() ? 0 : 1;
            transactions++;
            if (transaction.size() == 1) {
                singles++;
            } else if (slot.job() == Schedule.Job.SHEET) {
                sheets.accept(transaction.size());
            }
        }
        return written;
    }

    private List<Transaction> everyday(Campus campus, Schedule.Slot slot) {
        Transaction transaction = new Clerk(registers, campus, slot.second(), random).write(slot.size(), mix);
        return transaction.size() == 0 ? List.of() : List.of(transaction);
    }

    private List<Transaction> somewhere(Function<Campus, List<Transaction>> job) {
        for (int attempt = 0; attempt < 10 * Clerk.TRIES; attempt++) {
            int campus = origins.draw(random);
            if (registers.plan.surrogate() && random.nextInt(ONE_ON_A_LAPTOP_IN) == 0) {
                campus = registers.consortium.laptopOf(campus);
            }
            List<Transaction> written = closed.get(campus) ? List.of() : job.apply(registers.consortium.campus(campus));
            if (!written.isEmpty()) {
                return written;
            }
        }
        return List.of();
    }

    private List<Transaction> counted(List<Transaction> ofOneKind) {
        ofOneKind.forEach(
                transaction -> mix.count(transaction.effects.getFirst().kind(), transaction.size()));
        return ofOneKind;
    }

    private Transaction reviseCatalogue(int second) {
        int index = second % Registers.PROGRAMMES;
        registers.programmeEditions[index]++;
        Transaction transaction = new Transaction(registers.consortium.campus(Consortium.LARGEST));
        Map<String, Object> row = new Rows(registers, transaction.origin).programme(index);
        transaction.programmes.add(index);
        Edit edit = new Edit("upsert", Schema.CATALOGUE, row, null, null);
        transaction.add(Kind.CATALOGUE, edit, registers.consortium.everyone());
        return transaction;
    }
}
