package org.crosswalk.core.aliases;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosswalk.core.boundary.Conflicts;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.boundary.Ready;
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
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Shows clients the tables that {@code ALTER TABLE} has renamed or narrowed, over an engine that knows only the stored ones. */
public final class AlteredEngine extends ForwardingEngine {
    /** By the name of the stored table. */
    private final Map<String, Table> tables;

    private final List<Mapping> storedMappings;
    private final DroppedColumns dropped;
    private final Map<Long, List<Edit>> unanswered = new HashMap<>();

    private AlteredEngine(Engine core, Peer peer, Network stored) {
        super(core);
        tables =
                Maps.uniqueIndex(peer.tables().values(), table -> table.stored().name());
        storedMappings = stored.mappingsOf(peer.name());
        dropped = new DroppedColumns(stored, peer.name());
    }

    /** The function opens the engine for a network of stored tables. */
    public static Engine open(Network network, String peer, Function<Network, Engine> opening) {
        Network stored = network.stored();
        Engine core = opening.apply(stored);
        return network.line().stored() == null ? core : new AlteredEngine(core, network.peer(peer), stored);
    }

    @Override
    public void submit(long request, @Nullable String id, List<Edit> edits) {
        unanswered.put(request, edits);
        core.submit(request, id, edits.stream().map(AlteredEngine::stored).toList());
    }

    @Override
    public Optional<Outcome> answerTo(@Nullable String id, List<Edit> edits) {
        return core.answerTo(id, edits.stream().map(AlteredEngine::stored).toList())
                .map(outcome -> shownOutcome(outcome, edits));
    }

    private static Edit stored(Edit edit) {
        return switch (edit) {
            case Edit.Insert(var table, var cells) -> new Edit.Insert(table.stored(), stored(table, cells));
            case Edit.Upsert(var table, var cells) -> new Edit.Upsert(table.stored(), stored(table, cells));
            case Edit.Update(var table, var key, var cells) ->
                new Edit.Update(table.stored(), key, stored(table, cells));
            case Edit.Delete(var table, var key, var isOnlyExpected) ->
                new Edit.Delete(table.stored(), key, isOnlyExpected);
            case Edit.Expect expect ->
                expect.as(expect.table().stored(), expect.key(), cells -> stored(expect.table(), cells));
            case Edit.Undo(var transaction, var table, var key) ->
                new Edit.Undo(transaction, table == null ? null : table.stored(), key);
            case Edit.Author(var rights) -> new Edit.Author(rights.stored());
            case Edit.Reason _, Edit.Terms _, Edit.Arrival _ -> edit;
        };
    }

    private static Map<Integer, Value> stored(Table table, Map<Integer, Value> cells) {
        Map<Integer, Value> moved = new LinkedHashMap<>();
        cells.forEach((column, value) -> moved.put(table.storedPosition(column), value));
        return moved;
    }

    @Override
    public List<Value> reserveIds(Table table, int column, int count) {
        return core.reserveIds(table.stored(), table.storedPosition(column), count);
    }

    @Override
    public Ready turn(long nowMs, long wallMs) {
        Ready ready = core.turn(nowMs, wallMs);
        List<Ready.Answer> answers = ready.answers().stream()
                .map(answer -> new Ready.Answer(
                        answer.request(),
                        shownOutcome(answer.outcome(), requireNonNull(unanswered.remove(answer.request())))))
                .toList();
        return new Ready(ready.mustSync(), shownSteps(ready.steps()), answers, ready.frames(), ready.wakeAtMs());
    }

    private static Outcome shownOutcome(Outcome outcome, List<Edit> edits) {
        if (!(outcome instanceof Outcome.Committed done)) {
            return outcome;
        }
        List<Outcome.Generated> generated = new ArrayList<>();
        for (Outcome.Generated id : done.generated()) {
            Table table = ((Edit.OfRow) edits.get(id.edit())).table();
            int column =
                    table.position(table.stored().columns().get(id.column()).name());
            if (column >= 0) {
                generated.add(new Outcome.Generated(id.edit(), column, id.value()));
            }
        }
        return new Outcome.Committed(done.transaction(), done.stamp(), generated);
    }

