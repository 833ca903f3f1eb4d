package org.crosswalk.core.meaning;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.program.Fingerprint;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * A campus tells a limited laptop which conditions of its rights a row of its own tables fails, where the laptop's copy may not show that.
 * A filter keeps back the very value that makes a laptop's exam final, and a laptop may rank rival values otherwise. Only a tag is sent,
 * like that of an open guard.
 */
public final class UnmetRights {
    private record Limit(int laptop, Expression condition) {}

    /** In the place of a condition's fingerprint. */
    private static final long EVERY_RIGHT = 0;

    private final Plan plan;
    private final SetMultimap<Rel, Limit> limits = LinkedHashMultimap.create();

    /** The laptops with a right to a table that has references. */
    private final SetMultimap<Rel, Integer> ofChildren = LinkedHashMultimap.create();

    private final BitSet limited = new BitSet();

    UnmetRights(Plan plan) {
        this.plan = plan;
        for (String neighbour :
                plan.atlas.numbers.linksOf(plan.peers.get(plan.self)).keySet()) {
            if (plan.network.peers().get(neighbour) instanceof Peer laptop
                    && laptop.trust().may() instanceof Map<String, List<Right>> may) {
                limited.set(plan.peer(neighbour));
                for (Rel rel : plan.tables) {
                    if (may.containsKey(rel.table.name())
                            && !rel.table.foreignKeys().isEmpty()) {
                        ofChildren.put(rel, plan.peer(neighbour));
                    }
                    may.getOrDefault(rel.table.name(), List.of()).stream()
                            .map(Right::condition)
                            .filter(condition -> !rel.table.key().containsAll(condition.slots()))
                            .forEach(condition -> limits.put(rel, new Limit(plan.peer(neighbour), condition)));
                }
            }
        }
    }

    boolean isLimited(int neighbour) {
        return limited.get(neighbour);
    }

    /** At a campus, once a speaker has given what its mappings give. */
    void announce(Speaker speaker, Announcements announcements, List<Given> given) {
        Rel rel = speaker.rel;
        if (!limited.isEmpty() && rel.hasRows && !rel.isParent) {
            announceMoves(speaker, announcements);
        }
        if ((!limits.containsKey(rel) && !ofChildren.containsKey(rel))
                || speaker.tables.world.sibling(rel, speaker.key).live(rel) == null
                || !(speaker.tables.row(rel, speaker.key, true) instanceof Image row)) {
            return;
        }
        List<Given> copies = given.stream()
                .filter(one -> one.head() != Plan.SCOUT && one.row().equals(speaker.key))
                .filter(one -> plan.mappings
                        .get(one.head() / Plan.HEADS - 1)
                        .head()
                        .get(one.head() % Plan.HEADS)
                        .table()
                        .name()
                        .equals(rel.table.name()))
                .toList();
        for (Limit limit : limits.get(rel)) {
            if (!Right.isMet(limit.condition, row.values()) && mayBeMisled(limit, row, copies)) {
                announcements.open(limit.laptop, tag(rel, speaker.key, Fingerprint.of(limit.condition)));
            }
        }
        for (int laptop : ofChildren.get(rel)) {
            if (hasEntered(laptop, row) && hasUntoldParent(laptop, row, copies)) {
                announcements.open(laptop, tag(rel, speaker.key, EVERY_RIGHT));
            }
        }
    }

    /** A laptop that is told of a move gives its exam under the new key. One that goes on giving it here has lost it to a key outside its rights. */
    private void announceMoves(Speaker speaker, Announcements announcements) {
        Rel rel = speaker.rel;
        for (Life life : speaker.tables.world.sibling(rel, speaker.key).lives(rel)) {
            if (life.isRekeyed && CorrectedKey.chosenAt(rel, life).isSome()) {
                life.statements.stream()
                        .map(support -> support.claim().root().origin())
                        .filter(this::isLimited)
                        .forEach(laptop -> announcements.open(laptop, tag(rel, speaker.key, EVERY_RIGHT)));
            }
        }
    }

    private static boolean hasEntered(int laptop, Image row) {
        return row.witnesses().stream()
                .anyMatch(support -> support.claim().root().origin() == laptop);
    }

    /** If the row were still within the laptop's rights, a mapping would carry the correction of its reference there. */
    private static boolean hasUntoldParent(int laptop, Image row, List<Given> copies) {
        return IntStream.range(0, row.rel().width)
                .filter(column -> row.rel().isReference[column]
                        && row.rel().keyPlace[column] < 0
                        && row.values()[column].isReal()
                        && row.winner(column).verb() == Cell.Verb.CORRECTION
                        && row.winner(column).author().origin() != laptop)
                .anyMatch(column -> copies.stream()
                        .filter(one -> one.peer() == laptop)
                        .flatMap(one -> Stream.iterate(one.claim().cell(column), Objects::nonNull, Cell::next))
                        .noneMatch(sent -> sent.age().equals(row.winner(column).age())));
    }

    private static boolean mayBeMisled(Limit limit, Image row, List<Given> copies) {
        List<Claim> sent = copies.stream()
                .filter(one -> one.peer() == limit.laptop && one.claim().exists())
                .map(Given::claim)
                .toList();
        return (!sent.isEmpty() || hasEntered(limit.laptop, row))
                && limit.condition.slots().stream()
                        .filter(column -> row.rel().keyPlace[column] < 0)
                        .anyMatch(column -> hasRival(row, column)
                                || (row.winner(column).author().origin() != limit.laptop
                                        && sent.stream().allMatch(claim -> claim.cell(column) == null)));
    }

    private static boolean hasRival(Image row, int column) {
        return row.cells().get(column).stream()
                .anyMatch(cell -> cell.kind() == Cell.Kind.ENTERED
                        && !cell.value().equals(row.winner(column).value()));
    }

    /** At a laptop: whether its campus has said so, and it has not itself changed what the condition reads since. */
    public boolean isUnmet(Image row, Right right, Tables tables) {
        List<Integer> read = right.condition().slots();
        return (row.own() != null && isTold(row, EVERY_RIGHT, List.of(), tables))
                || (!row.rel().table.key().containsAll(read)
                        && isTold(row, Fingerprint.of(right.condition()), read, tables));
    }

    private boolean isTold(Image row, long condition, List<Integer> read, Tables tables) {
        return row.parts().stream()
                .map(part -> tables.world.state(plan.openGuards, tag(row.rel(), part.key(), condition)))
                .anyMatch(told -> !told.inputs.isEmpty() && ownEdits(row, read).noneMatch(told.txn::isBefore));
    }

    private Stream<Tau> ownEdits(Image row, List<Integer> columns) {
        return Stream.concat(
                        Stream.of(row.life().birth),
                        columns.stream().map(column -> row.winner(column).author()))
                .filter(stamp -> stamp.origin() == plan.self)
                .map(Tau::txn);
    }

    private List<Value> tag(Rel rel, List<Value> key, long condition) {
        Encoder parts = new Encoder().text(rel.table.name()).tuple(key).fixed64(condition);
        return List.of(new Value.Int(plan.tags.shared(parts).high()));
    }
}
