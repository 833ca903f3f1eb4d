package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Report.count;
import static org.crosswalk.lab.week.Report.decimal;
import static org.crosswalk.lab.week.Report.percent;

import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosswalk.lab.week.Rule.Invents;

/** Measures the workload itself, so that a reader can see whether a figure was earned on the standard one. */
record Description(Report report) {
    void network(Consortium consortium) {
        List<Rule> rules = consortium.rules();
        Partnerships partnerships = consortium.partnerships();
        long families =
                consortium.campuses().stream().map(Campus::family).distinct().count();
        IntSummaryStatistics partners = IntStream.range(0, consortium.size())
                .map(partnerships::partnerCount)
                .summaryStatistics();
        report.property("peers", consortium.size() + " in " + families + " schema families", "300 in 6 or more");
        report.property("mappings", count(rules.size()), "2,000");
        report.property(
                "graph",
                "%d rings of 6 or more; hubs up to %d partners"
                        .formatted(partnerships.rings().size(), partners.getMax()),
                "hubs, cycles of 6 hops");
        report.property(
                "  join 2 or 3 atoms",
                share(rules, rule -> rule.body().size() == 2 || rule.body().size() == 3),
                "most");
        report.property("  join more", share(rules, rule -> rule.body().size() > 3), "-");
        report.property("  convert values", share(rules, Rule::converts), "a third");
        report.property("  invent placeholders", share(rules, rule -> rule.invents() != Invents.NOTHING), "a fifth");
        report.property("  invent them in keys", share(rules, rule -> rule.invents() == Invents.KEYS), "a tenth");
    }

    private static String share(List<Rule> rules, Predicate<Rule> test) {
        return percent(Rule.share(rules, test));
    }

    void rows(Census census) {
        long grades = census.grades();
        int[] sizes = IntStream.rangeClosed(0, Route.LONGEST)
                .filter(size -> census.gradesByRegistries[size] > 0)
                .toArray();
        long copies = Arrays.stream(sizes)
                .mapToLong(size -> size * census.gradesByRegistries[size])
                .sum();
        long far = Arrays.stream(census.gradesByHops, 4, census.gradesByHops.length)
                .sum();
        report.property("visible rows", count(census.visibleRows) + ", for " + count(grades) + " grades", "50,000,000");
        report.property(
                "  at the largest campus",
                count(Arrays.stream(census.rowsAt).max().orElseThrow()),
                "2,000,000");
        report.property("  Zipf exponent of campuses", decimal(Zipf.fit(census.rowsAt)), "0.8 or more");
        report.property("  Zipf exponent of courses", decimal(Zipf.fit(census.gradesByCourse)), "0.8 or more");
        report.property(
                "registries for each grade",
                sizes[0] + " to " + sizes[sizes.length - 1] + ", mean " + decimal((double) copies / grades),
                "2 to 7, mean 3.5 or more");
        report.property("grades that travel 4 to 6 hops", percent(far, grades), "15%");
        report.property("  that travel 6", percent(census.gradesByHops[6], grades), "-");
        report.property("  that go round a ring of 6", percent(census.gradesOnRings, grades), "-");
    }

    void traffic(Traffic traffic, int seconds) {
        Mix mix = traffic.mix;
        long edits = mix.total();
        long transactions = traffic.transactions;
        long corrections = mix.of(Kind.CORRECTION) + mix.of(Kind.CORRECTION_AWAY);
        long records = mix.of(Kind.REGISTRATION) + mix.of(Kind.ENROLMENT) + mix.of(Kind.STUDENT_UPDATE);
        report.property(
                "edits",
                "%s/s for %d s, in %s transactions".formatted(count(edits / seconds), seconds, count(transactions)),
                "5,000/s for 600 s");
        report.property("  Zipf exponent of origins", decimal(Zipf.fit(traffic.editsAt)), "0.8 or more");
        report.property("  new grades", percent(mix.of(Kind.NEW_GRADE), edits), "70%");
        report.property("  corrections", percent(corrections, edits), "15%");
        report.property("    of those, elsewhere", percent(mix.of(Kind.CORRECTION_AWAY), corrections), "a fifth");
        report.property("  deletes", percent(mix.of(Kind.DELETE), edits), "3%");
        report.property("  register, enrol, update", percent(records, edits), "12%");
        report.property("  met by a rival edit", percent(traffic.conflicts, edits), "1%");
        report.property("  alone in a transaction", percent(traffic.singles, edits), "a fifth");
        report.property("  sheet sizes", range(traffic.sheets), "20 to 200");
        report.property("transactions held somewhere", percent(traffic.holds, transactions), "0.1%");
        report.property("catalogue edits to all peers", count(mix.of(Kind.CATALOGUE)), "one a second");
        report.property(
                "edits that fan out",
                "%d, to %s rows, %s hops"
                        .formatted(
                                mix.of(Kind.FAN_OUT), range(traffic.fanOuts.derivedRows), range(traffic.fanOuts.hops)),
                "one in 10 s, to 2,000 or more");
    }

    /** What the surrogate week adds to the load. */
    void surrogates(Traffic traffic, Consortium consortium) {
        long[] onLaptops = Arrays.copyOfRange(traffic.editsAt, consortium.homes(), consortium.size());
        report.figure(
                "edits on laptops",
                "%s, on %d of %d"
                        .formatted(
                                percent(Arrays.stream(onLaptops).sum(), traffic.mix.total()),
                                Arrays.stream(onLaptops)
                                        .filter(edits -> edits > 0)
                                        .count(),
                                onLaptops.length));
        for (Kind kind : List.of(Kind.RESOLUTION, Kind.WITHDRAWAL)) {
            report.figure(kind.label, count(traffic.mix.of(kind)));
        }
    }

    void newNumbers(Traffic traffic) {
        report.figure(
                Kind.NEW_NUMBER.label,
                "%s; %s while a host was offline, which regraded %s under the old one"
                        .formatted(
                                count(traffic.mix.of(Kind.NEW_NUMBER)),
                                count(traffic.renumberings.behindAnOutage),
                                count(traffic.renumberings.regraded)));
    }

    private static String range(IntSummaryStatistics values) {
        if (values.getCount() == 0) {
            return "no";
        }
        return count(values.getMin()) + (values.getMin() == values.getMax() ? "" : " to " + count(values.getMax()));
    }
}