    @Override
    public Status status() {
        return core.status();
    }

    @Override
    public Status briefStatus() {
        return core.briefStatus();
    }

    @Override
    public List<Hold> held(@Nullable String afterCursor, int limit) {
        return core.held(afterCursor, limit).stream().map(this::shown).toList();
    }

    @Override
    public Explanation why(Table table, List<Value> key) {
        return shown(core.why(table.stored(), key));
    }

    @Override
    public Search<Optional<Receipt>> receipt(TransactionId transaction, List<TransactionId> carriers) {
        return new Shown<>(core.receipt(transaction, carriers), receipt -> receipt.map(this::shownReceipt));
    }

    @Override
    public Search<Premises> premises(TransactionId transaction, Mapping mapping, List<List<Long>> witnesses) {
        Mapping stored = storedMappings.stream()
                .filter(other -> other.name().equals(mapping.name()))
                .findFirst()
                .orElseThrow();
        return new Shown<>(
                core.premises(transaction, stored, witnesses),
                found -> new Premises(
                        found.mapping(), found.rows().stream().map(this::shown).toList()));
    }

    @Override
    public Optional<Dependents> dependents(Table table, Set<String> mappings, @Nullable String after) {
        return core.dependents(table.stored(), mappings, after);
    }

    @Override
    public Optional<Iterator<List<HistoryQuery.Entry>>> history(HistoryQuery question) {
        return shownHistory(
                question.about(
                        question.table() == null ? null : question.table().stored(), question.key()),
                entry -> entry.map(stored -> dropped.addTo(shown(stored), stored, entry.time())));
    }

    @Override
    public Conflicts conflicts(Table table, @Nullable List<Value> afterKey) {
        Conflicts page = core.conflicts(table.stored(), afterKey);
        return new Conflicts(page.rows().stream().map(this::shown).toList(), page.searched(), page.next());
    }

    @Override
    public List<Step.Change> rows(Table table, @Nullable List<Value> afterKey, int limit) {
        return shownChanges(core.rows(table.stored(), afterKey, limit));
    }

    @Override
    public List<Step.Change> rowsAt(Table table, List<List<Value>> keys) {
        return shownChanges(core.rowsAt(table.stored(), keys));
    }

    @Override
    Step.Change shown(Step.Change change) {
        Table table = shown(change.table());
        return new Step.Change(table, change.key(), shownRow(table, change.row()));
    }

    @Override
    Hold shown(Hold hold) {
        return new Hold(
                hold.transaction(), hold.reason(), hold.message(), shown(hold.table()), hold.key(), hold.cursor());
    }

    @Override
    @Nullable
    Loss shown(Loss of) {
        Table table = shown(of.table());
        return table.position(of.column()) < 0
                ? null
                : new Loss(table, of.key(), of.column(), of.loser(), of.winner(), of.isCollision());
    }

    private Explanation shown(Explanation of) {
        Table table = shown(of.table());
        return new Explanation(
                table,
                of.key(),
                shownRow(table, of.row()),
                of.existence(),
                of.cells().stream()
                        .filter(cell -> table.position(cell.column()) >= 0)
                        .toList());
    }

    /** A hold can name a table that is no part of the schema. */
    private Table shown(Table stored) {
        return tables.getOrDefault(stored.name(), stored);
    }

    private static @Nullable List<Value> shownRow(Table table, @Nullable List<Value> stored) {
        return stored == null || stored.size() == table.columns().size()
                ? stored
                : IntStream.range(0, stored.size())
                        .filter(column -> !table.stored().columns().get(column).isDropped())
                        .mapToObj(stored::get)
                        .toList();
    }
}
