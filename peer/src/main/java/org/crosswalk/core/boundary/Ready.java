package org.crosswalk.core.boundary;

import java.util.List;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;

/**
 * What one turn of the engine asks of its driver. If {@code mustSync}, the store is synced first. Then, in this order,
 * the steps are published, the answers given and the frames sent. Turns are carried out in order, but the engine may
 * take its next turn meanwhile.
 *
 * @param wakeAtMs when the next turn is due if no input comes before
 */
public record Ready(boolean mustSync, List<Step> steps, List<Answer> answers, List<Frame> frames, long wakeAtMs) {
    public record Answer(long request, Outcome outcome) {}

    /** To be sent on the connection that was opened as {@code connection}, and dropped if that one has closed. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Frame(String neighbour, long connection, byte[] bytes) {}
}
