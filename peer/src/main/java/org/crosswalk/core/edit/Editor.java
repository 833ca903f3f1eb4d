package org.crosswalk.core.edit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Constraints;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.RowBirth;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.World;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.request.Expectations;
import org.crosswalk.core.request.VisibleRows;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Phrase;
import org.crosswalk.model.api.Phrase.Quote;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Turns one transaction's edits into own events, each of which names the birth that its author saw. It changes nothing itself. */
public final class Editor implements VisibleRows {
    public static final class Refusal extends RuntimeException {
        public final transient Outcome.Refused outcome;

        Refusal(String code, String message) {
            this(new Outcome.Refused(code, message));
        }

        Refusal(String code, Phrase phrase) {
            this(new Outcome.Refused(code, phrase));
        }

        private Refusal(Outcome.Refused outcome) {
            super(outcome.message(), null, false, false);
            this.outcome = outcome;
        }
    }

    private final Plan plan;
    private final Rows rows;
    private final Constraints constraints;
    private final Visibility visibility;

    private final EditRunner sheet;

    private Permission permission = new Permission(null);
    /** Those that are known only once the changes are applied, and once they show. */
    private Supplier<Stream<RowEffect>> appliedEffects = Stream::of, shownEffects = Stream::of;

    /** Likewise the checks of the numbers that an undo brings back. */
    private Runnable appliedNumbers = () -> {}, shownNumbers = () -> {};

    private Predicate<Tau> isRefused = _ -> false;
    private Tau heard = Tau.NONE;
    private boolean hasRun;
    private Edit.@Nullable Undo undo;
    private @Nullable OwnEvents events;

    public Editor(Plan plan, Rows rows, Visibility visibility, Constraints constraints) {
        this.plan = plan;
        this.rows = rows;
        this.visibility = visibility;
        this.constraints = constraints;
        sheet = new EditRunner(plan, rows, constraints, visibility.tables(), new Tables(plan, rows.present()));
    }

    static void require(boolean holds, String code, Supplier<String> message) {
        if (!holds) {
            throw new Refusal(code, message.get());
        }
    }

    /** The same with a message that a person hears too, as far as she may read it. */
    static void requireOrTell(boolean holds, String code, Supplier<Phrase> phrase) {
        if (!holds) {
            throw new Refusal(code, phrase.get());
        }
    }

    @Override
    public @Nullable List<Value> get(Table table, List<Value> key) {
        return sheet.find(plan.rel(table.name()), key) instanceof Draft draft ? List.of(draft.values) : null;
    }

    /** Holds the edits that follow to a person's rights, and returns the rows as she sees them. */
    public VisibleRows limitTo(Rights rights) {
        permission = new Permission(rights);
        sheet.limitTo(permission);
        return (table, key) -> rights.of(table).masked(get(table, key));
    }

    /** At a laptop: says which of its transactions its campus has refused. */
    public void noteRefused(Predicate<Tau> refused) {
        isRefused = refused;
    }

    /** No transaction this late has arrived from another peer. The corrections say so, unless it is 0. */
    public void noteHeard(Tau bound) {
        heard = bound;
    }

    /** Before the first edit. It names all the expects whose rows have been deleted, whether or not others have their keys now. */
    public void recognise(List<Edit> edits) {
        List<Integer> gone = new ArrayList<>(0);
        for (int place = 0; place < edits.size(); place++) {
            if (edits.get(place) instanceof Edit.Expect expect
                    && expect.recognisedBy() instanceof Map<Integer, Value> seen
                    && !(sheet.recall(expect) instanceof Image row
                            && new Recognition(rows, visibility.tables()).isSame(row, seen))) {
                gone.add(place);
            }
        }
        if (!gone.isEmpty()) {
            Edit.Expect first = (Edit.Expect) edits.get(gone.getFirst());
            throw new Refusal(new Outcome.Refused(
                    Outcome.Refused.ROWS_GONE,
                    first.table().describe(first.table().key(), first.key()) + " has been deleted since it was read",
                    gone));
        }
    }

    /** Before the first edit. */
    public void noteSeen(List<Edit.Expect> expects) {
        expects.stream().filter(Edit.Expect::orMerge).forEach(sheet::noteSeen);
        expects.stream().filter(expect -> expect.birth() != 0).forEach(this::requireItsBirth);
    }

    /** Its author has been allowed to see that the row is there. */
    private void requireItsBirth(Edit.Expect expect) {
        Draft row = requireNonNull(sheet.find(plan.rel(expect.table().name()), expect.key()));
        requireOrTell(
                RowBirth.of(requireNonNull(row.base)) == expect.birth(),
                Expectations.STALE,
                () -> Phrase.of(
                        "%s is another row than the one that was read",
                        Quote.ofKey(row.rel.table, expect.key()).in(row.values)));
    }

