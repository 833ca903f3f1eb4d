package org.crosswalk.log;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Inspection;
import org.crosswalk.admission.Spell;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.Ages;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Gatherings;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Says since when this peer has stated a value that mappings gather. Ten thousand exams that each state their course's credits are
 * then one source where the course is a row, and not ten thousand that would each be joined with all the others.
 *
 * <p>A group's run lasts while any of its rows states the value. An entry has one date, which is the latest of its groups'. So that
 * each new student is no new source for his courses, a group that is stated for the first time takes the date of a common run.
 */
public final class Runs {
    /** The dates of a row's gathered cells, and the ages of its groups. */
    record Dates(Map<Integer, Stamp> since, Ages ages) {
        static final Dates NONE = new Dates(Map.of(), Ages.NONE);
    }

    /**
     * @param age since when the group has been stated without a break. The run of an existence may have begun anew since
     * @param first with {@code last}, two of the rows that have stated it, which are asked before the others
     */
    private record Run(Value value, Stamp since, Stamp age, RowId first, RowId last) {
        Run by(RowId other, RowId row) {
            return new Run(value, since, age, other, row);
        }
    }

    /** The rows that have these values in these columns. {@code common} are their values in the common columns of the cell. */
    private record Group(int table, int column, List<Value> common, List<Integer> columns, List<Value> values) {
        Encoder key() {
            Encoder key = prefix(table).number(column + 1).tuple(common);
            return values.size() == common.size()
                    ? key
                    : key.octet(NARROWER)
                            .list(columns, each -> key.number(each))
                            .tuple(values);
        }

        Encoder members() {
            return key().octet(MEMBER);
        }
    }

    private record Member(Group group, RowId row) {
        Encoder key() {
            return row.write(group.members());
        }
    }

    /** One cell of a row, as a transaction writes it. */
    private record Statement(RowId row, int column, List<Value> values, Gatherings gatherings, Stamp transaction) {
        Value value() {
            return column == Relation.EXISTS ? Entry.TRUE : values.get(column);
        }

        Group group(List<Integer> columns) {
            return new Group(
                    row.owner(),
                    column,
                    Relation.project(values, gatherings.common()),
                    columns,
                    Relation.project(values, columns));
        }

        Run begin(Stamp since, Stamp age) {
            return new Run(value(), since, age, row, row);
        }
    }

    // What follows the common values in a key. No value starts with these bytes.
    private static final int MEMBER = 0xFE;
    private static final int NARROWER = 0xFF;

    private static final int MEMBERS_AT_ONCE = 16;

    private final Batch batch;
    private final Admission admission;
    private final GatheredParents parents;
    private final Supplier<Map<CellFlows.Cell, Gatherings>> gatherings;
    private final Map<Group, Run> stated = new LinkedHashMap<>();
    private final List<Member> joined = new ArrayList<>();
    private final List<Member> left = new ArrayList<>();

    /** The groups for which this transaction states several values. None of those runs goes on, so a later one settles it. */
    private final Set<Group> contradicted = new HashSet<>();

    public Runs(Batch batch, Tables tables, Admission admission, Supplier<CellFlows> flows, String self) {
        this.batch = batch;
        this.admission = admission;
        parents = new GatheredParents(tables, admission, flows);
        gatherings = Suppliers.memoize(() -> Map.copyOf(Maps.filterKeys(
                flows.get().gatherings(), cell -> cell.table().peer().equals(self))));
    }

    static Encoder prefix(int table) {
        return Space.RUN.key().fixed32(table);
    }

    Map<CellFlows.Cell, Gatherings> gatherings() {
        return gatherings.get();
    }

    void begin() {
        stated.clear();
        contradicted.clear();
        joined.clear();
        left.clear();
    }

