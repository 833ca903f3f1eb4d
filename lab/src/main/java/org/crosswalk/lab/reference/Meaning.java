package org.crosswalk.lab.reference;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.value.Value;

/**
 * What one peer must show in the end.
 *
 * @param tables for each table, its rows by key
 * @param held the ids of the transactions that it must list as held
 */
public record Meaning(Map<String, Map<List<Value>, List<Value>>> tables, Set<String> held) {}
