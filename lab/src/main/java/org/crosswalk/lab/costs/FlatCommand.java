package org.crosswalk.lab.costs;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs each {@link FlatCase} at two sizes, and compares what one edit costs. */
@Command(
        name = "flat",
        description =
                "Checks that an edit costs at most three times as much after 100,000 others as after 1,000, in operations of the store and in bytes.")
public final class FlatCommand implements Callable<Integer> {
    @Option(names = "--small", description = "The smaller size (default: ${DEFAULT-VALUE}).")
    int small = 1_000;

    @Option(
            names = {"-n", "--large"},
            description = "The larger size (default: ${DEFAULT-VALUE}).")
    int large = 100_000;

    @Parameters(
            paramLabel = "CASE",
            converter = Named.class,
            description = "Some of ${COMPLETION-CANDIDATES}. Without one, all are run.")
    List<FlatCase> cases = List.of(FlatCase.values());

    static final class Named implements ITypeConverter<FlatCase> {
        @Override
        public FlatCase convert(String name) {
            return FlatCase.valueOf(name.toUpperCase(Locale.ROOT));
        }
    }

    @Override
    public Integer call() {
        int growing = 0;
        for (FlatCase each : cases) {
            List<FlatRun.Measure> first = each.measure(small);
            List<FlatRun.Measure> last = each.measure(large);
            for (int i = 0; i < first.size(); i++) {
                double growth = last.get(i).against(first.get(i));
                boolean isFlat = growth <= FlatCase.MOST_GROWTH;
                growing += isFlat ? 0 : 1;
                System.out.printf(
                        "%s %.2f times, %s: %s%n",
                        isFlat ? "flat " : "GROWS", growth, each, first.get(i).what());
                System.out.printf(
                        "  at %d: %s%n  at %d: %s%n",
                        small, first.get(i).report(), large, last.get(i).report());
            }
        }
        return growing == 0 ? 0 : 1;
    }
}
