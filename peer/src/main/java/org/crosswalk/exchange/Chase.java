package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.plan.Join;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;

/** Runs the rules that read a row which the current round has stirred. */
final class Chase {
    record Trigger(Rule rule, Matcher matcher, int atom, Join join) {}

    private final String self;
    private final Conclusions conclusions;
    private final Exports exports;
    private final Map<Relation, List<Trigger>> triggers = new HashMap<>();

    Chase(String self, List<Rule> rules, Rows rows, Indexes indexes, Conclusions conclusions, Exports exports) {
        this.self = self;
        this.conclusions = conclusions;
        this.exports = exports;
        for (Rule rule : rules) {
            Matcher matcher = new Matcher(rule, rows, indexes);
            exports.add(rule, matcher, indexes);
            for (int atom = 0; atom < rule.body().atoms().size(); atom++) {
                Join join = Join.from(rule, atom);
                indexes.require(rule, join, List.of());
                triggers.computeIfAbsent(rule.body().atoms().get(atom).relation(), _ -> new ArrayList<>())
                        .add(new Trigger(rule, matcher, atom, join));
            }
        }
    }

    List<Trigger> triggers(Relation relation) {
        return triggers.getOrDefault(relation, List.of());
    }

    void follow(Relation relation, Row row, Derivation round, Mail mail) {
        for (Trigger trigger : triggers(relation)) {
            Rule rule = trigger.rule();
            if (isStirred(trigger, row)) {
                Relation target = rule.target();
                Firing.Post post = rule.group() != null
                        ? (_, slots) -> exports.offer(rule, slots)
                        : (head, _) -> mail.to(target == null ? self : target.peer(), head);
                Firing firing = new Firing(rule, trigger.matcher(), conclusions, round, trigger.atom(), post);
                trigger.matcher().from(row, trigger.atom(), trigger.join(), round, firing);
            }
        }
    }

    private static boolean isStirred(Trigger trigger, Row row) {
        for (Rule.Cell cell : trigger.rule().cells()) {
            if (Firing.isStirred(cell, trigger.atom(), row)) {
                return true;
            }
        }
        return false;
    }
}
