package org.crosswalk.lab.faults;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What one origin's entries add up to. The clerk chooses its next entry by it, and the final tables are held against it. */
final class Ledger {
    final Map<Long, Sheet> sheets = new LinkedHashMap<>();

    /** Each sheet as it last was without a mark over 100. */
    final Map<Long, Sheet> acceptable = new HashMap<>();

    final Map<String, Long> courseIds = new HashMap<>();

    final Map<Timetable.Section, Long> sectionIds = new HashMap<>();

    Ledger(List<Entry> entries) {
        entries.forEach(this::add);
    }

    void add(Entry entry) {
        switch (entry.deed()) {
            case Entry.Write(Sheet sheet) -> {
                sheets.put(sheet.id(), sheet);
                if (!sheet.tooHigh()) {
                    acceptable.put(sheet.id(), sheet);
                }
            }
            case Entry.Remove(Sheet sheet) -> {
                sheets.remove(sheet.id());
                acceptable.remove(sheet.id());
            }
            case Entry.Publish(String course) -> courseIds.put(course, entry.number());
            case Entry.Withdraw withdrawal -> courseIds.remove(withdrawal.course());
            case Entry.Schedule(Timetable.Section section) -> sectionIds.put(section, entry.number());
            case Entry.Cancel cancel -> sectionIds.remove(cancel.section());
            case Entry.Remark _ -> {}
        }
    }
}
