package org.crosswalk.lab.sim;

import java.util.List;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.model.api.Step;

/** Sees what a cluster does, as it happens. Whatever it throws ends the run. */
public interface Observer {
    /** An engine has just taken a turn, and may be read. The steps are not yet published, and a power cut may undo them. */
    default void turned(String peer, Engine engine, List<Step> steps) {}

    /** A step has become readable, and {@code tables} already has it. */
    default void stepped(String peer, Step step, Tables tables) {}

    /** A peer's tables were replaced without steps, as on an empty or restored disk. */
    default void startedOver(String peer, Tables tables) {}

    /** A frame has left its sender. It may never arrive. */
    default void sent(String from, String to, byte[] frame) {}

    /** Follows {@link #startedOver} if clients can read these tables. */
    default void recovered(String peer, Tables tables) {}
}
