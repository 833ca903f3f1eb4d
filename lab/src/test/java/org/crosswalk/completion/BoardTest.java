package org.crosswalk.completion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.crosswalk.exchange.Marks;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.simulation.LimitedWork;
import org.crosswalk.store.Batch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoardTest {
    private static final int NORTH = 1;
    private static final int SOUTH = 2;
    private static final int WEST = 3;
    private static final List<Part> PARTS = List.of(new Part(7, List.of(1), false, List.of()));
    private static final Limits CRAMPED = new Limits(1, 1, 10, 0);

    private MemoryStore store;
    private Batch batch;
    private Limits limits = Limits.USUAL;
    private Board board = blank();

    @Test
    void theNoticesOfAClaimMayComeTwiceAndInAnyOrder() {
        Random random = new Random(1);
        Stamp carrier = new Stamp(1, NORTH);
        for (int i = 0; i < 50; i++) {
            board = blank();
            List<Claim> notices = new ArrayList<>(List.of(
                    claim(carrier, 0, List.of()),
                    claim(carrier, 0, PARTS),
                    claim(carrier, 1, PARTS),
                    claim(carrier, 2, List.of())));
            Collections.shuffle(notices, random);
            notices.forEach(notice -> board.add(notice, null));
            restart();
            assertThat(board.openClaims(_ -> true))
                    .usingRecursiveFieldByFieldElementComparator()
                    .containsExactly(claim(carrier, 2, PARTS));
            assertThat(board.openClaims()).isOne();

            board.add(claim(carrier, Claim.CLOSED, List.of()), null);
            notices.forEach(notice -> board.add(notice, null));
            assertThat(board.openClaims(_ -> true)).isEmpty();
            assertThat(board.openClaims()).isZero();
        }
    }

    @Test
    void aRelianceCostsTheSameHoweverManyItsCarrierHas() {
        assertThat(LimitedWork.iterations(() -> hearTwiceOfReliances(4_000)))
                .isLessThan(6 * LimitedWork.iterations(() -> hearTwiceOfReliances(1_000)));
    }

    private void hearTwiceOfReliances(int count) {
        board = blank();
        Stamp carrier = new Stamp(1, NORTH);
        for (int i = 0; i < 2 * count; i++) {
            board.add(new Notice.After(carrier, new Stamp(1 + i % count, SOUTH), WEST, PARTS), null);
        }
        assertThat(board.of(carrier)).hasSize(count);
    }

    @Test
    void aClosingIsNotToldWithoutTheClaimThatTookItsPlace() {
        Stamp carrier = new Stamp(1, NORTH);
        Gossip gossip = new Gossip(board);
        board.listen((notice, _) -> gossip.noticed(notice, false));
        gossip.overhear(carrier);
        board.add(claim(carrier, 0, PARTS), null);
        gossip.dropOverheard();
        board.add(new Claim(carrier, WEST, NORTH, 9, 2, 0, PARTS), null);
        board.add(claim(carrier, Claim.CLOSED, List.of()), null);
        Frame frame = new Frame();
        gossip.addNews(frame);
        assertThat(frame.notices).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMarkAdvancesOverJustWhatIsCompleteWithAllThatItReliesOn(boolean isOnDisk) {
        Random random = new Random(1);
        for (int i = 0; i < 500; i++) {
            board = blank();
            List<Notice.After> reliances = new ArrayList<>();
            Set<Stamp> unfinished = new HashSet<>();
            for (int origin = NORTH; origin <= WEST; origin++) {
                board.seal(new Stamp(random.nextInt(5, 11), origin), null);
                unfinished.add(new Stamp(board.page(origin).sealed + 1, origin));
            }
            for (int k = 0; k < 5; k++) {
                reliances.add(new Notice.After(any(random), any(random), WEST, List.of()));
                board.add(reliances.getLast(), null);
            }
            Stamp stuck = any(random);
            board.add(claim(stuck, 0, PARTS), null);
            unfinished.add(stuck);
            // A mark covers all before it, so whatever follows an unfinished transaction is unfinished too.
            for (int k = 0; k < reliances.size(); k++) {
                reliances.stream()
                        .filter(each ->
                                each.on().clock() >= first(unfinished, each.on().origin()))
                        .forEach(each -> unfinished.add(each.carrier()));
            }

            if (isOnDisk) {
                restart();
            }
            board.stabilise(List.of(board.page(NORTH)));

            assertThat(board.stable(board.page(NORTH))).isEqualTo(first(unfinished, NORTH) - 1);
            assertThat(unfinished).noneMatch(board.marks::isStable);
            assertThat(reliances)
                    .allMatch(each -> !board.marks.isStable(each.carrier()) || board.marks.isStable(each.on()));
        }
    }

    @Test
    void aPeerThatIsBehindDoesNotReadItsBacklogAgainToFindItsMarks() {
        limits = CRAMPED;
        board = blank();
        // Each relies on a later one of the other origin, and the last is not sealed.
        for (int clock = 1; clock <= 500; clock++) {
            board.add(new Notice.After(new Stamp(clock, NORTH), new Stamp(clock, SOUTH), WEST, PARTS), null);
            board.add(new Notice.After(new Stamp(clock, SOUTH), new Stamp(clock + 1, NORTH), WEST, PARTS), null);
        }
        board.seal(new Stamp(500, NORTH), null);
        board.seal(new Stamp(500, SOUTH), null);
        restart();
        board.stabilise(List.of(board.page(NORTH)));

        long reads = store.reads();
        board.stabilise(List.of(board.page(NORTH)));
        assertThat(store.reads()).isEqualTo(reads);
        assertThat(board.stable(board.page(NORTH))).isZero();

        board.seal(new Stamp(501, NORTH), null);
        board.stabilise(List.of(board.page(NORTH)));
        assertThat(board.stable(board.page(NORTH))).isEqualTo(501);
        assertThat(board.stable(board.page(SOUTH))).isEqualTo(500);
    }

    @Test
    void whatIsStableLeavesTheDiskAndDoesNotComeBack() {
        for (int clock = 1; clock <= 2_000; clock++) {
            Stamp carrier = new Stamp(clock, NORTH);
            board.add(claim(carrier, 0, PARTS), null);
            board.mark(carrier, null);
            board.add(claim(carrier, 0, PARTS), null);
            board.save();
        }
        restart();

        List<byte[]> keys = new ArrayList<>();
        store.forEach((key, _) -> keys.add(key));
        assertThat(keys).hasSizeLessThan(600);
        assertThat(board.openClaims()).isZero();
    }

    @Test
    void theHeapHasABoundedShareOfALongOutage() {
        limits = CRAMPED;
        board = blank();
        Claim held = claim(new Stamp(1, NORTH), 0, PARTS);
        board.add(held, null);
        for (int clock = 2; clock <= 2_000; clock++) {
            Stamp carrier = new Stamp(clock, NORTH);
            board.add(claim(carrier, 0, PARTS), null);
            board.add(new Notice.After(carrier, held.carrier(), WEST, PARTS), null);
            board.add(claim(new Stamp(clock / 2 + 1, NORTH), Claim.CLOSED, List.of()), null);
            board.add(new Notice.After(new Stamp(clock / 2 + 1, NORTH), held.carrier(), WEST, PARTS), null);
            board.seal(carrier, null);
            board.save();
            // The second turn uses nothing.
            board.save();
            assertThat(board.heapBytes()).isLessThanOrEqualTo(CRAMPED.boardBytes());
        }
        assertThat(board.page(NORTH).notices.all()).hasSize(2 * 2_000 - 1);
        assertThat(board.openClaims(_ -> true)).hasSize(1_000).allMatch(claim -> claim.parts.equals(PARTS));

        board.add(held.at(Claim.CLOSED), null);
        assertThat(held.isOpen()).isFalse();
        board.stabilise(List.of(board.page(NORTH)));
        assertThat(board.stable(board.page(NORTH))).isEqualTo(1_001);
        restart();
        assertThat(board.page(NORTH).notices.all()).hasSize(2 * 999);
        assertThat(board.openClaims()).isEqualTo(999);
    }

    @Test
    void sealsMarksAndDecisionsOutliveARestartAtAnyTime() {
        Random random = new Random(1);
        for (int clock = 10; clock < 2_000; clock++) {
            // West is heard of only at first, so summaries alone keep its page.
            int origin = clock < 20 ? WEST : 1 + random.nextInt(2);
            board.seal(new Stamp(clock, origin), null);
            board.mark(new Stamp(clock - random.nextInt(9), origin), null);
            board.decide(board.page(origin), clock - random.nextInt(9));
            board.save();
            if (random.nextInt(100) == 0) {
                List<List<Long>> before = progress();
                restart();
                assertThat(progress()).isEqualTo(before);
            }
        }
    }

    private List<List<Long>> progress() {
        return board.pages().stream()
                .map(page -> List.of(page.sealed, board.stable(page), page.decided))
                .toList();
    }

    private static long first(Set<Stamp> stamps, int origin) {
        return stamps.stream()
                .filter(stamp -> stamp.origin() == origin)
                .mapToLong(Stamp::clock)
                .min()
                .orElseThrow();
    }

    private static Stamp any(Random random) {
        return new Stamp(random.nextInt(1, 11), random.nextInt(NORTH, WEST + 1));
    }

    private static Claim claim(Stamp carrier, int stage, List<Part> parts) {
        return new Claim(carrier, SOUTH, WEST, 1, 1, stage, parts);
    }

    private Board blank() {
        store = new MemoryStore();
        return open();
    }

    private void restart() {
        board.save();
        batch.commit();
        board = open();
    }

    private Board open() {
        batch = new Batch(store);
        return new Board(batch, new Marks(Set.of(NORTH, SOUTH, WEST)), limits);
    }
}
