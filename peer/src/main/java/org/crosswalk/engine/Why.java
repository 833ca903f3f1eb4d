package org.crosswalk.engine;

import java.time.Instant;
import java.util.*;
import org.crosswalk.admission.View;
import org.crosswalk.meaning.*;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Explanation.Fate;
import org.crosswalk.protocol.Explanation.Source;
import org.crosswalk.protocol.Explanation.State;
import org.crosswalk.protocol.Status;
import org.crosswalk.replay.*;
import org.crosswalk.store.*;
import org.crosswalk.value.Value;

/** Says what supports a row and which values have reached its cells, each with the last mapping of its way. And lists the orphans. */
record Why(Core core) {
    Explanation explain(Table table, List<Value> key) {
        View view = core.admission.view;
        Register register = core.plan.rel(table.name()).register;
        Row row = core.rows.get(register.rows, key.toArray(Value[]::new));
        List<Row> entries = core.meta.isRecovering ? List.of()
                : view.candidates(row).stream().filter(entry -> view.placed(entry) instanceof Claim placed && View.isAt(row, placed)).toList();
        if (entries.isEmpty()) {
            return new Explanation(table, key, null, List.of(), List.of());
        }
        Claim image = Merge.row(register, entries.stream().map(view::placed).toList());
        List<Claim> heard = entries.stream().flatMap(entry -> ((Entry) core.curtain.state(entry)).heard().stream()).toList();
        Fate ofRow = Claim.isLive(image) ? new Fate(State.SHOWN, null, null) : image.is(Claim.DELETED) && !image.is(Claim.DEAD)
                ? fate(State.OVERRIDDEN, image.since(), "it was deleted here") : fate(State.REMOVED, image.since(), "it has no support any more");
        List<Source> existence = image.supports().stream().map(support -> {
            long stamp = support.root() != 0 ? support.root() : support.arrived();
            return source(new Value.Bool(true), Author.of(stamp, Author.Verb.INSERT, 0, 0), ofRow,
                    heard.stream().filter(claim -> claim.route() == support.route()).toList());
        }).toList();
        List<Explanation.Cell> cells = new ArrayList<>();
        table.columns().forEach(column -> cells.add(new Explanation.Cell(column.name(), sources(image, cells.size(), heard))));
        return new Explanation(table, key, Claim.isLive(image) ? List.of(register.valuesOf(image)) : null, existence, cells);
    }

    private List<Source> sources(Claim image, int column, List<Claim> heard) {
        List<Source> sources = new ArrayList<>();
        Cell winner = image.cells()[column];
        for (Cell cell = winner; cell != null; cell = cell.next()) {
            Route route = cell.route();
            Fate fate = !Claim.isLive(image) ? new Fate(State.HIDDEN, null, null)
                    : cell.value().equals(winner.value()) ? new Fate(cell == winner ? State.SHOWN : State.AGREES, null, null)
                    : switch (cell.kind()) {
                        case ENTERED -> fate(State.LOST, winner.stamp(), winner.stamp() > cell.stamp() ? "that is later" : "that has a higher rank");
                        case REPLACED -> fate(State.OVERRIDDEN, winner.stamp(), "an edit has replaced it");
                        default -> fate(State.FILLED, winner.stamp(), "that is a value");
                    };
            sources.add(source(cell.value(), cell.stamp() != 0 ? cell.by() : Author.of(image.support().arrived(), Author.Verb.INSERT, 0, 0), fate,
                    heard.stream().filter(claim -> claim.cells()[column] instanceof Cell given && given.route() == route).toList()));
        }
        return sources;
    }

    private Fate fate(State state, long by, String because) {
        return new Fate(state, core.plan.name(by), because);
    }

    private Source source(Value value, Author by, Fate fate, List<Claim> bringers) {
        List<String> route = bringers.stream().map(claim -> core.plan.mapping(claim.via())).filter(Objects::nonNull).limit(1).map(Mapping::name).toList();
        return new Source(value, core.plan.peers.get(by.origin()), core.plan.name(by.stamp()), HexFormat.of().toHexDigits(by.stamp()),
                Instant.ofEpochMilli(Tau.wallMs(by.stamp())), route, List.of(), fate, false, by.verb() != Author.Verb.INSERT);
    }

    /** The corrections whose row had been deleted, or has never come, by an earlier transaction that their author did not know. */
    Status.Rows orphans() {
        List<Claim> orphans = core.rows.isEmpty(core.plan.orphans) ? List.of() : core.rows.page(core.plan.orphans, null, Integer.MAX_VALUE).stream()
                .map(row -> row.line(Long.MAX_VALUE).image()).filter(Objects::nonNull).toList();
        return new Status.Rows(orphans.size(), orphans.stream().limit(10).map(this::describe).toList());
    }

    private String describe(Claim orphan) {
        Table table = core.plan.rels.get(orphan.via()).table;
        if (!(core.batch.get(Space.LOG.key().fixed64(orphan.since())) instanceof byte[] logged)) {
            return table.name();
        }
        Decoder in = new Decoder(logged);
        in.number();
        return in.list(() -> Change.read(in, orphan.since())).stream()
                .filter(change -> change.body.id() == orphan.id() && core.plan.rels.get(change.head).register.table == table)
                .map(change -> table.describe(table.key(), List.of(change.key))).findFirst().orElse(table.name());
    }
}
