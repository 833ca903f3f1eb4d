package org.crosswalk.lab.shapes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.lab.shapes.Entity.Kind;
import org.crosswalk.lab.shapes.Entity.Reference;
import org.crosswalk.lab.shapes.Move.Commit;
import org.crosswalk.lab.shapes.Move.Turn;
import org.crosswalk.lab.shapes.Register.Row;

/** Draws a history. It looks only at the register, so a seed gives the same history whatever the engines do. */
final class Clerk {
    private static final int TRIES_FOR_A_TURN = 200;

    /** With few parents, edits meet. */
    private static final int FEW = 2;

    private final Consortium consortium;
    private final SplittableRandom random;
    private Past past;

    /** Rows, values and commits are numbered in steps of ten. */
    private int last;

    private Clerk(Consortium consortium) {
        this.consortium = consortium;
        random = new SplittableRandom(consortium.seed);
        past = Past.empty(consortium);
    }

    static List<Turn> history(Consortium consortium, int edits) {
        Clerk clerk = new Clerk(consortium);
        List<Turn> turns = new ArrayList<>();
        int entering = consortium.entities.size() + FEW;
        for (int tries = 0; turns.size() < entering + edits && tries < edits * TRIES_FOR_A_TURN; tries++) {
            int last = clerk.last;
            Optional<Turn> turn = clerk.turn(turns.size() < entering);
            Optional<Past> next = turn.flatMap(clerk.past::after);
            if (next.isPresent()) {
                clerk.past = next.get();
                turns.add(turn.get());
            } else {
                clerk.last = last;
            }
        }
        return turns;
    }

    private Optional<Turn> turn(boolean isEntering) {
        if (!isEntering && draws(Feature.UNDOS, 6)) {
            List<Commit> commits = past.commits();
            return (random.nextBoolean() ? pick(commits) : commits.stream().reduce((_, later) -> later))
                    .map(done -> new Commit(next(), done.site(), List.of(new Move.Undo(done.number()))))
                    .map(undo -> new Turn(List.of(undo)));
        } else if (!isEntering && draws(Feature.RACES, 45)) {
            return commit(false).flatMap(one -> commit(false).map(other -> new Turn(List.of(one, other))));
        }
        return commit(isEntering).map(commit -> new Turn(List.of(commit)));
    }

    private Optional<Commit> commit(boolean isEntering) {
        boolean isAtFirst = isEntering && random.nextBoolean();
        String site = consortium.sites.get(isAtFirst ? 0 : random.nextInt(consortium.sites.size()));
        List<Move> moves = new ArrayList<>();
        Register register = past.register();
        for (int left = draws(Feature.SHEETS, 40) ? 3 : 1; left > 0; left--) {
            Optional<Move> move = isEntering ? insert(register, site) : move(register, site);
            Register before = register;
            Optional<List<Register>> steps =
                    move.flatMap(drawn -> Contract.steps(before, new Commit(0, site, List.of(drawn))));
            if (steps.isPresent()) {
                moves.add(move.get());
                register = steps.get().getLast();
            }
        }
        return moves.isEmpty() ? Optional.empty() : Optional.of(new Commit(next(), site, moves));
    }

    private Optional<Move> move(Register register, String site) {
        int kind = random.nextInt(100);
        if (kind < 35) {
            return insert(register, site);
        }
        return pick(register.shownAt(site)).flatMap(row -> {
            boolean isOwn = row.origin().equals(site);
            if (kind < 65) {
                return set(register, site, row);
            } else if (kind < 80) {
                return when(isOwn ? Feature.NUMBERS : Feature.HOSTS_NUMBERS, new Move.Rename(row.number(), code()));
            } else if (kind < 92) {
                return pick(row.entity().parents())
                        .flatMap(reference -> parent(register, site, reference)
                                .map(parent -> new Move.Reparent(row.number(), reference.role(), parent)))
                        .flatMap(move -> when(isOwn ? Feature.MOVES : Feature.HOSTS_MOVES, move));
            }
            return when(Feature.DELETES, new Move.Delete(row.number()));
        });
    }

    /** Entities with few rows are likelier. */
    private Optional<Move> insert(Register register, String site) {
        Predicate<Entity> isWanted = entity -> {
            long rows = register.rows().stream()
                    .filter(row -> row.entity().equals(entity))
                    .count();
            boolean isRecord = entity.is(Entity.EXAM) || entity.is(Entity.VISIT);
            return rows == 0 || random.nextInt(100) < (isRecord ? 100 : rows < FEW ? 35 : 10);
        };
        return pick(consortium.entities.stream().filter(isWanted).toList()).map(entity -> {
            Map<String, Integer> parents = new HashMap<>();
            entity.parents()
                    .forEach(reference -> parent(register, site, reference)
                            .ifPresent(parent -> parents.put(reference.role(), parent)));
            String code = entity.is(Entity.VISIT) ? pick(consortium.sites).orElseThrow() : code();
            return new Move.Insert(next(), entity.name(), code, parents);
        });
    }

    private Optional<Move> set(Register register, String site, Row row) {
        List<Reference> links = row.entity().references(Kind.OPTIONAL);
        String column = pick(Stream.of(
                                row.entity().columns(),
                                row.entity().columns(),
                                links.stream().map(Reference::role).toList(),
                                List.of(draws(Feature.FILLS, 50) ? Entity.ID : Entity.NOTE))
                        .flatMap(List::stream)
                        .toList())
                .orElseThrow();
        if (draws(Feature.NULLS, 25)) {
            return Optional.of(new Move.Set(row.number(), column, null));
        }
        return links.stream()
                .filter(link -> link.role().equals(column))
                .findAny()
                .map(link -> parent(register, site, link))
                .orElseGet(() -> Optional.of(column.equals(Entity.STATUS) ? 1 + random.nextInt(2) : next()))
                .map(value -> new Move.Set(row.number(), column, value));
    }

    private Optional<Integer> parent(Register register, String site, Reference reference) {
        return pick(register.shownAt(site).stream()
                .filter(row -> row.entity().is(reference.parent()))
                .map(Row::number)
                .toList());
    }

    private Optional<Move> when(Feature feature, Move move) {
        return consortium.has(feature) ? Optional.of(move) : Optional.empty();
    }

    private boolean draws(Feature feature, int percent) {
        return consortium.has(feature) && random.nextInt(100) < percent;
    }

    private <T> Optional<T> pick(List<T> all) {
        return all.isEmpty() ? Optional.empty() : Optional.of(all.get(random.nextInt(all.size())));
    }

    private String code() {
        return "K" + next();
    }

    private int next() {
        last += 10;
        return last;
    }
}
