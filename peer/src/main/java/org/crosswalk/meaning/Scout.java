package org.crosswalk.meaning;

import java.util.List;
import org.crosswalk.value.Value;

/** Tells a guarded mapping's target of each subject for which the guard is open. Only delivery reads that. */
final class Scout extends Rule {
    private final Plan plan;
    private final int column;

    /** The guard is the first atom, and the subject is in this column of the last. */
    Scout(Plan plan, int column) {
        super(Stage.ONWARD);
        this.plan = plan;
        this.column = column;
    }

    @Override
    public void give(Claim[] images, List<Output> outputs) {
        Cell subject = images[images.length - 1].cells()[column];
        if (subject != null && Claim.isLive(images[0])) {
            outputs.add(new Output(null, new Value[] {new Value.Int(plan.tag(subject.value()))}, subject.value().hashCode(), Claim.NOTHING));
        }
    }
}