    public void run(Edit typed) {

        requireOrTell(
                undo == null && (typed instanceof Edit.OfRow || !hasRun),
                "cannot_undo",
                () -> Phrase.of("an undo must be the only edit of its transaction"));
        hasRun = true;
        if (typed instanceof Edit.OfRow ofRow) {
            sheet.run(ofRow);
        } else {
            undo = (Edit.Undo) typed;
        }
    }

    /** After the last edit. */
    public List<Change> changes(Tau stamp, List<Edit.Expect> expects) {
        if (undo != null) {
            permission.toUndo(undo, rows.batch);
            UndoneNumbers numbers = new UndoneNumbers(plan);
            List<Change> changes =
                    new Undoing(plan, rows, constraints, visibility.tables(), undo).changes(stamp, numbers);
            appliedNumbers = numbers.watch(rows.present());
            shownNumbers = numbers.watch(visibility);
            appliedEffects = effectsOfUndo(changes, rows.present());
            shownEffects = effectsOfUndo(changes, visibility);
            return changes;
        }
        sheet.finish(expects);
        sheet.reenterRefused(isRefused);
        SideEffects besides = new SideEffects(plan, constraints, visibility, new Tables(plan, rows.present()), sheet);
        permission.toCauseAll(besides::foreseen);
        shownEffects = besides::shown;
        events = new OwnEvents(plan, rows, visibility, constraints, stamp, heard);
        events.log(sheet);
        return events.changes();
    }

    private Supplier<Stream<RowEffect>> effectsOfUndo(List<Change> changes, World world) {
        UndoEffects undone = new UndoEffects(plan, rows, world, permission.rights() == null ? List.of() : changes);
        return () -> undone.turns().stream()
                .flatMap(turn -> turn.effects(changes.getFirst().body.latest()));
    }

    private Outcome.@Nullable Refused refusalOf(Supplier<Stream<RowEffect>> effects, Runnable numbers) {
        try {
            permission.toCauseAll(effects);
            numbers.run();
            return null;
        } catch (Refusal refusal) {
            return refusal.outcome;
        } catch (ForbiddenException e) {
            return new Outcome.Refused(ForbiddenException.CODE, String.valueOf(e.getMessage()));
        }
    }

    /** After the changes have been applied: an own mapping must not have beaten a typed value, or taken its row away. */
    public Outcome.@Nullable Refused checkThatAllShows() {
        if (refusalOf(appliedEffects, appliedNumbers) instanceof Outcome.Refused refusal) {
            return refusal;
        }
        if (events == null
                || (!plan.hasLocalMappings && events.changes().stream().allMatch(change -> !change.rel.speaksHere()))) {
            return null;
        }
        Tables now = new Tables(plan, rows.present());
        for (Change change : events.changes()) {
            if (change.rel.isBindings()
                    ? !counts(change, now.binding)
                    : change.kind != State.ERASE && !shows(change, rowOf(change, now), events)) {
                return wouldNotShow(change.rel, change.row);
            }
        }
        return null;
    }

    /** Once it is uncovered. Mappings have also read what is hidden, so readers may lack a row that was named, or see another value than was typed. */
    public Outcome.@Nullable Refused checkWhatReadersSee() {
        if (refusalOf(shownEffects, shownNumbers) instanceof Outcome.Refused refusal) {
            return refusal;
        }
        try {
            new KeptKeys(plan).requireNone(sheet.drafts());
        } catch (Refusal refusal) {
            return refusal.outcome;
        }
        Tables shown = visibility.tables();
        return sheet.drafts().stream()
                .filter(draft -> draft.isNamed
                        && !draft.isDeleted
                        && !draft.isHeld
                        && !draft.hasDeparted
                        && !isSeen(draft, shown))
                .findFirst()
                .map(draft -> wouldNotShow(draft.rel, draft.key()))
                .orElse(null);
    }

