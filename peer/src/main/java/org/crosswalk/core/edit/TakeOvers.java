package org.crosswalk.core.edit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Home;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.storage.Space;
import org.crosswalk.model.api.Phrase;
import org.crosswalk.model.api.Phrase.Open;
import org.crosswalk.model.api.Phrase.Quote;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** A new key for another peer's row hides that row and enters an own one. This says when the two are one row, and which keys cannot be given. */
final class TakeOvers {
    private final Plan plan;
    private final Rows rows;
    private final Tables shown;
    private final Map<Tau, Set<Tau>> birthsMovedBy = new HashMap<>(0);

    TakeOvers(Plan plan, Rows rows, Tables shown) {
        this.plan = plan;
        this.rows = rows;
        this.shown = shown;
    }

    /** Whether all who have entered the row drop it, or it is a parent that nobody has entered. The new one is then the only place for their late edits. */
    boolean succeeds(Image row) {
        return row.own() == null
                && row.rel().naming() == null
                && ((row.rel().isParent && row.isGathered())
                        || row.witnesses().stream().allMatch(support -> isDropped(support.claim())));
    }

    private boolean isDropped(Claim support) {
        if (support.latest().isSome() && plan.atlas.numbers.fate(support.root().origin()) == Fate.KEPT) {
            // A retired peer cannot go on with it either.
            return true;
        }
        return support.latest().isSome()
                && support.homes().stream().anyMatch(Home::isOriginal)
                && support.route()
                        .tables()
                        .anyMatch(table ->
                                plan.atlas.acceptsDeletes(table, support.root().origin(), plan.self));
    }

    /** The supports of the rows that other peers have put in the place of this one. */
    List<Image.Witness> of(Rel rel, Life life) {
        Tables all = new Tables(plan, rows.present());
        return rows.find(rel.byBirth, List.of(life.identity()), null, Integer.MAX_VALUE).stream()
                .flatMap(item -> Stream.ofNullable(all.row(rel, item.key)))
                .flatMap(row -> row.witnesses().stream())
                .filter(heir -> heir.claim().identity().equals(life.identity())
                        && heir.claim().root().origin() != plan.self
                        && (heir.claim().birth().isAfter(life.birth())
                                || (life.isDeleted()
                                        && life.left().equals(heir.claim().root()))))
                .toList();
    }

    /** A student who has a new number only here keeps the old one at home. Another visitor who got that would become one with her there. */
    void requireFreeKeys(List<Draft> drafts) {
        requireFreeNames(drafts);
        requireNoHiddenHolder(drafts);
        List<Draft> moved = drafts.stream()
                .filter(draft ->
                        !draft.isDeleted && draft.isTakenOver() && draft.rel.isParent && draft.rel.naming() == null)
                .toList();
        Set<Tau> leaving = moved.stream()
                .map(draft -> requireNonNull(draft.base).life().birth())
                .collect(Collectors.toSet());
        for (Draft draft : moved) {
            Rel rel = draft.rel;
            Stream.concat(
                            Stream.ofNullable(shown.row(rel, draft.key()))
                                    .map(Image::life)
                                    .filter(holder -> leaving.contains(holder.birth())),
                            shown.ghosts(rel, draft.key()).stream()
                                    .map(Image.Piece::life)
                                    .filter(this::isHiddenByAMove))
                    .flatMap(holder -> holder.statements().stream())
                    .map(Statement::claim)
                    .forEach(support -> Editor.requireOrTell(
                            !staysWithinReach(support), "duplicate_key", () -> stillAnotherRow(draft, support)));
        }
    }

    /** A student whom this peer has only hidden has her number still at home, where another who got it would become one with her. */
    private void requireNoHiddenHolder(List<Draft> drafts) {
        Multimap<Object, Life> deleted = deletedByKey(drafts);
        for (Draft draft : drafts) {
            if (!draft.isDeleted && draft.rel.isParent && draft.keepsItsAuthor()) {
                hiddenHolders(draft, deleted).forEach(holder -> requireGone(draft, holder));
            }
        }
    }

    /** An exam that is moved in the place of such a one is entered anew. As a correction it would become one with that at its source, and lose its values to it. */
    void noteHiddenHolders(List<Draft> drafts) {
        Multimap<Object, Life> deleted = deletedByKey(drafts);
        for (Draft draft : drafts) {
            draft.meetsAHiddenRow = !draft.isDeleted
                    && !draft.rel.isParent
                    && draft.keepsItsAuthor()
                    && hiddenHolders(draft, deleted)
                            .flatMap(holder -> holder.statements().stream())
                            .anyMatch(support -> staysWithinReach(support.claim()));
        }
    }

