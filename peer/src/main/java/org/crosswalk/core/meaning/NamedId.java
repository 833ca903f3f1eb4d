package org.crosswalk.core.meaning;

import java.util.Collections;
import java.util.List;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Target;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What is the same for all ids that a mapping invents for one variable, if UNIQUE values name them.
 *
 * @param owner the head whose row has the id, and those {@code columns}
 * @param role what its codes are hashed with
 * @param subject that of the claim which says what a code names. Null if the table goes by other columns, and so gets no such claim
 */
record NamedId(
        Target owner,
        List<Integer> columns,
        long role,
        @Nullable List<Value> subject) {
    static NamedId of(Plan plan, Rule rule, int slot) {
        Target owner = rule.targetOf(rule.holder(slot));
        List<Integer> columns = rule.naming(slot);
        return new NamedId(
                owner,
                columns,
                plan.oldNames.roleOfCodes(
                        rule.mapping.target(), plan.atlas.numbers.withFirstColumns(owner.table), columns),
                columns.equals(plan.atlas.naming(owner.table))
                        ? List.copyOf(
                                Collections.nCopies(plan.head(owner.id).key.size(), Value.NULL))
                        : null);
    }
}
