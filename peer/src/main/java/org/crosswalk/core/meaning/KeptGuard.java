package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The claims by which a peer keeps a guard, such as an enrolment or a value that a filter tests, until it hears of its end. */
public final class KeptGuard {
    private KeptGuard() {}

    /** It outlasts the guard's delete. An accepted one ends own supports, and one at the origin ends the copies that do not linger. */
    public static Claim of(Rel rel, Claim support) {
        return new Claim(
                support.birth(),
                support.support(),
                support.homes(),
                support.latest(),
                Math.max(1, support.depth()),
                support.flags() | Claim.LINGERS | (rel.isGuardOnACycle ? 0 : Claim.KEPT_COPY),
                support.member(),
                support.cells());
    }

    /** Whether a kept copy's origin has entered another row under its key since. The copy has missed its own delete, and must not become one with that. */
    static boolean isReplacedBy(Claim kept, Claim start) {
        return kept.is(Claim.KEPT_COPY)
                && start.root().origin() == kept.root().origin()
                && start.root().isAfter(kept.root())
                && !(start.is(Claim.MOVED) && start.birth().equals(kept.birth()));
    }

    /** Whether an event ends the copy of a row that lives on at home, and that this peer may have passed on since. */
    public static boolean leaves(Plan plan, Rel rel, int kind, Claim body) {
        return kind == State.END
                && body.exists()
                && body.birth().isNone()
                && !body.is(Claim.MOVED)
                && plan.circles(rel);
    }

    /** Whether a row has left its key only because its parents have new numbers. The tables are those after that transaction. */
    public static boolean hasFollowed(Tables after, Rel rel, List<Value> key, Claim last) {
        return after.liveKeysOf(rel, key, last.birth())
                .map(other -> requireNonNull(after.row(rel, other)))
                .anyMatch(heir -> IntStream.range(0, key.size()).allMatch(place -> {
                    Cell was = last.support().asKey(key, place);
                    Cell now = heir.winner(rel.key[place]);
                    return was.namesItsParent()
                            ? was.parent().equals(now.parent())
                            : was.value().equals(now.value());
                }));
    }

    /** Whether an event may change a value that lets rows through. The end of a patch does not say what it had given. */
    public static boolean isTested(Rel rel, int kind, Claim body) {
        return !rel.testedOnACycle.isEmpty()
                && switch (kind) {
                    case State.END -> !body.exists();
                    case State.ERASE -> body.cells().length > 0 && rel.testedOnACycle.get(body.cells().length - 1);
                    default -> rel.testedOnACycle.stream().anyMatch(column -> body.cell(column) != null);
                };
    }

    /** The patch with which a row's tested cells are as they were. Null if no winner differs. */
    public static @Nullable Claim values(Rel rel, List<Value> key, State before, State after) {
        if (!(before.live(rel) instanceof Life was
                && after.live(rel) instanceof Life is
                && was.birth.equals(is.birth))) {
            return null;
        }
        Cell[] cells = new Cell[rel.width];
        for (int column : rel.testedOnACycle.stream().toArray()) {
            Cell winner = Merge.of(rel, key, was).winner(column);
            if (!winner.value().equals(Merge.of(rel, key, is).values()[column])) {
                List<Cell> had = given(was, column);
                List<Cell> has = given(is, column);
                List<Cell> chain = new ArrayList<>(State.minus(had, has::contains));
                has.stream()
                        .filter(cell -> had.stream().noneMatch(old -> old.age().equals(cell.age())))
                        .forEach(news -> chain.add(Cell.bare(Value.NULL, news.age(), Route.EMPTY)));
                if (!chain.contains(winner) && !has.contains(winner)) {
                    chain.add(winner);
                }
                cells[column] = chain.isEmpty() ? null : Cell.chain(chain);
            }
        }
        return Arrays.stream(cells).allMatch(Objects::isNull) ? null : Claim.patch(is.birth, 0, cells);
    }

    /** Also those that a tombstone covers, which may end sooner. */
    private static List<Cell> given(Life life, int column) {
        return Stream.concat(life.statements.stream().map(Statement::claim), life.patches.stream())
                .flatMap(claim -> Stream.iterate(claim.cell(column), Objects::nonNull, Cell::next))
                .map(cell -> cell.before(null))
                .distinct()
                .toList();
    }
}
