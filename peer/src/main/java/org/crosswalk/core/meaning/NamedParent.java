package org.crosswalk.core.meaning;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.crosswalk.core.program.Cover;
import org.crosswalk.core.program.Target;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A head that only names a parent, which another mapping states. It never supports that row, updates it or erases it, so no child sends a second copy of
 * its parent round a cycle. All that a new child does is to ask for the parent, which brings it back if the receiver has hidden it.
 */
final class NamedParent {
    private static final int REQUEST = Claim.NAME | Claim.MENTION;

    private NamedParent() {}

    /** Whether a mapping runs that is to state the row of this head. */
    static boolean isCovered(Speaker speaker, Target target) {
        return target.isBare
                && !target.covers.isEmpty()
                && target.covers.stream().anyMatch(cover -> speaker.rules.runs(cover.rule()));
    }

    /** Whether one of those has that row to speak of. */
    static boolean isStated(Speaker speaker, Tables tables, Target target, Match match) {
        return !match.isBroken()
                && target.covers.stream()
                        .anyMatch(cover -> speaker.rules.runs(cover.rule())
                                && cover.unread().stream().allMatch(parent -> speaksForItself(tables, match, parent)));
    }

    /** A parent that has left has said so. One that was never here, is hidden here or is distrusted somewhere leaves it to its children. */
    private static boolean speaksForItself(Tables tables, Match match, Cover.Parent parent) {
        Access access = access(tables, parent);
        Rel rel = access.rel();
        List<Value> values = nameIn(match, parent, access);
        List<Image> rows = tables.find(access, values);
        if (!rows.isEmpty()) {
            int children = match.rows()[parent.atom()].rel().id;
            return rows.getFirst().support().support().taint().isEmpty()
                    && !rows.getFirst().witnesses().stream().allMatch(support -> isEchoOf(children, support));
        }
        // A row is not found under UNIQUE values that it has given up.
        return !access.isKey()
                || isAboutToFollow(tables, match, parent, rel)
                || tables.ghosts(rel, values).stream()
                        .findFirst()
                        .filter(ghost -> !ghost.life().isHidden)
                        .isPresent();
    }

    /** A cascade takes two rounds for each level, and a key that the parent has only shown under leaves no ghost. */
    private static boolean isAboutToFollow(Tables tables, Match match, Cover.Parent parent, Rel parents) {
        Image child = match.rows()[parent.atom()];
        return child.rel().references.contains(parent.reference())
                && child.winner(parent.reference().columns().getFirst()).parent().stream()
                        .flatMap(birth ->
                                tables.world.find(parents.renamed(), List.of(Rel.entryOfBirth(birth))).stream())
                        .anyMatch(key -> tables.world.state(parents, key).live(parents) != null);
    }

    /** Whether it was gathered elsewhere from the rows of this table. It would end if they stopped stating their parent. */
    private static boolean isEchoOf(int children, Image.Witness support) {
        return !support.statement().isEntry() && support.claim().route().has(children);
    }

    /** The hidden parent that a head states in its place, as a home. What comes back of it is then for that row, and brings no other. */
    static List<Home> hidden(Derivation child) {
        Tables tables = child.tables();
        return !isCovered(child.speaker(), child.target())
                ? List.of()
                : child.target().covers.stream()
                        .flatMap(cover -> cover.unread().stream())
                        .distinct()
                        .flatMap(parent -> {
                            Access access = access(tables, parent);
                            List<Value> name = nameIn(child.match(), parent, access);
                            return (access.isKey() ? tables.ghosts(access.rel(), name) : List.<Image.Piece>of())
                                    .stream()
                                            .limit(1)
                                            .filter(ghost -> ghost.life().isHidden)
                                            .map(ghost ->
                                                    new Home(access.rel().id, ghost.life().birth, ghost.key(), false));
                        })
                        .toList();
    }

    private static Access access(Tables tables, Cover.Parent parent) {
        return tables.plan
                .rel(parent.reference().parent())
                .access(parent.reference().parentColumns());
    }

