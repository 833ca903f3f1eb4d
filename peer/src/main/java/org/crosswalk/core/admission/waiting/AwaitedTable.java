package org.crosswalk.core.admission.waiting;

import java.util.stream.Stream;
import org.crosswalk.core.delivery.Notice;
import org.crosswalk.core.delivery.Pages;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;

/** Chooses the table under which a transaction that waits is listed. */
final class AwaitedTable {
    private AwaitedTable() {}

    /** The first that one of its stuck changes leads to. If it has none, and only waits with another, it is this peer's first. */
    static Table of(Plan plan, Pages pages, Tau wave) {
        Stream<Notice> stuck = pages.isStuck(wave) ? Notice.stream(pages.notices(wave)) : Stream.empty();
        return stuck.map(Notice::head)
                .distinct()
                .filter(head -> head >= Plan.HEADS && head / Plan.HEADS <= plan.mappings.size())
                .flatMap(head -> tablesAfter(plan, plan.mappings.get(head / Plan.HEADS - 1)))
                .findFirst()
                .orElse(plan.tables.getFirst())
                .table;
    }

    private static Stream<Rel> tablesAfter(Plan plan, Mapping mapping) {
        return mapping.head().stream()
                .map(atom -> plan.id(mapping.target(), atom.table()))
                .flatMap(written ->
                        plan.tables.stream().filter(rel -> rel.id == written || plan.atlas.leads(written, rel.id)));
    }
}
