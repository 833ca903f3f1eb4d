package org.crosswalk.completion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.store.Batch;
import org.junit.jupiter.api.Test;

class OutboxTest {
    private static final int NORTH = 1;
    private static final int SOUTH = 2;
    private static final int BYTES = 10;
    private static final int WINDOW = 3;

    private final MemoryStore store = new MemoryStore();
    private Batch batch = new Batch(store);
    private Debts debts = new Debts();
    private Outbox outbox = new Outbox(batch, 9, WINDOW * BYTES, debts, false);
    private long lastNumber;
    private long taken;

    @Test
    void aBacklogDelaysNoOtherOriginAndKeepsItsOrder() {
        for (int i = 0; i < 4; i++) {
            add(NORTH);
        }
        add(SOUTH);
        add(SOUTH);

        assertThat(drain()).containsExactly(1L, 5L, 2L, 6L, 3L, 4L);
    }

    @Test
    void noMoreIsSentThanTheWindowHolds() {
        for (int i = 0; i < 5; i++) {
            add(NORTH);
        }

        assertThat(send()).containsExactly(1L, 2L, 3L);
        assertThat(send()).isEmpty();
        outbox.taken(1);
        assertThat(send()).containsExactly(4L);
    }

    @Test
    void whatQueuesBehindAClaimedBacklogIsClaimedAtOnce() {
        add(NORTH);
        assertThat(claim(true)).containsExactly(1L);
        add(NORTH);
        add(SOUTH);

        assertThat(claim(false)).containsExactly(2L);
    }

    /** A message that counted as claimed with no claim published would let its transaction show in parts. */
    @Test
    void eachMessageIsOwedUntilItIsClaimedAndSentUntilItIsAcknowledgedWhateverRestartsComeBetween() {
        SplittableRandom random = new SplittableRandom(1);
        List<Message> all = new ArrayList<>();
        NavigableMap<Long, Message> unacknowledged = new TreeMap<>();
        TreeSet<Long> owed = new TreeSet<>();
        TreeSet<Long> sent = new TreeSet<>();
        for (int step = 0; step < 2_000; step++) {
            switch (random.nextInt(12)) {
                case 0, 1, 2 -> {
                    all.add(add(random.nextInt(3)));
                    unacknowledged.put(lastNumber, all.getLast());
                    owed.add(lastNumber);
                }
                case 3 ->
                    claim(random.nextBoolean())
                            .forEach(number -> assertThat(owed.remove(number)).isTrue());
                case 4 -> {
                    restart();
                    sent.clear();
                }
                case 5, 6 -> {
                    Map<Integer, Long> last = new HashMap<>();
                    for (long number : drain()) {
                        int origin = unacknowledged.get(number).carrier().origin();
                        assertThat(number).isGreaterThan(last.getOrDefault(origin, 0L));
                        assertThat(sent.add(number)).isTrue();
                        last.put(origin, number);
                    }
                    assertThat(sent).containsAll(unacknowledged.keySet());
                }
                default -> {
                    Long number = sent.ceiling(random.nextLong(lastNumber + 1));
                    if (number != null) {
                        List<Long> handed = new ArrayList<>();
                        int origin = all.get((int) (number - 1)).carrier().origin();
                        outbox.acknowledge(origin, number, message -> handed.add(message.number()));
                        assertThat(handed)
                                .isEqualTo(unacknowledged.remove(number) == null ? List.of() : List.of(number));
                        owed.remove(number);
                    }
                }
            }
            assertThat(outbox.size()).isEqualTo(unacknowledged.size());
            assertThat(all.stream().filter(each -> debts.isOpen(each.wave())).map(Message::number))
                    .containsExactlyElementsOf(owed);
        }
    }

    private Message add(int origin) {
        Stamp transaction = new Stamp(1_000 * ++lastNumber, origin);
        Stamp carrier = lastNumber % 4 == 0 ? transaction.nextRepair() : transaction;
        Message message = new Message(carrier, lastNumber, 1, 0, List.of(), false, new byte[BYTES]);
        outbox.add(message, 1);
        return message;
    }

    private List<Long> claim(boolean all) {
        List<Long> claimed = new ArrayList<>();
        outbox.claim(all, message -> claimed.add(message.number()));
        return claimed;
    }

    private List<Long> send() {
        List<Long> sent = new ArrayList<>();
        outbox.send(1, message -> sent.add(message.number()));
        return sent;
    }

    private List<Long> drain() {
        List<Long> sent = new ArrayList<>();
        while (outbox.hasUnsent()) {
            List<Long> more = send();
            sent.addAll(more);
            taken += more.size();
            outbox.taken(taken);
        }
        return sent;
    }

    private void restart() {
        batch.commit();
        batch = new Batch(store);
        debts = new Debts();
        outbox = new Outbox(batch, 9, WINDOW * BYTES, debts, false);
        outbox.rewind();
        taken = 0;
    }
}