    /**
     * Since when each gathered cell has been said, among those that a transaction writes in a row.
     *
     * @param columns with the existence, if that is among them, first
     * @param isNew the columns whose value is a new edit even if it repeats the last
     */
    Dates date(Relation table, RowId row, List<Value> values, List<Integer> columns, IntPredicate isNew, Stamp stamp) {
        Map<Integer, Stamp> dates = new HashMap<>();
        // A row that says something new of a group, as a resit does, also says anew that the group is there.
        Set<List<Integer>> renewed = new HashSet<>();
        Map<List<Integer>, Stamp> ages = new HashMap<>();
        for (int column : columns.reversed()) {
            Gatherings ways = gatherings.get().get(new CellFlows.Cell(table, column));
            if (ways != null) {
                dates.put(
                        column,
                        since(new Statement(row, column, values, ways, stamp), isNew.test(column), renewed, ages));
            }
        }
        Stamp date = dates.getOrDefault(Relation.EXISTS, stamp);
        return new Dates(dates, ages.values().stream().allMatch(date::equals) ? Ages.NONE : Ages.of(Stamp.LAST, ages));
    }

    /** An update logs no existence, and yet its row keeps alive the groups that it has moved to. */
    void move(Relation table, RowId row, List<Value> before, List<Value> after, Stamp stamp) {
        Gatherings ways = gatherings().get(new CellFlows.Cell(table, Relation.EXISTS));
        if (ways == null) {
            return;
        }
        Statement statement = new Statement(row, Relation.EXISTS, after, ways, stamp);
        for (List<Integer> columns : ways.each()) {
            Group group = statement.group(columns);
            if (!Relation.project(before, columns).equals(group.values())) {
                Run known = known(group);
                if (known != null && continued(group, known, statement) == null) {
                    state(group, statement.begin(stamp, stamp));
                }
                joined.add(new Member(group, row));
            }
        }
    }

    /**
     * Takes what a row shows of this peer's statements, with the dates that were logged. A group has the value that was said last.
     * It is as old as its oldest row, so that the edits of it at other peers belong to the rows that join it.
     */
    void recall(Relation table, RowId row) {
        Inspection inspection = admission.inspect(row);
        List<Value> values = inspection.values();
        for (Spell spell : inspection.seen()) {
            Gatherings ways = gatherings().get(new CellFlows.Cell(table, spell.column()));
            if (values == null
                    || ways == null
                    || !spell.isEnteredHere()
                    || spell.fact().is(Fact.PATCH)) {
                continue;
            }
            Statement statement = new Statement(
                    row, spell.column(), values, ways, spell.fact().reference());
            if (spell.column() == Relation.EXISTS || statement.value().equals(spell.value())) {
                ways.each().forEach(columns -> joined.add(new Member(statement.group(columns), row)));
                ways.each()
                        .forEach(columns -> recall(
                                statement,
                                statement.group(columns),
                                spell.fact().ages()));
                recall(statement, statement.group(ways.common()), spell.fact().ages());
            }
        }
    }

    private void recall(Statement statement, Group group, Ages ages) {
        Run known = known(group);
        Stamp since = statement.transaction();
        Stamp age = ages.ofGroups().getOrDefault(group.columns(), since);
        if (known != null && statement.column() == Relation.EXISTS) {
            stated.put(group, statement.begin(since.min(known.since()), age.min(known.age())));
        } else if (known == null || known.since().isBefore(since)) {
            stated.put(group, statement.begin(since, age));
        }
    }

    /** Keeps what the transaction has stated. */
    void keep() {
        stated.forEach((group, run) -> {
            Encoder out = new Encoder().value(contradicted.contains(group) ? Value.NULL : run.value());
            run.last().write(run.first().write(run.since().write(out)));
            batch.put(
                    group.key(), run.age().equals(run.since()) ? out : run.age().write(out));
        });
        left.forEach(member -> batch.delete(member.key()));
        joined.forEach(member -> batch.put(member.key(), new Encoder().octet(0)));
    }

