package org.crosswalk.lab.week;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What Linux's /proc says of threads and of the machine. Each call fails on another system, or if its thread has ended. */
final class Proc {
    /** The kernel counts in hundredths of a second, and in sectors of 512 bytes, on every machine. */
    private static final double TICKS = 100;

    private static final long SECTOR = 512;
    private static final Path ROOT = Path.of("/proc");
    private static final Splitter WORDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

    enum State {
        RUNNABLE,
        ON_DISK,
        /** In a wait for its sockets: for a neighbour, a client or the next tick. */
        IDLE,
        /** In a wait for another thread of its process, which is mostly the collector. */
        BLOCKED
    }

    /** A thread's seconds so far, and what it does now. */
    record Times(double onCore, double inKernel, double queued, State state) {}

    /** The seconds of all cores together, and the bytes of all disks. */
    record Machine(double user, double kernel, double idle, double onDisk, double stolen, long read, long written) {}

    private Proc() {}

    static boolean exists() {
        return Files.exists(ROOT.resolve("self/schedstat"));
    }

    static List<Path> threads(ProcessHandle process) throws IOException {
        try (Stream<Path> threads = Files.list(ROOT.resolve(process.pid() + "/task"))) {
            return threads.toList();
        }
    }

    static String name(Path thread) throws IOException {
        return Files.readString(thread.resolve("comm")).strip();
    }

    static Times times(Path thread) throws IOException {
        List<String> scheduler = WORDS.splitToList(Files.readString(thread.resolve("schedstat")));
        String line = Files.readString(thread.resolve("stat"));
        List<String> stat = WORDS.splitToList(line.substring(line.lastIndexOf(')') + 1));
        State state = switch (stat.getFirst()) {
            case "R" -> State.RUNNABLE;
            case "D" -> State.ON_DISK;
            default -> Files.readString(thread.resolve("wchan")).contains("futex") ? State.BLOCKED : State.IDLE;
        };
        return new Times(number(scheduler, 0) / 1e9, number(stat, 12) / TICKS, number(scheduler, 1) / 1e9, state);
    }

    static Machine machine() throws IOException {
        List<String> cpu =
                WORDS.splitToList(Files.readAllLines(ROOT.resolve("stat")).getFirst());
        long read = 0;
        long written = 0;
        for (String line : Files.readAllLines(ROOT.resolve("diskstats"))) {
            List<String> disk = WORDS.splitToList(line);
            // Partitions and volumes repeat the bytes of the disks under them.
            if (Files.exists(Path.of("/sys/block", disk.get(2), "device"))) {
                read += SECTOR * number(disk, 5);
                written += SECTOR * number(disk, 9);
            }
        }
        return new Machine(
                (number(cpu, 1) + number(cpu, 2)) / TICKS,
                (number(cpu, 3) + number(cpu, 6) + number(cpu, 7)) / TICKS,
                number(cpu, 4) / TICKS,
                number(cpu, 5) / TICKS,
                number(cpu, 8) / TICKS,
                read,
                written);
    }

    private static long number(List<String> words, int index) {
        return Long.parseLong(words.get(index));
    }
}
