package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Target;
import org.crosswalk.value.Tau;

/**
 * What an edition changes in one peer's program. It is found by comparing two programs, so no kind of change has code of its own.
 *
 * @param rereads the same events may now make other rows, as after a change of trust
 * @param tables those whose speakers may have something else to say
 */
public record Concern(boolean rereads, BitSet tables) {
    /** Of all editions after this stamp. */
    public static Concern of(Plan plan, Tau after) {
        boolean rereads = false;
        BitSet tables = new BitSet();
        for (; plan.since.isAfter(after) && plan.earlier != null; plan = plan.earlier) {
            rereads |= !plan.atlas.trustOfAll(plan.self).equals(plan.earlier.atlas.trustOfAll(plan.self))
                    || plan.rels.stream()
                            .anyMatch(rel -> !rel.reading()
                                    .equals(requireNonNull(rel.earlier).reading()));
            Map<Object, BitSet> now = rules(plan, true);
            Map<Object, BitSet> before = rules(plan.earlier, false);
            now.forEach((rule, read) -> tables.or(before.remove(rule) == null ? read : tables));
            before.values().forEach(tables::or);
        }
        tables.set(0, rereads ? plan.rels.size() : 0);
        return new Concern(rereads, tables);
    }

    /** Each rule, as all that it asks of the network, with the tables that it reads. */
    private static Map<Object, BitSet> rules(Plan plan, boolean isNew) {
        Atlas atlas = plan.atlas;
        Map<Object, BitSet> rules = new HashMap<>();
        for (Rule rule : plan.rules) {
            List<Object> facts = new ArrayList<>(List.of(rule.number, rule.changed, atlas.isCyclic(rule)));
            for (Target target : rule.targets) {
                facts.addAll(Arrays.asList(
                        target.wholes,
                        target.distrusted,
                        target.isCounted,
                        target.circularGuards,
                        atlas.supports(target.table, rule.tables[target.anchor]),
                        atlas.naming(target.table)));
                facts.add(isNew && rule.changed.isBefore(plan.since) && atlas.leadsElsewhere(target));
                Arrays.stream(target.spots)
                        .forEach(spot -> facts.add(spot != null && atlas.carries(rule.place(spot), target.table)));
            }
            BitSet read = new BitSet();
            rule.body.forEach(atom -> read.set(plan.rel(atom.table().name()).index));
            rules.put(facts, read);
        }
        return rules;
    }
}