    private Stamp since(
            Statement statement, boolean isNew, Set<List<Integer>> renewed, Map<List<Integer>, Stamp> ages) {
        boolean isExistence = statement.column() == Relation.EXISTS;
        Gatherings ways = statement.gatherings();
        Stamp latest = Stamp.FIRST;
        Stamp common = null;
        for (List<Integer> columns : ways.each()) {
            Group group = statement.group(columns);
            Run known = known(group);
            Run run = isNew && !isExistence ? null : continued(group, known, statement);
            if (run == null || isNew || (isExistence && renewed.contains(columns))) {
                boolean isFirst = known == null && !isNew && !columns.equals(ways.common());
                common = isFirst && common == null ? common(statement) : common;
                Stamp since = isFirst && common != null ? common : statement.transaction();
                run = statement.begin(since, run == null ? ageOfNew(statement, columns, since) : run.age());
                if (!isExistence) {
                    renewed.add(columns);
                }
            }
            if (isExistence) {
                ages.put(columns, run.age());
            }
            state(group, run);
            joined.add(new Member(group, statement.row()));
            latest = latest.max(run.since());
        }
        return latest;
    }

    private Stamp ageOfNew(Statement statement, List<Integer> columns, Stamp since) {
        return statement.column() == Relation.EXISTS
                ? since.min(parents.ageOf(statement.row(), statement.values(), columns))
                : since;
    }

    /** The date for a group that is stated for the first time. */
    private Stamp common(Statement statement) {
        Group group = statement.group(statement.gatherings().common());
        Run known = known(group);
        boolean isGathering = statement.gatherings().each().contains(group.columns());
        // Unless it is a gathering itself, no row has that age, and a new date would only age the other groups' rows.
        Run run = statement.column() == Relation.EXISTS && !isGathering ? known : continued(group, known, statement);
        run = run == null ? statement.begin(statement.transaction(), statement.transaction()) : run;
        if (!isGathering) {
            state(group, run);
        }
        return run.since();
    }

    private void state(Group group, Run run) {
        Run before = stated.put(group, run);
        if (before != null && !before.value().equals(run.value())) {
            contradicted.add(group);
        }
    }

    private @Nullable Run known(Group group) {
        byte[] bytes = stated.containsKey(group) ? null : batch.get(group.key());
        if (bytes == null) {
            return stated.get(group);
        }
        Decoder in = new Decoder(bytes);
        Value value = in.value();
        Stamp since = Stamp.read(in);
        RowId first = RowId.read(in);
        RowId last = RowId.read(in);
        return new Run(value, since, in.hasMore() ? Stamp.read(in) : since, first, last);
    }

    /** Null if the run was of another value, or no row states it any more. */
    private @Nullable Run continued(Group group, @Nullable Run run, Statement statement) {
        if (run == null || !run.value().equals(statement.value())) {
            return null;
        }
        if (stated.containsKey(group) || states(run.first(), group, run)) {
            return run.by(run.first(), statement.row());
        }
        RowId other = states(run.last(), group, run) ? run.last() : anyMember(group, run);
        return other == null ? null : run.by(other, statement.row());
    }

    private @Nullable RowId anyMember(Group group, Run run) {
        for (Encoder from = group.members(); ; ) {
            List<RowId> rows = new ArrayList<>();
            int prefix = group.members().toBytes().length;
            batch.scan(
                    group.members(),
                    from,
                    (key, _) -> rows.add(RowId.read(new Decoder(Arrays.copyOfRange(key, prefix, key.length))))
                            && rows.size() < MEMBERS_AT_ONCE);
            for (RowId row : rows) {
                if (states(row, group, run)) {
                    return row;
                }
                left.add(new Member(group, row));
            }
            if (rows.size() < MEMBERS_AT_ONCE) {
                return null;
            }
            from = new Member(group, rows.getLast()).key().octet(0);
        }
    }

    private boolean states(RowId row, Group group, Run run) {
        Inspection inspection = admission.inspect(row);
        List<Value> values = inspection.values();
        return values != null
                && Relation.project(values, group.columns()).equals(group.values())
                && (group.column() == Relation.EXISTS
                        || values.get(group.column()).equals(run.value()))
                && inspection.seen().stream()
                        .anyMatch(spell -> spell.column() == group.column() && spell.isEnteredHere());
    }
}
