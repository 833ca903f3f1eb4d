package org.crosswalk.model.plain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** {@code ArrayList} says what is right. */
class PlainListTest {
    private static final Comparator<Integer> ORDER = Comparator.nullsFirst(Comparator.reverseOrder());

    @SuppressWarnings("ModifyingCollectionWithItself")
    private static final List<BiFunction<List<Integer>, Integer, Object>> ACTIONS = List.of(
            (list, n) -> list.add(n),
            (list, _) -> list.add(null),
            (list, n) -> list.get(n),
            (list, n) -> list.set(n, 7),
            (list, n) -> list.remove((int) n),
            (list, n) -> list.remove(n),
            (list, _) -> list.removeFirst(),
            (list, _) -> list.removeLast(),
            (list, n) -> list.addAll(new PlainList<>(Collections.nCopies(n + 1, n))),
            (list, n) -> list.addAll(n, Collections.nCopies(list.size() % 3, n)),
            (list, n) -> list.size() < 20 && list.addAll(n, list),
            (list, n) -> list.size() < 20 && list.addAll(list),
            (list, n) -> list.removeIf(item -> list.indexOf(item) % 3 == n),
            (list, n) -> list.removeAll(Arrays.asList(n, null)),
            (list, n) -> list.retainAll(Arrays.asList(n, 1, 2, null)),
            (list, n) -> list.contains(n) + " " + list.lastIndexOf(n) + list.hashCode() + list.reversed(),
            (list, n) -> Arrays.asList(list.toArray(new Integer[n + 1])),
            (list, _) -> new PlainList<>(list).equals(list) && list.equals(new ArrayList<>(list)),
            (list, n) -> list.equals(new PlainList<>(Arrays.asList(n))),
            (list, _) -> list.stream().toList(),
            (list, n) -> done(() -> list.add(n, 5)),
            (list, n) -> done(() -> list.subList(n, n + 2).clear()),
            (list, n) -> done(() -> list.subList(0, n + 1).sort(ORDER)),
            (list, _) -> done(() -> list.sort(ORDER)),
            (list, _) -> done(list::clear),
            (list, n) -> done(() -> list.replaceAll(item -> item == null ? n : item)),
            (list, n) -> done(() -> list.forEach(item -> list.remove(n))),
            (list, n) -> done(() -> {
                for (Iterator<Integer> each = list.iterator(); each.hasNext(); ) {
                    if (n.equals(each.next())) {
                        each.remove();
                    }
                }
            }),
            (list, n) -> done(() -> {
                Iterator<Integer> each = list.iterator();
                list.add(n);
                each.next();
            }));

    @Test
    void itDoesWhatAnArrayListDoes() {
        Random random = new Random(1);
        for (int run = 0; run < 2_000; run++) {
            List<Integer> plain = new PlainList<>(random.nextInt(9));
            List<Integer> model = new ArrayList<>();
            for (int step = 0; step < 30; step++) {
                int action = random.nextInt(ACTIONS.size());
                int number = random.nextInt(-1, 6);
                assertThat(outcome(action, plain, number))
                        .as("action %d", action)
                        .isEqualTo(outcome(action, model, number));
                assertThat(plain.toArray()).as("action %d", action).isEqualTo(model.toArray());
            }
        }
    }

    @Test
    void nothingChangesAnUnmodifiableOne() {
        for (int size = 0; size < 4; size++) {
            Object[] items = Arrays.copyOf(new Object[] {2, 1, 3}, size);
            @SuppressWarnings("unchecked")
            List<Integer> fixed = (List<Integer>) ListCalls.of(items);
            for (int action = 0; action < ACTIONS.size(); action++) {
                for (int number = -1; number < 4; number++) {
                    var _ = outcome(action, fixed, number);
                    assertThat(fixed.toArray()).as("action %d", action).isEqualTo(items);
                }
            }
        }
    }

    private static Object done(Runnable action) {
        action.run();
        return "done";
    }

    private static String outcome(int action, List<Integer> list, int number) {
        try {
            return String.valueOf(ACTIONS.get(action).apply(list, number));
        } catch (RuntimeException e) {
            return e.getClass().getName();
        }
    }
}
