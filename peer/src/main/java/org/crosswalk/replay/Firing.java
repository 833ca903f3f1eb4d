package org.crosswalk.replay;

import java.util.*;
import org.crosswalk.meaning.*;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/**
 * What the rules give as of serial {@code after}, less what they gave as of {@code before}. It reads the rows as of those two, so it can
 * stop anywhere and go on in a later turn, whatever has come since.
 */
public final class Firing {
    public final long before;
    public final long after;
    /** The changes that are ready, by peer. */
    public final Map<Integer, List<Change>> output = new TreeMap<>();
    /** By peer: the transactions that brought the rows which those changes looked up. Provenance does not name them. */
    public final Map<Integer, Set<Long>> rests = new HashMap<>();
    /** By rule: at how many more matches the chase is stopped now. */
    public final Map<Rule, Integer> stops = new HashMap<>();
    /** If not -1, every row counts as changed, and only this peer's rules fire. */
    public final int resendTo;

    private final Plan plan;
    private final Rows rows;
    private final Stage stage;
    /** The rows whose timelines differ, each with the edit that did it; and the first tau at which any does. */
    private final Map<Key, Integer> changed = new HashMap<>();
    private final List<Key> order = new ArrayList<>();
    private long from = Long.MAX_VALUE;

    // The cursor. In a resend, rowAt counts tables.
    private int rowAt;
    private int triggerAt;
    private int bindingAt;
    private Key lastJoined;

    private final Map<Change, Change> counts = new HashMap<>();
    private final List<Change> ofMatch = new ArrayList<>();
    private final List<Rule.Output> given = new ArrayList<>();
    private int budget;
    private Shape shape;
    private Shape.Step[] steps;
    private Row[] match;
    private Value[][] keys;
    private Value[] bound;
    private Line[] lines;
    private Claim[] images;

    public Firing(Plan plan, Rows rows, long before, long after, Stage stage, int resendTo) {
        this.plan = plan;
        this.rows = rows;
        this.before = before;
        this.after = after;
        this.stage = stage;
        this.resendTo = resendTo;
        from = resendTo >= 0 ? 1 : from;
    }

    void add(Row row, long tau, int edit) {
        from = Math.min(from, stage.lookBefore(tau) + 1);
        if (changed.putIfAbsent(row.id, edit) == null) {
            order.add(row.id);
        }
    }

    /** Looks at about so many rows, and says whether it has finished. */
    public boolean run(int work) {
        budget = work;
        counts.clear();
        output.clear();
        rests.clear();
        stops.clear();
        boolean isDone = resendTo >= 0 ? resend() : fireChanged();
        if (!counts.isEmpty()) {
            for (List<Change> changes : output.values()) {
                changes.removeIf(change -> change.count == 0);
            }
        }
        return isDone;
    }

