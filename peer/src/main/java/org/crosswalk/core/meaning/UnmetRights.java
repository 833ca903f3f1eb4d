package org.crosswalk.core.meaning;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Map;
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

    private final Plan plan;
    private final SetMultimap<Rel, Limit> limits = LinkedHashMultimap.create();

    UnmetRights(Plan plan) {
        this.plan = plan;
        for (String neighbour :
                plan.atlas.numbers.linksOf(plan.peers.get(plan.self)).keySet()) {
            if (plan.network.peers().get(neighbour) instanceof Peer laptop
                    && laptop.trust().may() instanceof Map<String, List<Right>> may) {
                for (Rel rel : plan.tables) {
                    may.getOrDefault(rel.table.name(), List.of()).stream()
                            .map(Right::condition)
                            .filter(condition -> !rel.table.key().containsAll(condition.slots()))
                            .forEach(condition -> limits.put(rel, new Limit(plan.peer(neighbour), condition)));
                }
            }
        }
    }

    /** At a campus, once a speaker has given what its mappings give. */
    void announce(Speaker speaker, Announcements announcements, List<Given> given) {
        Rel rel = speaker.rel;
        if (!limits.containsKey(rel)
                || speaker.tables.world.sibling(rel, speaker.key).live(rel) == null
                || !(speaker.tables.row(rel, speaker.key, true) instanceof Image row)) {
            return;
        }
        List<Given> supports = given.stream()
                .filter(one -> one.head() != Plan.SCOUT
                        && one.claim().exists()
                        && one.row().equals(speaker.key))
                .filter(one -> plan.mappings
                        .get(one.head() / Plan.HEADS - 1)
                        .head()
                        .get(one.head() % Plan.HEADS)
                        .table()
                        .name()
                        .equals(rel.table.name()))
                .toList();
        for (Limit limit : limits.get(rel)) {
            if (!Right.isMet(limit.condition, row.values()) && mayBeMisled(limit, row, supports)) {
                announcements.open(limit.laptop, tag(rel, speaker.key, limit.condition));
            }
        }
    }

    private static boolean mayBeMisled(Limit limit, Image row, List<Given> supports) {
        List<Claim> sent = supports.stream()
                .filter(one -> one.peer() == limit.laptop)
                .map(Given::claim)
                .toList();
        boolean hasIt = !sent.isEmpty()
                || row.witnesses().stream()
                        .anyMatch(support -> support.claim().root().origin() == limit.laptop);
        return hasIt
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
        return !row.rel().table.key().containsAll(right.condition().slots())
                && row.parts().stream()
                        .map(part -> tables.world.state(plan.openGuards, tag(row.rel(), part.key(), right.condition())))
                        .anyMatch(told ->
                                !told.inputs.isEmpty() && ownEdits(row, right).noneMatch(told.txn::isBefore));
    }

    private Stream<Tau> ownEdits(Image row, Right right) {
        return Stream.concat(
                        Stream.of(row.life().birth),
                        right.condition().slots().stream()
                                .map(column -> row.winner(column).author()))
                .filter(stamp -> stamp.origin() == plan.self)
                .map(Tau::txn);
    }

    private List<Value> tag(Rel rel, List<Value> key, Expression condition) {
        Encoder parts = new Encoder().text(rel.table.name()).tuple(key).fixed64(Fingerprint.of(condition));
        return List.of(new Value.Int(plan.tags.shared(parts).high()));
    }
}
