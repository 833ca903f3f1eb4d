package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.jspecify.annotations.Nullable;

/** What a rule gives depends only on what passes in its body's tables. Most phases repeat that, so it is remembered. */
final class Firings {
    /** An entry that a rule gives, and the export row that it must pass first, if any. */
    record Made(Fact fact, @Nullable RowId export) {}

    private final Catalogue catalogue;
    private final Names names;
    private final IdentityHashMap<Rule, Map<List<Passing>, List<Made>>> known = new IdentityHashMap<>();

    Firings(Catalogue catalogue, Names names) {
        this.catalogue = catalogue;
        this.names = names;
    }

    /** The same input gives the very same list. */
    List<Made> of(Site site, Rule rule, Runnable onTry) {
        List<Passing> tables = rule.body().atoms().stream()
                .map(atom -> site.passing(atom.relation()))
                .toList();
        return known.computeIfAbsent(rule, _ -> new HashMap<>()).computeIfAbsent(tables, _ -> fire(site, rule, onTry));
    }

    private List<Made> fire(Site site, Rule rule, Runnable onTry) {
        Relation target = rule.target();
        List<Integer> group = rule.group();
        List<Made> made = new ArrayList<>();
        for (Match match : Match.all(site, rule, onTry)) {
            Firing firing = new Firing(catalogue, names, rule, match);
            if (target == null) {
                firing.offer().ifPresent(fact -> made.add(new Made(fact, null)));
            } else {
                RowId export = group == null ? null : new RowId(RowId.Kind.EXPORT, rule.id(), match.valuesOf(group));
                firing.head(target).ifPresent(fact -> made.add(new Made(fact, export)));
            }
        }
        return made.stream().distinct().toList();
    }
}
