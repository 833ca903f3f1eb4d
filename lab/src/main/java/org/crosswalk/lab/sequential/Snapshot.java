package org.crosswalk.lab.sequential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.World;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** One peer's items at one moment. Each search looks at all of them. */
public final class Snapshot implements World {
    private final Receiver receiver;
    private final Map<Item, State> items;

    Snapshot(Receiver receiver, Map<Item, State> items) {
        this.receiver = receiver;
        this.items = items;
    }

    public Map<Item, State> items() {
        return Collections.unmodifiableMap(items);
    }

    @Override
    public State state(Rel rel, List<Value> key) {
        return items.getOrDefault(new Item(receiver.plan().rels.get(rel.index), key), State.EMPTY);
    }

    @Override
    public List<List<Value>> find(Access access, List<Value> values) {
        List<List<Value>> keys = new ArrayList<>();
        items.forEach((item, state) -> {
            if (item.rel().index == access.rel().index
                    && access.entries(item.key(), state).contains(values)) {
                keys.add(item.key());
            }
        });
        return keys;
    }

    @Override
    public World before(Tau txn) {
        return receiver.before(txn);
    }

    public Tables tables() {
        return new Tables(receiver.plan(), this);
    }

    /** The live rows of the peer's tables. Keys that stand for the same give one row. */
    public List<Image> rows() {
        return rows(receiver::isTable);
    }

    public List<Image> rows(Rel table) {
        return rows(rel -> rel.index == table.index);
    }

    private List<Image> rows(Predicate<Rel> isWanted) {
        Tables tables = tables();
        List<Image> rows = new ArrayList<>();
        items.forEach((item, state) -> {
            Rel rel = item.rel();
            if (isWanted.test(rel)
                    && state.live(rel) != null
                    && tables.row(rel, item.key()) instanceof Image row
                    && row.parts().getFirst().key().equals(item.key())) {
                rows.add(row);
            }
        });
        return rows;
    }

    /** The same, as a reader would copy them. */
    public org.crosswalk.lab.sim.Tables shown() {
        Plan plan = receiver.plan();
        var shown = new org.crosswalk.lab.sim.Tables(plan.network.peer(plan.peers.get(plan.self)));
        shown.apply(rows().stream()
                .map(row -> new Step.Change(row.rel().table, row.at(row.rel().key), List.of(row.values())))
                .toList());
        return shown;
    }

    /** All lives of each item, ghosts too, in the form that an engine gives. */
    public Map<List<Object>, Object> lives() {
        Map<List<Object>, Object> lives = new HashMap<>();
        items.forEach((item, state) ->
                lives.compute(List.of(item.rel().index, item.key()), (_, _) -> state.describe(item.rel())));
        return lives;
    }
}
