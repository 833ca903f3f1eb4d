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
    /** If not -1, every row counts as changed, and only this peer's rules fire. */
    public final int resendTo;

    private final Plan plan;
    private final Rows rows;
    private final boolean isLocal;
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
    private int budget;
    private Shape shape;
    private Shape.Step[] steps;
    private Row[] match;
    private Value[][] keys;
    private Value[] bound;
    private Line[] lines;
    private Claim[] images;

    public Firing(Plan plan, Rows rows, long before, long after, boolean isLocal, int resendTo) {
        this.plan = plan;
        this.rows = rows;
        this.before = before;
        this.after = after;
        this.isLocal = isLocal;
        this.resendTo = resendTo;
        from = resendTo >= 0 ? 1 : from;
    }

    void add(Row row, long tau, int edit) {
        if (!(isLocal ? row.rel.localTriggers : row.rel.remoteTriggers).isEmpty()) {
            from = Math.min(from, tau);
            if (changed.putIfAbsent(row.id, edit) == null) {
                order.add(row.id);
            }
        }
    }

    /** Looks at about so many rows, and says whether it has finished. */
    public boolean run(int work) {
        budget = work;
        counts.clear();
        output.clear();
        rests.clear();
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
            List<Shape.Trigger> triggers = isLocal ? row.rel.localTriggers : row.rel.remoteTriggers;
            for (; triggerAt < triggers.size(); triggerAt++, bindingAt = 0) {
                if (budget <= 0 || begin(triggers.get(triggerAt), row) && !fireInSlices(row)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean fireInSlices(Row row) {
        if (steps.length == 1 || steps[1].access().isKey()) {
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

    private boolean resend() {
        for (; rowAt < plan.rels.size(); rowAt++, lastJoined = null) {
            Rel rel = plan.rels.get(rowAt);
            List<Shape.Trigger> triggers = rel.remoteTriggers.stream().filter(t -> t.steps()[0].atom() == 0 && t.shape().targets.get(resendTo)).toList();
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
            boolean mayDiffer = rel.table != null && !(value instanceof Value.Text);
            values[i] = mayDiffer ? rel.table.columns().get(step.access().columns()[i]).type().fitOrKeep(value) : value;
        }
        return rows.find(step.access(), values, last, limit);
    }

    /** A match with several changed rows is left to the first of them. */
    private void visit(int s, Row row) {
        Shape.Step step = steps[s];
        if (!shape.admits(step.atom(), row.key) || step.atom() < steps[0].atom() && changed.containsKey(row.id)) {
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
            bound[shape.joins[step.atom()][column]] = values == null ? row.key[row.rel.keyPlace[column]] : values[i];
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
                    values[i] = valueOf(step.atom(), row, line.image(), step.binds()[i]);
                    isWhole = !(values[i] instanceof Value.Null);
                }
                if (isWhole && seen.add(Arrays.asList(values))) {
                    all.add(values);
                }
            }
        }
        return all;
    }

    private Value valueOf(int atom, Row row, Claim image, int column) {
        if (row.rel.keyPlace[column] >= 0) {
            return row.key[row.rel.keyPlace[column]];
        } else if (shape.optional[atom]) {
            return Shape.lookedUp(row.rel, row.key, image);
        }
        return image == null || image.cells()[column] == null ? Value.NULL : image.cells()[column].value();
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
            while (j < ofMatch.size() && ofMatch.get(j).tau > ofMatch.get(i).tau) {
                j++;
            }
            for (int k = j; k < ofMatch.size() && ofMatch.get(k).tau == ofMatch.get(i).tau; k++) {
                if (ofMatch.get(k).count == -ofMatch.get(i).count && ofMatch.get(k).equals(ofMatch.get(i))) {
                    ofMatch.get(k).count = ofMatch.get(i).count = 0;
                }
            }
        }
        for (int a = 0; a < match.length && resendTo < 0 && (rule.landing != null || rule.head != Plan.SCOUT); a++) {
            long since = a == rule.anchor ? 0 : Tau.txn(match[a].line(after).since(shape.optional[a]));
            if (since != 0 && rows.isUnsettled.test(since)) {
                rests.computeIfAbsent(rule.target, _ -> new TreeSet<>()).add(since);
            }
        }
        Integer edit = rule.anchor < 0 ? null : changed.get(match[rule.anchor].id);
        edit = edit != null ? edit : changed.getOrDefault(match[steps[0].atom()].id, 0);
        for (int i = ofMatch.size() - 1; i >= 0; i--) {
            Change change = ofMatch.get(i).at(rule.landing, 1, edit);
            Change same = rule.gathered && change.count != 0 ? counts.putIfAbsent(change, change) : null;
            if (same != null) {
                same.count += change.count;
            } else if (change.count != 0) {
                output.computeIfAbsent(rule.target, _ -> new ArrayList<>()).add(change);
            }
        }
    }

    /** The events of one match's claim, from its last back to {@code from}. */
    private void trace(Rule rule, long serial, int sign) {
        long tau = 0;
        for (int a = 0; a < lines.length; a++) {
            lines[a] = match[a].line(serial);
            if (lines[a] == Line.NEVER && !shape.optional[a]) {
                return;
            }
            tau = Math.max(tau, lines[a].tau());
        }
        for (Rule.Output now = tau < from ? null : give(rule); tau >= from; ) {
            long dead = rule.anchor < 0 ? 0 : lines[rule.anchor].dead();
            long earlier = 0;
            for (int a = 0; a < lines.length; a++) {
                lines[a] = lines[a].at(tau - 1);
                earlier = Math.max(earlier, lines[a].tau());
            }
            Rule.Output was = give(rule);
            if ((was != null || now != null) && Tau.round(tau) < Tau.LAST_ROUND) {
                differ(rule, was, now, tau + 1, dead, sign);
            }
            now = was;
            tau = earlier;
        }
    }

    private Rule.Output give(Rule rule) {
        for (int a = 0; a < lines.length; a++) {
            if ((images[a] = lines[a].image()) == null && !shape.optional[a]) {
                return null;
            }
        }
        for (int a = 0; a < lines.length; a++) {
            int[] joins = shape.joins[a];
            for (int c = 0; c < joins.length; c++) {
                if (joins[c] >= 0) {
                    Value value = valueOf(a, match[a], images[a], c);
                    if (value != bound[joins[c]] && !value.equals(bound[joins[c]]) && Values.compare(value, bound[joins[c]]) != 0) {
                        return null;
                    }
                }
            }
        }
        return rule.give(images, keys);
    }

    private void differ(Rule rule, Rule.Output was, Rule.Output now, long tau, long dead, int sign) {
        boolean stays = was != null && now != null && Arrays.equals(was.key(), now.key());
        if (stays && was.claim().equals(now.claim())) {
            return;
        }
        if (rule.gathered) {
            if (was != null) {
                ofMatch.add(new Change(rule.head, was.key(), tau, 0, Change.COUNT, was.claim(), -sign));
            }
            if (now != null) {
                ofMatch.add(new Change(rule.head, now.key(), tau, 0, Change.COUNT, now.claim(), sign));
            }
            return;
        }
        long hash = rule.salt;
        for (int a = 0; a < match.length; a++) {
            hash = (hash ^ match[a].id.hash()) * 0x9E3779B97F4A7C15L + a;
        }
        int source = (int) (hash >> 32);
        if (was != null && !stays) {
            boolean isDeleted = dead != 0 && dead == was.claim().root() && was.claim().exists();
            ofMatch.add(new Change(rule.head, was.key(), tau, source, State.END, was.claim().ended(isDeleted), sign));
        }
        if (now != null) {
            Claim change = stays ? was.claim().changeTo(now.claim()) : null;
            ofMatch.add(new Change(rule.head, now.key(), tau, source, change == null ? State.START : State.CHANGE, change == null ? now.claim() : change, sign));
        }
    }

    public Encoder write(Encoder out) {
        out.number(before).number(after).signed(resendTo).number(from);
        return out.list(order, id -> out.bytes(id.bytes()).number(changed.get(id)));
    }

    public Encoder writeCursor(Encoder out) {
        return out.number(rowAt).number(triggerAt).number(bindingAt).bytes(lastJoined == null ? new byte[0] : lastJoined.bytes());
    }

    public static Firing read(Plan plan, Rows rows, Decoder in, Decoder cursor) {
        Firing firing = new Firing(plan, rows, in.number(), in.number(), false, (int) in.signed());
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
