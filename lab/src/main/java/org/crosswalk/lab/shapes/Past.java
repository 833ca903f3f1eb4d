package org.crosswalk.lab.shapes;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosswalk.lab.shapes.Move.Commit;
import org.crosswalk.lab.shapes.Move.Turn;
import org.crosswalk.lab.shapes.Register.Entry;

/**
 * The register after some turns, with what an undo needs to know of them.
 *
 * @param before the register before the last commit, or the same if that cannot be undone whole
 * @param commits those that have not been undone
 */
record Past(Register register, Register before, List<Commit> commits) {
    static Past empty(Consortium consortium) {
        Register register = new Register(consortium);
        return new Past(register, register, List.of());
    }

    /** Empty if the {@link Contract} leaves it out. */
    Optional<Past> after(Turn turn) {
        Commit first = turn.commits().getFirst();
        if (turn.commits().size() == 2) {
            return raced(first, turn.commits().getLast());
        } else if (first.moves().getFirst() instanceof Move.Undo(int number)) {
            return commits.stream()
                    .filter(commit -> commit.number() == number)
                    .findAny()
                    .flatMap(this::undone);
        }
        return after(register, first).map(next -> new Past(next, register, plus(turn.commits())));
    }

    /** The undo of a delete or a NULL brings back what showed before it, or is refused. */
    boolean mayRefuseToUndo(int number) {
        return commits.stream()
                .filter(commit -> commit.number() == number)
                .flatMap(commit -> commit.moves().stream())
                .anyMatch(move -> move instanceof Move.Delete || (move instanceof Move.Set set && set.value() == null));
    }

    /** Each must mean the same whether or not it has seen the other, which two edits of one cell or one key do not. */
    private Optional<Past> raced(Commit one, Commit other) {
        Consortium consortium = register.consortium;
        Optional<Register> reversed = after(register, other).flatMap(next -> after(next, one));
        return after(register, one)
                .flatMap(next -> after(next, other))
                .filter(_ -> !consortium.peer(one.site()).equals(consortium.peer(other.site())))
                .filter(next -> reversed.isPresent() && contents(next).equals(contents(reversed.get())))
                .map(next -> new Past(next, next, plus(List.of(one, other))));
    }

    private Optional<Past> undone(Commit commit) {
        boolean isLast = commit.equals(commits.getLast()) && before != register;
        if (!isLast && !commit.moves().stream().allMatch(move -> isStandingValue(commit, move))) {
            return Optional.empty();
        }
        Register next = isLast ? before : register.withoutEntriesOf(commit.number());
        List<Commit> left = new ArrayList<>(commits);
        left.remove(commit);
        return Optional.of(new Past(next, next, left)).filter(_ -> Contract.needsNoHold(next));
    }

    /** A value whose row lives, and which its author has not replaced, nor anybody cleared. */
    private boolean isStandingValue(Commit commit, Move move) {
        if (!(move instanceof Move.Set set) || !register.has(set.row())) {
            return false;
        }
        return register.entries(set.row(), set.column()).stream()
                        .dropWhile(entry -> entry.commit() != commit.number())
                        .allMatch(entry -> entry.value() != null
                                && (entry.commit() == commit.number()
                                        || !entry.site().equals(commit.site())))
                && register.withDescendants(register.row(set.row())).stream()
                        .noneMatch(child -> register.consortium.form(
                                        child.origin(), register.row(set.row()).entity())
                                == Form.FLAT);
    }

    private static Optional<Register> after(Register register, Commit commit) {
        return Contract.steps(register, commit).map(List::getLast);
    }

    private static List<Object> contents(Register register) {
        List<Object> contents = new ArrayList<>(register.rows());
        for (Register.Row row : register.rows()) {
            Stream.concat(
                            row.entity().columns().stream(),
                            row.entity().references().stream().map(Entity.Reference::role))
                    .forEach(column -> contents.add(register.entries(row.number(), column).stream()
                            .map(Entry::commit)
                            .toList()));
        }
        return contents;
    }

    private List<Commit> plus(List<Commit> more) {
        return Stream.concat(commits.stream(), more.stream()).toList();
    }
}
