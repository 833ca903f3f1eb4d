package org.crosswalk.lab.reference;

import org.crosswalk.value.Value;

/** One peer has sent another an entry that names this placeholder. */
public record Told(String from, String to, Value placeholder) {}
