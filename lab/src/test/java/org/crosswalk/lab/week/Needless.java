package org.crosswalk.lab.week;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/** Prints the share of needless holds in virtual time. Arguments: folder, peers, rows, rate, seconds, seed, and the absent campuses. */
final class Needless {
    static void main(String[] args) throws IOException {
        int[] n = java.util.Arrays.stream(args).skip(1).mapToInt(Integer::parseInt).toArray();
        VirtualWeek week = new VirtualWeek(Path.of(args[0]), n[0], n[1], n[2], n[4]);
        BitSet down = new BitSet();
        java.util.Arrays.stream(n).skip(5).forEach(down::set);
        down.stream().forEach(campus -> week.host(campus).setOffline(true));
        week.run(n[3]);
        week.cluster.runFor(20_000);
        System.out.printf("needless %.2f%% %s%n", 100 * week.heldWithNothingMissing(down), week.holds());
        down.stream().forEach(campus -> week.host(campus).setOffline(false));
        List<String> breaches = week.audit();
        System.out.println("breaches " + breaches.size() + " " + breaches.stream().limit(3).toList() + " left " + week.holds());
    }
}
