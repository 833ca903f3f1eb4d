package org.crosswalk.core.recovery;

import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Holds;
import org.crosswalk.core.admission.waiting.Gate;
import org.crosswalk.core.delivery.Delivery;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Replay;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Batch;

/** The parts of a peer that a recovery drives. */
public record Layers(
        Plan plan,
        Batch batch,
        Meta meta,
        Replay replay,
        Delivery delivery,
        Gate gate,
        Visibility visibility,
        Holds holds) {}
