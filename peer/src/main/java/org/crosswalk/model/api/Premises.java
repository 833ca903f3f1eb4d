package org.crosswalk.model.api;

import java.util.List;

/** The rows from which a mapping has made a value. */
public record Premises(String mapping, List<Explanation> rows) {}