    private static List<Value> nameIn(Match match, Cover.Parent parent, Access access) {
        Table.ForeignKey reference = parent.reference();
        return Arrays.stream(access.columns())
                .mapToObj(column -> match.rows()[parent.atom()]
                        .values()[
                        reference.columns().get(reference.parentColumns().indexOf(column))])
                .toList();
    }

    /**
     * The row that a head would gather from a child, if the child's parent here has come from that row, or another mapping states it there. Else null. The
     * child's values then only update it. As a support they would keep it under a name that it has given up.
     */
    static @Nullable Home entryAt(Derivation child, List<Value> key) {
        Target target = child.target();
        if (!(target.namesake instanceof Cover.Parent parent)) {
            return null;
        }
        Access access = access(child.tables(), parent);
        for (Image row : child.tables().find(access, nameIn(child.match(), parent, access))) {
            if (entryOf(row, child.match(), parent) instanceof Image.Witness entry) {
                boolean isFromThere = Derivation.hasBeenThere(target, entry);
                if (isFromThere && !target.isBare) {
                    return Home.in(entry.claim().homes(), target.table);
                } else if (isFromThere
                        || target.covers.stream()
                                .anyMatch(cover -> child.speaker().rules.runs(cover.rule()))) {
                    return new Home(target.table, entry.part().life().birthOf(entry.statement()), key, true);
                }
            }
        }
        return null;
    }

    /** Whether this entry has left a child's parent to another peer's. A copy of the child by a longer route still names its home. */
    static boolean hasParted(Derivation child, Tau entry) {
        if (child.ghost() != null || !(child.target().namesake instanceof Cover.Parent parent)) {
            return false;
        }
        Stamps meant = child.row(parent.atom())
                .winner(parent.reference().columns().getFirst())
                .parent();
        if (meant.size() < 2 || !meant.has(entry)) {
            return false;
        }
        Access access = access(child.tables(), parent);
        return child.tables().find(access, nameIn(child.match(), parent, access)).stream()
                .anyMatch(row -> Referents.isOf(row, meant) && !Referents.isOf(row, Stamps.of(entry)));
    }

    /**
     * Whether a support is only gathered from children, and its row has been entered at the target or beyond. The entry's return then carries its values.
     * As a support it would keep the row there under a name that it has given up, also while the children are yet to follow.
     */
    static boolean onlyRepeatsAnEntry(Tables tables, Target target, Image row, Image.Witness witness) {
        if (!row.rel().isParent
                || !target.canMove
                || witness.statement().isEntry()
                || Derivation.hasBeenThere(target, witness)) {
            return false;
        }
        Life life = witness.part().life();
        return life.statements.stream().noneMatch(Statement::isEntry)
                ? Home.in(life.homes, target.table) instanceof Home home
                        && home.canMove()
                        && new Names(tables, row.rel())
                                .withBirth(life.birth)
                                .anyMatch(heir ->
                                        heir.life().isMoved() && heir.life().isEntered())
                : life.statements.stream()
                        .anyMatch(entry -> entry.isEntry()
                                && Derivation.hasBeenThere(target, new Image.Witness(witness.part(), entry)));
    }

    /** If possible, one that the child was written for. */
    private static Image.@Nullable Witness entryOf(Image row, Match match, Cover.Parent parent) {
        Stamps meant = match.rows()[parent.atom()]
                .winner(parent.reference().columns().getFirst())
                .parent();
        return row.witnesses().stream()
                .filter(witness -> witness.statement().isEntry()
                        && witness.claim().support().taint().isEmpty())
                .min(Comparator.comparing(witness -> !witness.statement().isOf(meant)))
                .orElse(null);
    }

    /** All children ask alike, and are counted. */
    static Claim requestBy(Tau child) {
        return Claim.patch(Tau.NONE, REQUEST, Claim.NOTHING.cells()).withMember(child);
    }

    static boolean isRequest(Claim claim) {
        return claim.flags() == REQUEST;
    }
}