    private boolean isSeen(Draft draft, Tables shown) {
        // It was named by a replaced placeholder, which the edit has made another row's again.
        if (draft.namedAs instanceof List<Value> key
                && !key.stream().allMatch(Value::isReal)
                && draft.base != null
                && !key.equals(draft.base.at(draft.rel.key))
                && !key.equals(draft.key())
                && shown.row(draft.rel, key) instanceof Image other
                && key.equals(other.at(draft.rel.key))
                && draft.typed.stream().anyMatch(column -> !mayShow(draft, column, other.values()[column]))) {
            return false;
        }
        List<Value> spelled = EditRunner.pick(draft.spelled, draft.rel.key);
        List<Value> item =
                draft.base == null ? spelled : draft.base.parts().getFirst().key();
        if (Arrays.equals(visibility.view(rows.get(draft.rel, item)), draft.values)) {
            return true;
        }
        Image named = shown.row(draft.rel, draft.key());
        // Its key can have a parent's id, which the transaction may have taken away.
        boolean mayHaveMoved =
                sheet.mayBeRebound(draft) && !draft.isFilled && !draft.typed.isEmpty() && draft.rel.naming() == null;
        Image row = named == null && mayHaveMoved ? shown.row(draft.rel, spelled) : named;
        return row != null && draft.typed.stream().allMatch(column -> mayShow(draft, column, row.values()[column]));
    }

    /** The transaction may itself go on to correct an id, or to give a value by a mapping. Any value beats a new row's NULL. */
    private boolean mayShow(Draft draft, int column, Value shown) {
        Value typed = draft.values[column];
        boolean isReplaced = draft.base != null && shown.equals(draft.base.values()[column]);
        return shown.equals(typed)
                || draft.outdated(column) != null
                || (draft.hasUnseenRivals && draft.rel.keyPlace[column] < 0)
                || typed instanceof Value.Placeholder
                || (!isReplaced
                        && (!typed.isReal()
                                || (draft.rel.mayBeUnknown[column] && sheet.mayBeRebound(draft))
                                || draft.rel.isWrittenHere));
    }

    private static Outcome.Refused wouldNotShow(Rel rel, List<Value> key) {
        return new Outcome.Refused(
                "would_not_show", rel.table.describe(rel.table.key(), key) + " would not show this edit");
    }

    /** A fill that takes another row's id is left to the constraints. */
    private static boolean counts(Change fill, Binding binding) {
        Value id = fill.row.getFirst();
        return binding.resolve(id)
                        .equals(requireNonNull(fill.body.cell(Binding.OFFER)).value())
                || (binding.clash(id) instanceof Binding.Clash clash && clash.isFault());
    }

    /** Null for an own row that a correction has given another key, whatever is under its old one. */
    private static @Nullable Image rowOf(Change change, Tables now) {
        Image row = now.row(change.rel, change.row);
        return row != null
                        && row.parts().stream()
                                .anyMatch(part -> part.life().births().has(change.body.birth()))
                ? row
                : null;
    }

    private boolean shows(Change change, @Nullable Image row, OwnEvents logged) {
        for (int c = 0; c < change.body.cells().length; c++) {
            if (change.body.cell(c) instanceof Cell typed
                    && typed.kind() == Cell.Kind.ENTERED
                    && (row == null
                            ? wasThere(change) && !hasFollowedItsParent(change)
                            : isElsewhere(change, row, logged)
                                    || row.cells().get(c).stream()
                                            .anyMatch(cell -> isRival(cell, typed, change.tau.txn())))) {
                return false;
            }
        }
        return true;
    }

    /** Another value that the same transaction has typed into what has become the same cell. */
    private static boolean isRival(Cell cell, Cell typed, Tau stamp) {
        return cell.age().equals(stamp)
                && cell.route().size() == 1
                && cell.kind() == typed.kind()
                && !cell.value().equals(typed.value());
    }

    /** An earlier edit of the transaction has taken away the binding by which its author found the row. */
    private static boolean isElsewhere(Change change, Image row, OwnEvents logged) {
        List<Value> typed = logged.typedKey(change);
        return change.kind == State.EDIT
                && IntStream.range(0, typed.size())
                        .anyMatch(i -> typed.get(i).isReal() && !row.values()[row.rel().key[i]].isReal())
                && logged.changes().stream().anyMatch(other -> other.edit < change.edit && other.rel.naming() != null);
    }

    private boolean hasFollowedItsParent(Change change) {
        return rows.get(change.rel, change.row).state().lives(change.rel).stream()
                .anyMatch(life -> life.births().has(change.body.birth())
                        && (life.editsKeyOf(change.rel)
                                || (!life.isLive()
                                        && new Tables(plan, rows.present()).goesOnElsewhere(change.rel, life))));
    }

    /** An edit of a row whose end is held shows, although mappings no longer see that row. */
    private boolean wasThere(Change change) {
        return change.kind == State.START
                || (rows.get(change.rel, change.row)
                                        .stateAt(change.tau.txn().previous())
                                        .live(change.rel)
                                instanceof Life life
                        && life.births().has(change.body.birth()));
    }
}