    private static Multimap<Object, Life> deletedByKey(List<Draft> drafts) {
        Multimap<Object, Life> deleted = ArrayListMultimap.create();
        for (Draft gone : drafts) {
            if (gone.isDeleted && gone.base instanceof Image row) {
                deleted.put(List.of(gone.rel, row.at(gone.rel.key)), row.life());
            }
        }
        return deleted;
    }

    private Stream<Life> hiddenHolders(Draft taker, Multimap<Object, Life> deleted) {
        return Stream.concat(
                shown.ghosts(taker.rel, taker.key()).stream()
                        .map(Image.Piece::life)
                        .filter(Life::isHidden),
                deleted.get(List.of(taker.rel, taker.key())).stream());
    }

    private void requireGone(Draft taker, Life holder) {
        for (Statement support : holder.statements()) {
            Editor.requireOrTell(
                    !staysWithinReach(support.claim()), "duplicate_key", () -> stillAnotherRow(taker, support.claim()));
        }
    }

    /** Where students have ids a new number is a correction, which cannot move a student at a peer that goes by numbers. */
    private void requireFreeNames(List<Draft> drafts) {
        Set<Tau> deleted = drafts.stream()
                .filter(draft -> draft.isDeleted && draft.rel.isParent)
                .flatMap(draft -> Stream.ofNullable(draft.base))
                .flatMap(row -> row.parts().stream())
                .map(part -> part.life().birth())
                .collect(Collectors.toSet());
        for (Draft draft : drafts) {
            Rel rel = draft.rel;
            if (rel.isParent
                    && rel.naming() instanceof int[] naming
                    && draft.hasTyped(naming)
                    && !draft.isDeleted
                    && draft.base instanceof Image base
                    && base.own() == null) {
                List<Value> name = EditRunner.pick(draft.spelled, naming);
                if (rows.get(rel, List.of(plan.codeOf(rel, name))).state().lives(rel).stream()
                                        .filter(life -> life.isLive() || life.isHidden())
                                        .findFirst()
                                        .orElse(null)
                                instanceof Life holder
                        && !((holder.isHidden() || deleted.contains(holder.birth()))
                                && holder.statements().stream().allMatch(support -> isDropped(support.claim())))
                        && base.parts().stream()
                                .noneMatch(part -> part.life().births().has(holder.birth()))) {
                    Editor.require(
                            holder.statements().stream()
                                    .flatMap(support -> support.claim().homes().stream())
                                    .noneMatch(home -> home.isOriginal()
                                            && (!home.canMove()
                                                    || holder.isHidden()
                                                    || deleted.contains(holder.birth()))
                                            && plan.atlas.naming(home.table()) == null
                                            && plan.tagOfAddress(home.key()).equals(plan.tagOfAddress(name))),
                            "duplicate_key",
                            () ->
                                    "%s is still the key of another row at the peers that it has come from; give the new keys there"
                                            .formatted(rel.table.describe(Ints.asList(naming), name)));
                }
            }
        }
    }

    /** A row remembers only the homes to which mappings lead back. */
    private boolean staysWithinReach(Claim support) {
        int origin = support.root().origin();
        return support.latest().isSome()
                && origin != plan.self
                && !isDropped(support)
                && support.homes().stream().anyMatch(Home::isOriginal);
    }

    private boolean isHiddenByAMove(Life ghost) {
        return ghost.isHidden()
                && birthsMovedBy
                        .computeIfAbsent(ghost.left(), this::readBirthsMovedBy)
                        .contains(ghost.birth());
    }

    private Set<Tau> readBirthsMovedBy(Tau txn) {
        List<Change> logged = rows.batch.get(Space.LOG.key().tau(txn)) instanceof byte[] entry
                ? Change.readLogged(plan, txn, entry)
                : List.of();
        Set<Integer> inserts = logged.stream()
                .filter(this::stillShows)
                .map(change -> change.edit)
                .collect(Collectors.toSet());
        return logged.stream()
                .filter(change -> change.kind == State.ERASE && inserts.contains(change.edit))
                .map(change -> change.body.birth())
                .collect(Collectors.toSet());
    }

    private boolean stillShows(Change insert) {
        return insert.kind == State.START
                && insert.rel.isParent
                && ((shown.row(insert.rel, insert.row) instanceof Image row
                                && row.life().births().has(insert.body.birth()))
                        || !shown.heirs(insert.rel, insert.row, insert.body.birth())
                                .isEmpty());
    }

    private Phrase stillAnotherRow(Draft taker, Claim support) {
        return Phrase.of(
                "%s is still another row at %s, which does not accept the deletes of %s; give the new keys there",
                Quote.ofKey(taker.rel.table, taker.key()).in(taker.values),
                new Open(plan.peerName(support.root().origin())),
                new Open(plan.peerName(plan.self)));
    }
}