    private boolean fireChanged() {
        for (; rowAt < order.size(); rowAt++, triggerAt = 0) {
            Row row = rows.get(order.get(rowAt));
            List<Shape.Trigger> triggers = row.rel.triggers(stage);
            for (; triggerAt < triggers.size(); triggerAt++, bindingAt = 0) {
                if (budget <= 0 || begin(triggers.get(triggerAt), row) && !fireInSlices(row)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean fireInSlices(Row row) {
        if (steps.length > 1 && !matters(steps[0].atom(), row)) {
            return true;
        } else if (steps.length == 1 || steps[1].access().isKey()) {
            visit(0, row);
            return true;
        }
        List<Value[]> bindings = bindings(steps[0], row);
        for (; bindingAt < bindings.size(); bindingAt++, lastJoined = null) {
            bind(steps[0], row, bindings.get(bindingAt));
            int limit = Math.max(budget / 3, 17);
            List<Row> page = candidates(steps[1], lastJoined, limit);
            for (int i = 0; i < page.size(); i++) {
                visit(1, page.get(i));
            }
            if (page.size() == limit) {
                lastJoined = page.getLast().id;
                return false;
            }
        }
        return true;
    }

    /** Whether a changed row differs in anything that this shape's rules read of that atom. */
    private boolean matters(int atom, Row row) {
        rows.reach(row, from);
        return Line.firstDifference(row.line(before), row.line(after), (one, other) -> shape.readsAlike(atom, one, other)) != Line.SAME;
    }

    private boolean resend() {
        for (; rowAt < plan.rels.size(); rowAt++, lastJoined = null) {
            Rel rel = plan.rels.get(rowAt);
            List<Shape.Trigger> triggers = rel.triggers(stage).stream().filter(t -> t.steps()[0].atom() == 0 && t.shape().targets.get(resendTo)).toList();
            for (List<Row> page; !triggers.isEmpty() && !(page = rows.page(rel, lastJoined, 64)).isEmpty(); ) {
                for (Row row : page) {
                    for (Shape.Trigger trigger : triggers) {
                        if (begin(trigger, row)) {
                            visit(0, row);
                        }
                    }
                }
                lastJoined = page.getLast().id;
                if ((budget -= page.size()) <= 0) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean begin(Shape.Trigger trigger, Row row) {
        shape = trigger.shape();
        steps = trigger.steps();
        if (!shape.admits(steps[0].atom(), row.key)) {
            return false;
        }
        if (match == null || match.length != steps.length) {
            match = new Row[steps.length];
            keys = new Value[steps.length][];
            lines = new Line[steps.length];
            images = new Claim[steps.length];
        }
        bound = new Value[shape.constants.size()];
        for (int v = 0; v < bound.length; v++) {
            bound[v] = shape.constants.get(v);
        }
        rows.reach(row, from);
        return true;
    }

    private List<Row> candidates(Shape.Step step, Key last, int limit) {
        Rel rel = step.access().rel();
        Value[] values = new Value[step.by().length];
        for (int i = 0; i < values.length; i++) {
            Value value = bound[step.by()[i]];
            int column = step.access().columns()[i];
            values[i] = value instanceof Value.Text ? value
                    : column < rel.width ? rel.register.table.columns().get(column).type().fitOrKeep(value) : Joins.canonical(value);
        }
        return rows.find(step.access(), values, last, limit, shape.admits(step.atom()));
    }

    /** A match with several changed rows is left to the first of them. */
    private void visit(int s, Row row) {
        Shape.Step step = steps[s];
        if (!shape.admits(step.atom(), row.key) || step.atom() < steps[0].atom() && changed.containsKey(row.id) && matters(step.atom(), row)) {
            return;
        }
        budget--;
        rows.reach(row, from);
        if (!shape.optional[step.atom()] && row.line(after).isEmptySince(from) && row.line(before).isEmptySince(from)) {
            return;
        }
        if (step.bindsOnlyKeys()) {
            bind(step, row, null);
            goOn(s + 1);
        } else {
            for (Value[] values : bindings(step, row)) {
                bind(step, row, values);
                goOn(s + 1);
            }
        }
    }

    private void goOn(int s) {
        if (s < steps.length) {
            List<Row> found = candidates(steps[s], null, Integer.MAX_VALUE);
            for (int i = 0; i < found.size(); i++) {
                visit(s, found.get(i));
            }
            return;
        }
        List<Rule> rules = shape.rules(keys);
        for (int i = 0; i < rules.size(); i++) {
            if (resendTo < 0 || rules.get(i).target == resendTo) {
                fire(rules.get(i));
            }
        }
    }

    private void bind(Shape.Step step, Row row, Value[] values) {
        match[step.atom()] = row;
        keys[step.atom()] = row.key;
        for (int i = 0; i < step.binds().length; i++) {
            int column = step.binds()[i];
            bound[shape.joins[step.atom()][column]] = values == null ? row.key[row.rel.keyPlace(column)] : values[i];
        }
    }

    /** Each set of values that the row's joined columns take. Each makes a match of its own. */
    private List<Value[]> bindings(Shape.Step step, Row row) {
        if (step.bindsOnlyKeys()) {
            return Collections.singletonList(null);
        }
        List<Value[]> all = new ArrayList<>(2);
        Set<List<Value>> seen = new HashSet<>();
        for (long serial : new long[] {before, after}) {
            for (Line line = row.line(serial); line != null; line = line.back(from)) {
                Value[] values = new Value[step.binds().length];
                boolean isWhole = true;
                for (int i = 0; i < values.length && isWhole; i++) {
                    values[i] = row.rel.value(row.key, line.image(), step.binds()[i]);
                    isWhole = !(values[i] instanceof Value.Null);
                }
                if (isWhole && seen.add(Arrays.asList(values))) {
                    all.add(values);
                }
            }
        }
        return all;
    }

    private void fire(Rule rule) {
        ofMatch.clear();
        if (resendTo < 0) {
            trace(rule, before, -1);
        }
        int old = ofMatch.size();
        trace(rule, after, 1);
        if (ofMatch.isEmpty()) {
            return;
        }
        // Both halves run from late to early, so what they share is found in one pass.
        for (int i = 0, j = old; i < old; i++) {
            while (j < ofMatch.size() && stage.lookAt(ofMatch.get(j).tau) > stage.lookAt(ofMatch.get(i).tau)) {
                j++;
            }
            for (int k = j; k < ofMatch.size() && stage.lookAt(ofMatch.get(k).tau) == stage.lookAt(ofMatch.get(i).tau); k++) {
                if (ofMatch.get(k).count == -ofMatch.get(i).count && ofMatch.get(k).equals(ofMatch.get(i))) {
                    ofMatch.get(k).count = ofMatch.get(i).count = 0;
                }
            }
        }
        boolean mayRest = resendTo < 0 && rule.head != Plan.SCOUT;
        for (int a = 0; a < match.length && mayRest; a++) {
            rest(rule, a == rule.anchor ? 0 : match[a].line(after).since());
        }
        Integer edit = changed.get(match[rule.anchor].id);
        edit = edit != null ? edit : changed.getOrDefault(match[steps[0].atom()].id, 0);
        for (int i = ofMatch.size() - 1; i >= 0; i--) {
            Change change = ofMatch.get(i);
            change.edit = edit;
            if (mayRest && change.count > 0) {
                change.body.forEachNeed(need -> rest(rule, need));
            }
            // Counts add up. An event and its retraction cancel, also if they are from two matches.
            Change same = change.count == 0 ? null : change.kind == Change.COUNT || change.count < 0 ? counts.putIfAbsent(change, change)
                    : counts.isEmpty() ? null : counts.get(change);
            if (same != null && (change.kind == Change.COUNT || same.count == -change.count)) {
                same.count += change.count;
            } else if (change.count != 0) {
                output.computeIfAbsent(rule.target, _ -> new ArrayList<>()).add(change);
            }
        }
    }

    private void rest(Rule rule, long txn) {
        if (txn != 0 && rows.isUnsettled.test(txn)) {
            rests.computeIfAbsent(rule.target, _ -> new TreeSet<>()).add(txn);
        }
    }

    /** The events of one match's claims, from its last back to {@code from}. */
    private void trace(Rule rule, long serial, int sign) {
        long tau = 0;
        for (int a = 0; a < lines.length; a++) {
            lines[a] = match[a].line(serial);
            if (lines[a] == Line.NEVER && !shape.optional[a]) {
                return;
            }
            tau = Math.max(tau, lines[a].tau());
        }
        List<Rule.Output> now = give(rule);
        for (int i = 0; i < now.size() && resendTo < 0; i++) {
            if (now.get(i) == Rule.Output.STOP) {
                stops.merge(rule, sign, Integer::sum);
            }
        }
        while (tau >= from) {
            long arrival = stage.lookAt(tau) + 1;
            long dead = lines[rule.anchor].dead();
            long earlier = 0;
            for (int a = 0; a < lines.length; a++) {
                lines[a] = lines[a].at(stage.lookBefore(tau));
                earlier = Math.max(earlier, lines[a].tau());
            }
            List<Rule.Output> was = give(rule);
            if (was != now && Tau.round(tau) < Tau.LAST_ROUND) {
                Difference.between(was, now, arrival, dead, (to, at, kind, body, count) -> ofMatch.add(
                        new Change(rule.head, to.key(), at, to.source(), kind, body, count * sign)
                                .at(to.landing() != null || stage == Stage.ONWARD ? to.landing() : plan.landing(rule.head), 1, 0)));
            }
            now = was;
            tau = earlier;
        }
    }

    private List<Rule.Output> give(Rule rule) {
        for (int a = 0; a < lines.length; a++) {
            images[a] = lines[a].image();
        }
        given.clear();
        if (shape.isMatch(keys, images, bound)) {
            rule.give(images, given);
        }
        return given.isEmpty() ? List.of() : given.size() == 1 ? List.of(given.getFirst()) : List.copyOf(given);
    }

    public Encoder write(Encoder out) {
        out.number(before).number(after).signed(resendTo).number(from);
        return out.list(order, id -> out.bytes(id.bytes()).number(changed.get(id)));
    }

    public Encoder writeCursor(Encoder out) {
        return out.number(rowAt).number(triggerAt).number(bindingAt).bytes(lastJoined == null ? new byte[0] : lastJoined.bytes());
    }

    public static Firing read(Plan plan, Rows rows, Decoder in, Decoder cursor) {
        Firing firing = new Firing(plan, rows, in.number(), in.number(), Stage.ONWARD, (int) in.signed());
        firing.from = in.number();
        for (int left = in.count(); left > 0; left--) {
            firing.order.add(new Key(in.bytes()));
            firing.changed.put(firing.order.getLast(), in.integer());
        }
        firing.rowAt = cursor.integer();
        firing.triggerAt = cursor.integer();
        firing.bindingAt = cursor.integer();
        byte[] last = cursor.bytes();
        firing.lastJoined = last.length == 0 ? null : new Key(last);
        return firing;
    }
}
