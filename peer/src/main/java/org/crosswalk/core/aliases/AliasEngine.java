package org.crosswalk.core.aliases;

import com.google.common.collect.Maps;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.crosswalk.core.boundary.Conflicts;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.api.Dependents;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.HistoryQuery;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Loss;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Premises;
import org.crosswalk.model.api.Receipt;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** An engine whose clients know some placeholders by their aliases. */
public final class AliasEngine extends ForwardingEngine {

    private final Aliases aliases;

    private AliasEngine(Engine core, Aliases aliases) {
        super(core);
        this.aliases = aliases;
    }

    /** The engine itself, if its store has no aliases. */
    public static Engine around(Engine core, Store store) {
        Aliases aliases = new Aliases(new Batch(store));
        return aliases.areAny() ? new AliasEngine(core, aliases) : core;
    }

    @Override
    public void submit(long request, @Nullable String id, List<Edit> edits) {
        core.submit(request, id, meant(id, edits));
    }

    @Override
    public Optional<Outcome> answerTo(@Nullable String id, List<Edit> edits) {
        return core.answerTo(id, meant(id, edits));
    }

    /** A request from before the aliases is remembered as its client sent it. */
    private List<Edit> meant(@Nullable String id, List<Edit> edits) {
        return core.answerTo(id, edits).orElse(null) instanceof Outcome.Committed
                ? edits
                : edits.stream().map(this::meant).toList();
    }

    private Edit meant(Edit edit) {
        return switch (edit) {
            case Edit.Insert(var table, var cells) -> new Edit.Insert(table, meant(cells));
            case Edit.Upsert(var table, var cells) -> new Edit.Upsert(table, meant(cells));
            case Edit.Update(var table, var key, var cells) -> new Edit.Update(table, aliases.meant(key), meant(cells));
            case Edit.Delete(var table, var key, var isOnlyExpected) ->
                new Edit.Delete(table, aliases.meant(key), isOnlyExpected);
            case Edit.Expect expect -> expect.as(expect.table(), aliases.meant(expect.key()), this::meant);
            case Edit.Undo(var transaction, var table, var key) ->
                new Edit.Undo(transaction, table, aliases.meant(key));
            case Edit.Reason _, Edit.Terms _, Edit.Arrival _, Edit.Author _ -> edit;
        };
    }

    private Map<Integer, Value> meant(Map<Integer, Value> cells) {
        return cells.values().stream().anyMatch(Value.Placeholder.class::isInstance)
                ? new LinkedHashMap<>(Maps.transformValues(cells, aliases::meant))
                : cells;
    }

    @Override
    public Ready turn(long nowMs, long wallMs) {
        Ready ready = core.turn(nowMs, wallMs);
        return new Ready(
                ready.mustSync(),
                shownSteps(ready.steps()),
                ready.answers().stream().map(this::shown).toList(),
                ready.frames(),
                ready.wakeAtMs());
    }

    @Override
    public Status status() {
        return shown(core.status());
    }

    @Override
    public Status briefStatus() {
        return shown(core.briefStatus());
    }

    private Status shown(Status of) {
        return new Status(
                of.peer(),
                of.state(),
                of.waitingFor(),
                of.definition(),
                of.behind(),
                of.ahead(),
                of.changing(),
                of.offline(),
                of.held(),
                of.placeholders(),
                shown(of.collisions()),
                shown(of.orphans()),
                of.stopped(),
                of.onOneDisk(),
                of.lostWith(),
                of.idle(),
                of.activity(),
                of.links());
    }

    @Override
    public List<Hold> held(@Nullable String afterCursor, int limit) {
        return core.held(afterCursor, limit).stream().map(this::shown).toList();
    }

    @Override
    public Explanation why(Table table, List<Value> key) {
        return shown(core.why(table, aliases.meant(key)));
    }

    @Override
    public Search<Optional<Receipt>> receipt(TransactionId transaction, List<TransactionId> carriers) {
        return new Shown<>(core.receipt(transaction, carriers), receipt -> receipt.map(this::shownReceipt));
    }

    @Override
    public Search<Premises> premises(TransactionId transaction, Mapping mapping, List<List<Long>> witnesses) {
        return new Shown<>(
                core.premises(transaction, mapping, witnesses),
                found -> new Premises(
                        found.mapping(), found.rows().stream().map(this::shown).toList()));
    }

    @Override
    public Optional<Dependents> dependents(Table table, Set<String> mappings, @Nullable String after) {
        return core.dependents(table, mappings, after);
    }

    @Override
    public Optional<Iterator<List<HistoryQuery.Entry>>> history(HistoryQuery question) {
        return shownHistory(
                question.about(question.table(), question.key() == null ? null : aliases.meant(question.key())),
                entry -> entry.map(this::shown));
    }

    @Override
    public Conflicts conflicts(Table table, @Nullable List<Value> afterKey) {
        Conflicts page = core.conflicts(table, afterKey == null ? null : aliases.meant(afterKey));
        return new Conflicts(
                page.rows().stream().map(this::shown).toList(),
                page.searched(),
                page.next() == null ? null : aliases.shown(page.next()));
    }

    @Override
    public List<Step.Change> rows(Table table, @Nullable List<Value> afterKey, int limit) {
        return shownChanges(core.rows(table, afterKey == null ? null : aliases.meant(afterKey), limit));
    }

    @Override
    public List<Step.Change> rowsAt(Table table, List<List<Value>> keys) {
        return shownChanges(core.rowsAt(table, keys.stream().map(aliases::meant).toList()));
    }

    private Ready.Answer shown(Ready.Answer answer) {
        return answer.outcome() instanceof Outcome.Refused refused
                ? new Ready.Answer(answer.request(), refused.respelled(aliases::shown))
                : answer;
    }

    private Status.Rows shown(Status.Rows some) {
        return new Status.Rows(
                some.count(), some.rows().stream().map(aliases::shown).toList());
    }

    @Override
    Step.Change shown(Step.Change change) {
        return aliases.shown(change);
    }

    @Override
    Hold shown(Hold hold) {
        return new Hold(
                hold.transaction(),
                hold.reason(),
                aliases.shown(hold.message()),
                hold.table(),
                aliases.shown(hold.key()),
                hold.cursor());
    }

    private Explanation shown(Explanation of) {
        return new Explanation(
                of.table(),
                aliases.shown(of.key()),
                of.row() == null ? null : aliases.shown(of.row()),
                of.existence(),
                of.cells().stream()
                        .map(cell -> new Explanation.Cell(
                                cell.column(),
                                cell.sources().stream().map(this::shown).toList()))
                        .toList());
    }

    private Explanation.Source shown(Explanation.Source source) {
        return source.withValue(aliases.shown(source.value()));
    }

    @Override
    Loss shown(Loss of) {
        return new Loss(
                of.table(),
                aliases.shown(of.key()),
                of.column(),
                shown(of.loser()),
                of.winner() == null ? null : shown(of.winner()),
                of.isCollision());
    }

    @Override
    public List<Value> reserveIds(Table table, int column, int count) {
        return core.reserveIds(table, column, count);
    }
}
