package org.crosswalk.lab.scenario;

/** What a scenario is played on. */
public enum Mode {
    VIRTUAL_TIME,
    PROCESSES
}
