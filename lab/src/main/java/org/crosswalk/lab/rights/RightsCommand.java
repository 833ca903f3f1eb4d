package org.crosswalk.lab.rights;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "rights",
        description = "Plays random edits of people and limited laptops, and judges what they change and get.")
public final class RightsCommand implements Callable<Integer> {
    @Option(names = "--seeds", paramLabel = "N", description = "How many (default: ${DEFAULT-VALUE}).")
    private int seeds = 100;

    @Option(names = "--seed", paramLabel = "FIRST", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed;

    @Option(
            names = "--show",
            paramLabel = "N",
            description = "Print the steps of the N shortest failures of each kind.")
    private int show = 1;

    @Override
    public Integer call() {
        LongAdder transactions = new LongAdder();
        List<Semester.Broken> failures = LongStream.range(firstSeed, firstSeed + seeds)
                .parallel()
                .boxed()
                .<Semester.Broken>mapMulti((seed, failed) -> {
                    try {
                        transactions.add(new Semester(seed).play());
                    } catch (Semester.Broken broken) {
                        failed.accept(broken);
                    } catch (RuntimeException | AssertionError e) {
                        throw new AssertionError("seed " + seed, e);
                    }
                })
                .toList();
        System.out.printf(
                "%d of %d seeds failed; the others had %s transactions of people and laptops%n",
                failures.size(), seeds, transactions);
        failures.stream().collect(groupingBy(broken -> broken.promise)).forEach((promise, some) -> {
            System.out.printf("  %d broke '%s'%n", some.size(), promise);
            some.stream()
                    .map(broken -> String.valueOf(broken.getMessage()))
                    .sorted(comparingInt(String::length))
                    .limit(show)
                    .forEach(steps -> System.out.println(steps.indent(6)));
        });
        return failures.isEmpty() ? 0 : 1;
    }
}
